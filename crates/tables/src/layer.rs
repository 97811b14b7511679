//! All switches' routes for one prefix.

use hopcheck_model::SwitchId;

use crate::slab::grow_gently;
use crate::{ActionId, Dest, LayerId};

/// What the proof has noted of one switch in one layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub height: u32,
    /// Less than [`Label::COLOURS`].
    pub colour: u32,
}

impl Label {
    pub const NONE: Self = Self { height: u32::MAX, colour: 0 };
    pub const COLOURS: u32 = 1 << COLOUR_BITS;
}

/// What the proof has noted of a layer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Notes {
    pub number: u32,
    pub flags: u8,
    /// The layer stays while this is set, even with no members.
    pub is_pinned: bool,
    /// Whether a member's rule rewrites.
    pub has_rewrites: bool,
}

const SWITCH_BITS: u32 = 22;
const ACTION_BITS: u32 = 24;
const COLOUR_BITS: u32 = 18;
/// The switch of a place in a full row that no member has.
const VACANT: u32 = (1 << SWITCH_BITS) - 1;

/// A switch that has a route in a layer or, as a *ghost*, only a label.
#[derive(Clone, Copy, Debug)]
#[repr(C, packed(4))]
pub struct Member {
    bits: u64,
    height: u32,
}

impl Member {
    const VACANT: Self = Self { bits: VACANT as u64, height: Label::NONE.height };

    pub(crate) fn new(switch: SwitchId, action: ActionId, label: Label) -> Self {
        assert!(switch.0 < VACANT && action.0 >> ACTION_BITS == 0, "too many switches or actions");
        let rest = u64::from(label.colour) << ACTION_BITS | u64::from(action.0);
        Self { bits: rest << SWITCH_BITS | u64::from(switch.0), height: label.height }
    }

    #[inline]
    pub fn switch(self) -> SwitchId {
        SwitchId(self.bits as u32 & VACANT)
    }

    /// [`ActionId::GHOST`] if it has no route.
    #[inline]
    pub fn action(self) -> ActionId {
        ActionId((self.bits >> SWITCH_BITS) as u32 & ((1 << ACTION_BITS) - 1))
    }

    #[inline]
    pub fn route(self) -> Option<ActionId> {
        Some(self.action()).filter(|&action| action != ActionId::GHOST)
    }

    #[inline]
    pub fn label(self) -> Label {
        Label { height: self.height, colour: (self.bits >> (SWITCH_BITS + ACTION_BITS)) as u32 }
    }
}

/// A prefix with its routes. Its *class* is its addresses, less those of the layers inside it.
#[derive(Clone, Debug, Default)]
pub struct Layer {
    pub dest: Dest,
    /// The longest layer around it. Only a /0 has none.
    pub parent: Option<LayerId>,
    /// How many layers lie inside it, at any depth.
    pub inner: u32,
    pub notes: Notes,
    /// In switch order. Once most switches are members, each has the place of its number.
    pub(crate) members: Vec<Member>,
    len: u32,
    is_row: bool,
}

impl Layer {
    /// How many members it has.
    pub fn len(&self) -> usize {
        self.len as usize
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// If not, all its members are ghosts.
    pub fn has_routes(&self) -> bool {
        self.members().any(|it| it.route().is_some())
    }

    #[inline(always)]
    pub fn get(&self, switch: SwitchId) -> Option<Member> {
        let member = match self.members.len() {
            _ if self.is_row => self.members.get(switch.index()),
            ..=8 => self.members.iter().find(|it| it.switch() == switch),
            _ => self.members.get(self.place_of(switch)),
        };
        member.copied().filter(|it| it.switch() == switch)
    }

    /// Sorted places, among which a switch's is if it is a member. There is at least one.
    #[inline]
    pub(crate) fn places_for(&self, switch: SwitchId) -> &[Member] {
        let places = match self.is_row {
            true => self.members.get(switch.index()..=switch.index()),
            false => Some(&self.members[..]),
        };
        places.filter(|it| !it.is_empty()).unwrap_or(&[Member::VACANT])
    }

    /// In switch order.
    #[inline]
    pub fn members(&self) -> impl Iterator<Item = Member> + Clone {
        self.members.iter().copied().filter(|it| it.switch().0 != VACANT)
    }

    #[inline]
    fn place_of(&self, switch: SwitchId) -> usize {
        self.members.partition_point(|it| it.switch() < switch)
    }

    pub(crate) fn put(&mut self, member: Member, switch_slots: usize) {
        let switch = member.switch();
        let place = if self.is_row { switch.index() } else { self.place_of(switch) };
        if self.is_row && place >= self.members.len() {
            self.members.resize(switch_slots, Member::VACANT);
        }
        let is_new = self.members.get(place).is_none_or(|it| it.switch() != switch);
        if is_new && !self.is_row {
            grow_gently(&mut self.members);
            self.members.insert(place, member);
        } else {
            self.members[place] = member;
        }
        self.len += u32::from(is_new);
        self.choose_form(switch_slots);
    }

    /// The switch must be a member.
    pub(crate) fn remove(&mut self, switch: SwitchId, switch_slots: usize) {
        if self.is_row {
            self.members[switch.index()] = Member::VACANT;
        } else {
            self.members.remove(self.place_of(switch));
        }
        self.len -= 1;
        self.choose_form(switch_slots);
    }

    /// With room for the members of a load.
    pub(crate) fn sized(dest: Dest, members: usize) -> Self {
        Self { dest, members: Vec::with_capacity(members), ..Self::default() }
    }

    /// Takes up `members`, which the load has left sorted and distinct.
    pub(crate) fn finish_load(&mut self, switch_slots: usize) {
        self.len = self.members.len() as u32;
        self.choose_form(switch_slots);
    }

    fn choose_form(&mut self, switch_slots: usize) {
        if !self.is_row && self.len() > 8 && self.len() * 2 > switch_slots {
            let mut row = vec![Member::VACANT; switch_slots];
            self.members.iter().for_each(|&member| row[member.switch().index()] = member);
            (self.members, self.is_row) = (row, true);
        } else if self.is_row && self.len() * 8 < switch_slots {
            (self.members, self.is_row) = (self.members().collect(), false);
        }
    }
}
