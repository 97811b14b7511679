//! What the proof remembers while it is only being read.

use std::ops::{Deref, DerefMut};

use parking_lot::Mutex;

/// A clone starts with what this one knows, and then learns by itself.
#[derive(Default)]
pub(crate) struct Memo<T>(Mutex<T>);

impl<T: Clone> Clone for Memo<T> {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.0.lock().clone()))
    }
}

impl<T> Deref for Memo<T> {
    type Target = Mutex<T>;

    fn deref(&self) -> &Mutex<T> {
        &self.0
    }
}

impl<T> DerefMut for Memo<T> {
    fn deref_mut(&mut self) -> &mut Mutex<T> {
        &mut self.0
    }
}
