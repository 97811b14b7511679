//! What an audit asks of the core.

use std::rc::Rc;

use hopcheck_model::{Kind, LocalPrefixes, Scope, SwitchId};
use hopcheck_tables::{Cube, LayerId, Tables};

use super::{Cause, DenialSweeps};

/// Where the causes lie that are sought.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Place {
    /// At a switch or on a cycle through it, for packets that nothing has rewritten.
    At(SwitchId),
    /// Wherever a switch sends packets that it is the first to rewrite, by a rule that covers the cube.
    Rewritten(SwitchId),
    /// At a switch, or wherever it sends packets that nothing has rewritten before.
    From(SwitchId),
    /// At any entry that has no route. It is only for [`may_add`](crate::Core::may_add).
    Unrouted,
    Anywhere,
}

impl Place {
    pub fn switch(self) -> Option<SwitchId> {
        match self {
            Self::At(switch) | Self::Rewritten(switch) | Self::From(switch) => Some(switch),
            Self::Unrouted | Self::Anywhere => None,
        }
    }
}

/// Which causes of its kind and place an inquiry is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Seeks {
    /// Those that aren't listed for their destinations yet.
    Causes,
    /// Likewise, but only that its switch has no route.
    MissingRoute,
    /// Those that may yet be listed for the packets inside. It is only for [`may_add`](crate::Core::may_add).
    CausesOfTunnels,
}

/// What is sought.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Inquiry {
    /// It has one VRF and one family.
    pub cube: Cube,
    pub kind: Kind,
    pub place: Place,
    pub seeks: Seeks,
    /// It isn't for the headers of a longer prefix than this that has a member at the place's switch.
    pub length: Option<u8>,
    /// Whether it is for the headers outside the fence, and for those inside.
    pub is_outside: bool,
    pub is_inside: bool,
    /// Whether it may miss the causes that come of an ACL which is unlike its zone.
    pub trusts_zones: bool,
}

impl Inquiry {
    /// For all of a cube's causes of one kind.
    pub fn whole(cube: Cube, kind: Kind) -> Self {
        Self {
            cube,
            kind,
            place: Place::Anywhere,
            seeks: Seeks::Causes,
            length: None,
            is_outside: true,
            is_inside: true,
            trusts_zones: false,
        }
    }
}

/// Tells where packets may be delivered or rewritten.
pub trait Exits {
    /// The switches that may do so for a cube, unless a longer prefix has exits of its own. `chain` has
    /// the layers that hold the cube.
    fn of(&self, tables: &Tables, cube: &Cube, chain: &[LayerId]) -> Vec<SwitchId>;

    fn has_own(&self, tables: &Tables, layer: LayerId) -> bool;
}

/// Tells which headers don't count for a cause. Nor then do a link's own addresses for a black hole.
pub trait Excusing {
    fn of(&self, cause: &Cause) -> Rc<[Excuse]>;
}

/// The headers of a cube, less those of some others.
pub struct Excuse {
    pub cube: Cube,
    pub except: Vec<Cube>,
}

/// What all the inquiries of an audit share.
#[derive(Clone, Copy)]
pub struct Ground<'a> {
    pub scope: &'a Scope,
    pub local: &'a LocalPrefixes,
    pub excuses: Option<&'a dyn Excusing>,
    /// With `None`, any switch may be one.
    pub exits: Option<&'a dyn Exits>,
    /// As in a [`Query`](crate::Query).
    pub fence: &'a [Cube],
    pub fewest_broad: usize,
    pub sweeps: Option<&'a DenialSweeps<'a>>,
    /// By switch, whether live links join it to an entry.
    pub is_entered: &'a [bool],
}
