//! The stacks of headers that rewrites give a packet, by number.

use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use hopcheck_model::{Fields, Header};

/// What has been done to the header that a packet started with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Stack {
    /// Only fields that differ from the starting header's, so that equal packets have equal stacks.
    pub inner: Fields,
    /// The outermost is last.
    pub outer: Vec<Header>,
}

impl Stack {
    /// The header that rules see, for a packet that started as `first`.
    pub fn outermost(&self, first: &Header) -> Header {
        self.outer.last().copied().unwrap_or_else(|| self.inner.applied_to(first))
    }
}

/// A stack's number, with the count of its outer headers in the low bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct StackId(u32);

const DEPTH_BITS: u32 = 3;

impl StackId {
    /// The starting header alone.
    pub const PLAIN: Self = Self(0);
    /// Stands for all stacks past the limit. A packet that has it goes round inside its switch.
    pub const TOO_DEEP: Self = Self((1 << DEPTH_BITS) - 1);

    pub fn depth(self) -> u32 {
        self.0 & Self::TOO_DEEP.0
    }
}

/// Ids last until the step ends, or in an audit the class. Walks add stacks through a shared reference, hence the lock.
#[derive(Default)]
pub(crate) struct Stacks(Mutex<Numbered>);

#[derive(Default)]
struct Numbered {
    stacks: Vec<Arc<Stack>>,
    ids: HashMap<Arc<Stack>, StackId>,
}

const UNPOISONED: &str = "a panic stops the node";

impl Stacks {
    pub fn id(&self, stack: Stack) -> StackId {
        if stack == Stack::default() {
            return StackId::PLAIN;
        }
        let Numbered { stacks, ids } = &mut *self.0.lock().expect(UNPOISONED);
        *ids.entry(Arc::new(stack)).or_insert_with_key(|stack| {
            stacks.push(stack.clone());
            StackId((stacks.len() as u32) << DEPTH_BITS | stack.outer.len() as u32)
        })
    }

    pub fn get(&self, id: StackId) -> Arc<Stack> {
        let place = ((id.0 >> DEPTH_BITS) as usize).checked_sub(1);
        place.map_or_else(Arc::default, |it| self.0.lock().expect(UNPOISONED).stacks[it].clone())
    }

    pub fn len(&self) -> usize {
        self.0.lock().expect(UNPOISONED).stacks.len()
    }

    pub fn clear(&self) {
        let numbered = &mut *self.0.lock().expect(UNPOISONED);
        if !numbered.stacks.is_empty() {
            *numbered = Numbered::default();
        }
    }
}
