//! A list that grows while other threads read it.

use std::ops::Index;

use parking_lot::Mutex;

/// An initial element costs as much to access as one of a slice. No element ever moves.
pub struct GrowingList<T> {
    initial: Box<[T]>,
    added: Box<boxcar::Vec<T>>,
    growth: Mutex<()>,
}

impl<T> GrowingList<T> {
    /// `create_element` receives the element's index.
    pub fn new(length: usize, create_element: impl Fn(usize) -> T) -> Self {
        Self {
            initial: (0..length).map(create_element).collect(),
            added: Box::default(),
            growth: Mutex::default(),
        }
    }

    /// Appends the elements that the list lacks to have `length`.
    pub fn grow_to(&self, length: usize, create_element: impl Fn(usize) -> T) {
        let _growth = self.growth.lock();
        for index in self.initial.len() + self.added.count()..length {
            self.added.push(create_element(index));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.initial
            .iter()
            .chain(self.added.iter().map(|(_, element)| element))
    }

    #[cold]
    fn get_added(&self, index: usize) -> &T {
        &self.added[index - self.initial.len()]
    }
}

impl<T> Index<usize> for GrowingList<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: usize) -> &T {
        self.initial
            .get(index)
            .unwrap_or_else(|| self.get_added(index))
    }
}
