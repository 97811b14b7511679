//! The switches from which a class's packets may come to a change.

use foldhash::HashSet;
use hopcheck_model::SwitchId;

use crate::overlay;
use crate::store::Side;
use crate::walk::{Class, Target, Walker};

/// A search backward from the changed switches. It ignores denies, so it may find too many.
///
/// It goes depth first, and to peers with entries before the others. The first entries that it finds
/// are then near the change, and have little of the network downstream.
pub(crate) struct Upstream {
    /// The changed switches come first.
    pub switches: Vec<SwitchId>,
    known: HashSet<SwitchId>,
    /// Switches, each with how far it has got in two passes over its peers.
    open: Vec<(SwitchId, usize)>,
}

impl Upstream {
    pub fn of(changed: &[SwitchId]) -> Self {
        Self {
            switches: changed.to_vec(),
            known: changed.iter().copied().collect(),
            open: changed.iter().map(|&switch| (switch, 0)).collect(),
        }
    }

    /// Adds up to so many switches whose rewrites may bring packets to one that is known.
    fn add_rewriters(&mut self, walker: &mut Walker, class: &Class, most: usize) {
        let found = overlay::reappearing(class, &mut walker.ecmp_sets, &self.switches);
        let new: Vec<_> = found.filter(|&it| self.known.insert(it)).take(most).collect();
        self.open.extend(new.iter().map(|&switch| (switch, 0)));
        self.switches.extend(new);
    }

    /// Goes on until more than this many are found, and says whether that is all of them.
    pub fn extend(&mut self, walker: &mut Walker, class: &Class, most: usize) -> bool {
        let view = class.plane.view(Side::After);
        while self.switches.len() <= most {
            if self.open.is_empty() && !class.plane.rewrites.is_empty() {
                self.add_rewriters(walker, class, most + 1);
            }
            let Some((switch, tried)) = self.open.last_mut() else { return true };
            let (switch, peers) = (*switch, &view.config(*switch).peers);
            let is_first_pass = *tried < peers.len();
            let peer = peers.get(if is_first_pass { *tried } else { *tried - peers.len() });
            *tried += 1;
            let Some(&peer) = peer else {
                self.open.pop();
                continue;
            };
            if view.wiring(peer).has_entries() != is_first_pass {
                continue;
            }
            class.plane.budget.charge(1);
            let ecmp_set = walker.ecmp_sets.of_route(view, class.action(Side::After, peer));
            let mut next_hops = walker.ecmp_sets.next_hops(ecmp_set);
            let sends_here = class.may_be_steered(view, peer)
                || next_hops
                    .any(|next_hop| matches!(next_hop.to, Target::Ingress(ingress) if ingress.switch == switch));
            if sends_here && self.known.insert(peer) {
                self.switches.push(peer);
                self.open.push((peer, 0));
            }
        }
        false
    }
}
