//! An intent's patterns, looked up in a network.

use hopcheck_model::{Name, Network, Place, SwitchId};

/// How much of a switch a list of places picks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Share {
    Whole,
    /// Those of its edge ports that a pattern names.
    Ports,
    Nothing,
}

/// Removed switches are picked too, so that one list serves both sides of an edit.
pub(super) struct Picked {
    /// `None` picks everything.
    places: Option<Vec<Place>>,
    /// In switch order.
    shares: Vec<(SwitchId, Share)>,
}

impl Picked {
    pub fn new(network: &Network, places: Option<&[Place]>) -> Self {
        let all = || (0..network.switch_slots() as u32).map(SwitchId);
        let mut shares = Vec::new();
        for place in places.unwrap_or_default() {
            let share = if place.port.is_some() { Share::Ports } else { Share::Whole };
            if place.switch.contains('*') {
                let named = all().filter(|&switch| place.names_switch(network.switch_name(switch)));
                shares.extend(named.map(|switch| (switch, share)));
            } else {
                shares.extend(network.past_switch_id(&place.switch).map(|switch| (switch, share)));
            }
        }
        if places.is_none() {
            shares.extend(all().map(|switch| (switch, Share::Whole)));
        }
        shares.sort_unstable();
        shares.dedup_by_key(|&mut (switch, _)| switch);
        Self { places: places.map(<[Place]>::to_vec), shares }
    }

    /// Those of which anything is picked, in order.
    pub fn switches(&self) -> impl ExactSizeIterator<Item = SwitchId> {
        self.shares.iter().map(|&(switch, _)| switch)
    }

    #[inline]
    pub fn share(&self, switch: SwitchId) -> Share {
        if self.places.is_none() {
            return Share::Whole;
        }
        let place = self.shares.binary_search_by_key(&switch, |&(switch, _)| switch);
        place.map_or(Share::Nothing, |place| self.shares[place].1)
    }

    #[inline]
    pub fn has_whole(&self, switch: SwitchId) -> bool {
        self.share(switch) == Share::Whole
    }

    /// Whether it picks an entry, or a delivery, at this edge port of the switch or at none.
    pub fn holds(&self, network: &Network, switch: SwitchId, port: Option<&Name>) -> bool {
        match self.share(switch) {
            Share::Ports => {
                let (name, port) = (network.switch_name(switch), port.map(Name::as_str));
                self.places.iter().flatten().any(|place| place.holds(name, port))
            }
            share => share == Share::Whole,
        }
    }
}
