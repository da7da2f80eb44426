//! The primitives of the lock-free structures. The model tests replace them with those of loom.

#[cfg(not(all(test, feature = "loom")))]
pub use {arc_swap::ArcSwap, std::sync::atomic};
#[cfg(all(test, feature = "loom"))]
pub use {loom::sync::atomic, model::ArcSwap};

#[cfg(all(test, feature = "loom"))]
mod model {
    use std::sync::{Arc, Mutex};

    use loom::sync::atomic::AtomicUsize;
    use loom::sync::atomic::Ordering::{Acquire, Release};

    /// Orders a store before the loads that see it, and nothing else: loom does not see the mutex.
    pub struct ArcSwap<T> {
        values: Mutex<Vec<Arc<T>>>,
        current_index: AtomicUsize,
    }

    impl<T> ArcSwap<T> {
        pub fn from_pointee(value: T) -> Self {
            Self {
                values: Mutex::new(vec![Arc::new(value)]),
                current_index: AtomicUsize::new(0),
            }
        }

        pub fn load(&self) -> Arc<T> {
            let index = self.current_index.load(Acquire);
            self.values.lock().unwrap()[index].clone()
        }

        pub fn store(&self, value: Arc<T>) {
            let mut values = self.values.lock().unwrap();
            let index = values.len();
            values.push(value);
            drop(values);
            self.current_index.store(index, Release);
        }
    }
}
