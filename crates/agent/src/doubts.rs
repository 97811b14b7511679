//! The unmodelled rules, for all headers, by which the agent says that it doesn't know the tables.

use std::sync::Arc;

use hopcheck_model::{Match, Op, Tables, Unmodelled};

#[derive(Clone, Copy)]
pub enum Doubt {
    /// No agent ran, or changes were merged.
    Unseen,
    /// The states that the router went through can't be told from its messages and a reading.
    Reading,
    /// A change is being sent in pieces.
    Pieces,
    Zebra,
}

impl Doubt {
    fn id(self) -> &'static str {
        match self {
            Self::Unseen => "unchecked",
            Self::Reading => "unchecked reading",
            Self::Pieces => "in pieces",
            Self::Zebra => "zebra",
        }
    }

    pub fn begin(self) -> Op {
        let why = match self {
            Self::Unseen | Self::Reading => "the agent didn't see every state of this switch",
            Self::Pieces => "the agent has yet to send the rest of a large change",
            Self::Zebra => "the agent doesn't have all of zebra's routes",
        };
        let (id, why) = (self.id().into(), why.into());
        Op::SetUnmodelled(Arc::new(Unmodelled { id, matching: Match::ANY, hook: None, why }))
    }

    pub fn end(self) -> Op {
        Op::DeleteUnmodelled { id: self.id().into() }
    }

    pub fn is_in(self, tables: &Tables) -> bool {
        tables.unmodelled.contains_key(self.id())
    }
}
