//! Ranks the switches by the most links on a path of the head's routes, leaving cycles open.

use hopcheck_model::SwitchId;

use crate::store::Door;
use crate::walk::{FanId, Fans, Target};

#[derive(Clone, Copy)]
pub(super) struct Place {
    pub fan: FanId,
    is_seen: bool,
    /// `None` while the walk is inside it.
    pub rank: Option<u8>,
    /// Whether a switch of higher rank leads to it.
    pub is_entered: bool,
    /// The doors at both ends of the first link of a longest path.
    pub next: Option<(Option<Door>, Door)>,
}

pub(super) struct Ranks {
    /// By switch.
    pub places: Vec<Place>,
    /// Each switch comes after those that it leads down to.
    pub order: Vec<SwitchId>,
    /// Neighbours in numbering often share their fan.
    last: Option<Place>,
}

impl Ranks {
    /// `routes` has each switch's fan.
    pub fn new(fans: &Fans, routes: &[FanId]) -> Self {
        let place = |&fan| Place { fan, is_seen: false, rank: None, is_entered: false, next: None };
        let (places, order) =
            (routes.iter().map(place).collect(), Vec::with_capacity(routes.len()));
        let mut ranks = Self { places, order, last: None };
        (0..routes.len() as u32).for_each(|switch| _ = ranks.rank(fans, SwitchId(switch), 0));
        ranks
    }

    #[inline]
    fn rank(&mut self, fans: &Fans, switch: SwitchId, depth: u8) -> Option<u8> {
        match &self.places[switch.index()] {
            place if place.is_seen || depth == u8::MAX => place.rank,
            place => Some(self.walk(fans, switch, place.fan, depth)),
        }
    }

    fn walk(&mut self, fans: &Fans, switch: SwitchId, fan: FanId, depth: u8) -> u8 {
        self.places[switch.index()].is_seen = true;
        let (mut rank, mut next) = (0, None);
        if let Some(last) = self.last.filter(|last| last.fan == fan) {
            (rank, next) = (last.rank.unwrap_or_default(), last.next);
        } else {
            for spoke in fans.spokes(fan) {
                let Target::Door(door) = spoke.to else { continue };
                let Some(lower) = self.rank(fans, door.switch, depth + 1) else { continue };
                self.places[door.switch.index()].is_entered = true;
                if lower >= rank {
                    (rank, next) = (lower.saturating_add(1), Some((spoke.departure, door)));
                }
            }
        }
        let place = &mut self.places[switch.index()];
        (place.rank, place.next) = (Some(rank), next);
        self.last = Some(*place);
        self.order.push(switch);
        rank
    }
}
