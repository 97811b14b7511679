//! Values under small ids that are reused, so that churn leaves no holes for long.

use std::ops::{Index, IndexMut};

#[derive(Debug, Default)]
pub(crate) struct Slab<T> {
    values: Vec<T>,
    free: Vec<u32>,
}

impl<T: Default> Slab<T> {
    pub fn insert(&mut self, value: T) -> u32 {
        let id = self.free.pop().unwrap_or_else(|| {
            self.values.push(T::default());
            self.values.len() as u32 - 1
        });
        self.values[id as usize] = value;
        id
    }

    pub fn remove(&mut self, id: u32) -> T {
        self.free.push(id);
        std::mem::take(&mut self.values[id as usize])
    }

    pub fn make_room(&mut self) {
        make_room(&mut self.values);
    }

    pub fn len(&self) -> usize {
        self.values.len() - self.free.len()
    }

    /// One more than the highest id ever given out.
    pub fn bound(&self) -> usize {
        self.values.len()
    }
}

/// Lets a list that has just been loaded grow by a quarter. Copying it later would hold a step up.
pub(crate) fn make_room<T>(list: &mut Vec<T>) {
    let mut roomy = Vec::with_capacity(list.len() + list.len() / 4);
    roomy.append(list);
    *list = roomy;
}

impl<T> Index<u32> for Slab<T> {
    type Output = T;

    #[inline]
    fn index(&self, id: u32) -> &T {
        &self.values[id as usize]
    }
}

impl<T> IndexMut<u32> for Slab<T> {
    #[inline]
    fn index_mut(&mut self, id: u32) -> &mut T {
        &mut self.values[id as usize]
    }
}
