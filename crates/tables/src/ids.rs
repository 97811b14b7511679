//! The numbers by which the parts of the tables name each other.

/// A port's number on its switch. One that a rule names gets a number although the network lacks it.
pub type PortId = u32;

/// Ids are used again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LayerId(pub(crate) u32);

impl LayerId {
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// An action of one switch. Ids are used again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ActionId(pub(crate) u32);

impl ActionId {
    /// Stands in for the action of a layer's member that has no route. Its users are those members.
    pub const PLACEHOLDER: Self = Self(0);
    pub const DELIVER: Self = Self(1);
    pub const DENY: Self = Self(2);
    pub const DISCARD: Self = Self(3);
    pub const PERMIT: Self = Self(4);

    pub fn index(self) -> usize {
        self.0 as usize
    }
}
