//! Lists whose limits hold while they are read.
//!
//! A parsed entry can be a hundred times the size of its text, so none past the limit is ever built.

use super::Malformed;
use serde::de::{DeserializeSeed, Error, IgnoredAny, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use std::fmt;
use std::marker::PhantomData;
use std::ops::Deref;

/// A list of up to `LIMIT` entries.
pub struct List<T, const LIMIT: usize>(pub Vec<T>);

impl<T, const LIMIT: usize> Default for List<T, LIMIT> {
    fn default() -> Self {
        List(Vec::new())
    }
}

impl<T, const LIMIT: usize> Deref for List<T, LIMIT> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<'de, T: Deserialize<'de>, const LIMIT: usize> Deserialize<'de> for List<T, LIMIT> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let entries = Converted::new("", LIMIT, Ok).deserialize(deserializer)?;
        entries.map(List).map_err(D::Error::custom)
    }
}

/// Reads a list, and converts each entry as it comes, so that only one is ever held in its raw form.
///
/// An entry that can't be converted is no error of the parser's, which reads on.
pub struct Converted<'a, T, F> {
    field: &'a str,
    limit: usize,
    convert: F,
    entry: PhantomData<T>,
}

impl<'a, T, U, F: FnMut(T) -> Result<U, Malformed>> Converted<'a, T, F> {
    pub fn new(field: &'a str, limit: usize, convert: F) -> Self {
        Self { field, limit, convert, entry: PhantomData }
    }
}

impl<'de, T: Deserialize<'de>, U, F: FnMut(T) -> Result<U, Malformed>> DeserializeSeed<'de>
    for Converted<'_, T, F>
{
    type Value = Result<Vec<U>, Malformed>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de, T: Deserialize<'de>, U, F: FnMut(T) -> Result<U, Malformed>> Visitor<'de>
    for Converted<'_, T, F>
{
    type Value = Result<Vec<U>, Malformed>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Self::Value, A::Error> {
        let (mut converted, mut count) = (Ok(Vec::new()), 0);
        while let Ok(all) = &mut converted
            && count < self.limit
        {
            let Some(entry) = list.next_element()? else { return Ok(converted) };
            match (self.convert)(entry) {
                Ok(entry) => all.push(entry),
                Err(it) => converted = Err(it.inside(format_args!("{}[{count}]", self.field))),
            }
            count += 1;
        }
        while list.next_element::<IgnoredAny>()?.is_some() {
            count += 1;
        }
        if count > self.limit {
            return Err(A::Error::custom(too_many(count, self.limit)));
        }
        Ok(converted)
    }
}

pub fn too_many(count: usize, limit: usize) -> String {
    format!("has {count} entries, and the limit is {limit}; split it up")
}
