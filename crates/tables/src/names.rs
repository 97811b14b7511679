//! The names of a switch's ports.

use std::hash::{Hash, Hasher};

use foldhash::HashMap;
use hopcheck_model::{Name, PortSet};

use crate::{PortId, PortMask};

/// Switches with the same names share one of these, which so stays in the cache.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct PortNames {
    pub names: Vec<Name>,
    numbers: HashMap<Name, PortId>,
}

impl Hash for PortNames {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.names.hash(state);
    }
}

impl PortNames {
    #[inline]
    pub fn number(&self, name: &str) -> Option<PortId> {
        self.numbers.get(name).copied()
    }

    /// The name must be new.
    pub fn add(&mut self, name: &str) -> PortId {
        let (name, port) = (Name::from(name), self.names.len() as PortId);
        self.numbers.insert(name.clone(), port);
        self.names.push(name);
        port
    }

    /// `None` if one of them has no number.
    #[inline]
    pub fn mask(&self, ports: &PortSet) -> Option<PortMask> {
        let (mut mask, mut next) = (PortMask::NONE, 0);
        for name in ports.iter() {
            // The network's ports are numbered in the order of their names, and a set is sorted too.
            // Names are too short to be worth a call of `memcmp`.
            let is_same = |own: &Name| {
                own.len() == name.len() && own.bytes().zip(name.bytes()).all(|(a, b)| a == b)
            };
            let port = if self.names.get(next as usize).is_some_and(is_same) {
                next
            } else {
                self.number(name)?
            };
            mask.insert(port);
            next = port + 1;
        }
        Some(mask)
    }
}
