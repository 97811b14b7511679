//! What the gate no longer keeps in memory. A value lasts as long as the segment that it was logged in.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use hopcheck_model::{Shelf, ShelfKey};
use itertools::Itertools;

use crate::file::{Block, FileWriter};
use crate::part::Part;
use crate::{Error, Ledger};

/// A look-up may read one block of each segment, so they are small.
const VALUES_PER_BLOCK: usize = 256;

pub(crate) type Shelved = BTreeMap<ShelfKey, Bytes>;

/// Each block of a segment's values, with its first and last key.
pub(crate) type Directory = Vec<((ShelfKey, ShelfKey), Block)>;

/// A block begins with its keys, in order, so that those can be read alone.
type Keys = Vec<ShelfKey>;
type Values<'a> = Vec<&'a [u8]>;

struct Opened {
    checksum: u64,
    keys: Keys,
    values: Vec<u8>,
}

impl Opened {
    fn of(block: Block, bytes: Vec<u8>) -> Result<Self, Error> {
        let (keys, values) = postcard::take_from_bytes(&bytes).map_err(Error::bad_entry)?;
        Ok(Self { checksum: block.checksum, keys, values: values.into() })
    }
}

/// Returns the directory's block.
pub(crate) fn write(shelved: &Shelved, file: &mut FileWriter) -> Result<Option<Block>, Error> {
    let mut directory = Directory::new();
    for block in &shelved.iter().chunks(VALUES_PER_BLOCK) {
        let (keys, values): (Keys, Vec<&Bytes>) = block.map(|(key, value)| (*key, value)).unzip();
        directory.push(((keys[0], keys[keys.len() - 1]), file.write(&(&keys, &values))?));
    }
    Ok((!directory.is_empty()).then(|| file.write(&directory)).transpose()?)
}

impl Part {
    fn shelf_directory(&self) -> Result<Arc<Directory>, Error> {
        self.shelves()?.map_or(Ok(Arc::default()), |block| self.cached(block))
    }

    /// Adds about how many values it has on each shelf.
    pub fn count_shelved(&self, counts: &mut BTreeMap<Shelf, usize>) -> Result<(), Error> {
        for (((shelf, _), _), _) in self.shelf_directory()?.iter() {
            *counts.entry(*shelf).or_default() += VALUES_PER_BLOCK;
        }
        Ok(())
    }

    pub fn visit_shelved_keys(&self, mut visit: impl FnMut(ShelfKey)) -> Result<(), Error> {
        let directory = self.shelf_directory()?;
        self.with_file(|file| {
            for (_, block) in directory.iter() {
                file.read::<Keys>(*block)?.into_iter().for_each(&mut visit);
            }
            Ok(())
        })
    }

    /// `last` is the block that was read last, of any file.
    fn shelved(&self, key: ShelfKey, last: &mut Option<Opened>) -> Result<Option<Bytes>, Error> {
        let directory = self.shelf_directory()?;
        let next = directory.get(directory.partition_point(|((_, last), _)| *last < key));
        let Some(&(_, block)) = next.filter(|((first, _), _)| *first <= key) else {
            return Ok(None);
        };
        // Attempts come in no order, so the store's cache would only be flushed.
        last.take_if(|it| it.checksum != block.checksum);
        let opened = match last {
            Some(opened) => opened,
            None => last.insert(Opened::of(block, self.with_file(|file| file.read_bytes(block))?)?),
        };
        let Ok(index) = opened.keys.binary_search(&key) else { return Ok(None) };
        let values: Values = postcard::from_bytes(&opened.values).map_err(Error::bad_entry)?;
        Ok(Some(Bytes::copy_from_slice(values[index])))
    }
}

impl Ledger {
    /// The retained value of each key.
    pub fn shelved(&self, keys: &[ShelfKey]) -> Result<Vec<Option<Bytes>>, Error> {
        let state = self.state();
        let recent = |key| state.recent().find_map(|it| it.shelved.get(key)).cloned();
        let mut values = Vec::from_iter(keys.iter().map(recent));
        let archive = state.archive.clone();
        drop(state);
        let (mut segments, mut last) = (Vec::from_iter(archive.segments.iter().rev()), None);
        for (key, value) in keys.iter().zip(&mut values).filter(|it| it.1.is_none()) {
            for index in 0..segments.len() {
                *value = segments[index].shelved(*key, &mut last)?;
                if value.is_some() {
                    // A submission's lines were shelved together, so the next is likely to be here.
                    segments[..=index].rotate_right(1);
                    break;
                }
            }
        }
        Ok(values)
    }
}
