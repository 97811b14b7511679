//! Sets of port names.
//!
//! Rules keep names instead of numbers, because a rule may name a port that the network lacks, and
//! a later edit may link it.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;
use std::fmt;
use std::sync::Arc;

/// Ends each name. No name contains it: the parser refuses those that do.
const END: char = '\0';

/// Sorted, distinct names in one shared text, so a set clones, hashes and compares as a string does.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PortSet(Arc<str>);

impl PortSet {
    /// Whether this is a set's binary form.
    pub(crate) fn is_text(text: &str) -> bool {
        text.is_empty() || text.ends_with(END)
    }

    /// The names in bytewise order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = &str> + Clone {
        // Names are too short to be worth a call of `memchr`.
        let mut rest = &*self.0;
        std::iter::from_fn(move || {
            let (name, after) = rest.split_at(rest.bytes().position(|byte| byte == END as u8)?);
            rest = &after[1..];
            Some(name)
        })
    }

    pub fn contains(&self, port: &str) -> bool {
        self.iter().any(|name| name == port)
    }

    pub fn len(&self) -> usize {
        self.0.bytes().filter(|&byte| byte == END as u8).count()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl<S: AsRef<str>> FromIterator<S> for PortSet {
    fn from_iter<I: IntoIterator<Item = S>>(names: I) -> PortSet {
        let mut names: SmallVec<[S; 16]> = names.into_iter().collect();
        names.sort_unstable_by(|a, b| a.as_ref().cmp(b.as_ref()));
        names.dedup_by(|a, b| a.as_ref() == b.as_ref());
        let mut text = String::with_capacity(names.iter().map(|n| n.as_ref().len() + 1).sum());
        for name in &names {
            debug_assert!(!name.as_ref().contains(END));
            text.push_str(name.as_ref());
            text.push(END);
        }
        PortSet(text.into())
    }
}

impl fmt::Display for PortSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.iter().collect::<Vec<_>>().join(","))
    }
}

impl fmt::Debug for PortSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

impl Serialize for PortSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_seq(self.iter())
        } else {
            serializer.serialize_str(&self.0)
        }
    }
}

impl<'de> Deserialize<'de> for PortSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<PortSet, D::Error> {
        if deserializer.is_human_readable() {
            return Ok(Vec::<String>::deserialize(deserializer)?.into_iter().collect());
        }
        let text = <&str>::deserialize(deserializer)?;
        if PortSet::is_text(text) {
            Ok(PortSet(text.into()))
        } else {
            Err(de::Error::custom("not a set of ports"))
        }
    }
}
