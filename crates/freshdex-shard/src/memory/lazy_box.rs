//! A value that a replica has per field, and that most fields of a wide mapping never use.

use std::ops::Deref;
use std::sync::OnceLock;

use super::sync::IS_MODELED;

/// Allocates the default value at its first access.
pub struct LazyBox<T>(OnceLock<Box<T>>);

impl<T: Default> Default for LazyBox<T> {
    fn default() -> Self {
        // Loom does not see the synchronization of `OnceLock`.
        match IS_MODELED {
            true => Self(Box::<T>::default().into()),
            false => Self(OnceLock::new()),
        }
    }
}

impl<T: Default> Deref for LazyBox<T> {
    type Target = T;

    #[inline(always)]
    fn deref(&self) -> &T {
        self.0.get_or_init(Box::default)
    }
}
