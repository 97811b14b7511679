//! Classes, and how many of them a cause affects.

use std::collections::BTreeMap;

use hopcheck_model::SwitchId;
use hopcheck_tables::{Dest, LayerId, Tables};

/// For one cause, only so many switches' routes are looked at.
const MOST_SWITCHES: usize = 4;

/// The proof keeps some layers that no switch has a route for. Those are none.
fn is_class(tables: &Tables, id: LayerId) -> bool {
    tables.layers[id].dest.is_root() || tables.layers[id].members().any(|it| it.route().is_some())
}

/// The longest routed prefix that holds all of this one.
pub(super) fn class_over(tables: &Tables, dest: Dest) -> Dest {
    let mut outward = tables.layers.outward(tables.layers.over(dest));
    tables.layers[outward.find(|&id| is_class(tables, id)).expect("a /0 is a class")].dest
}

pub(super) fn has_longer_routes(tables: &Tables, dest: Dest) -> bool {
    tables.layers.inside(dest).any(|(_, id)| is_class(tables, id))
}

/// A prefix in which a cause wasn't sought, less the longer routes of a switch if it names one.
pub type Unsought = (Dest, Option<SwitchId>);

/// At least as many classes as a cause stands in: those in which it was `found`, and all that are `unsought`.
pub(super) fn upper_bound(
    tables: &Tables,
    found: impl Iterator<Item = Dest>,
    unsought: &[Unsought],
) -> u64 {
    let layers = &tables.layers;
    let size = |dest: Dest| 1 + layers.count_inside(dest, layers.over(dest), usize::MAX) as u64;
    // Each of a few switches has a bit, which its prefixes set and its routes clear. The first bit is no switch's.
    let (mut switches, mut borders) = (vec![None], BTreeMap::<Dest, Border>::new());
    for &(dest, switch) in unsought {
        if switches.len() <= MOST_SWITCHES && !switches.contains(&switch) && size(dest) > 1 {
            switches.push(switch);
        }
        let place = switches.iter().position(|&it| it == switch).unwrap_or(0);
        borders.entry(dest).or_default().sets |= 1 << place;
    }
    for (place, switch) in switches.into_iter().enumerate() {
        for (layer, _) in switch.into_iter().flat_map(|it| tables.routes_of(it)) {
            borders.entry(layers[layer].dest).or_default().clears |= 1 << place;
        }
    }
    found.for_each(|class| borders.entry(class).or_default().is_found = true);
    let (mut around, mut count) = (Vec::<(Dest, u8)>::new(), 0);
    for (dest, Border { sets, clears, is_found }) in borders {
        while around.pop_if(|it| !it.0.contains(dest)).is_some() {}
        let outer = around.last().map_or(0, |it| it.1);
        let own = outer & !clears | sets;
        match (outer != 0, own != 0) {
            (false, true) => count += size(dest),
            (true, false) => count -= size(dest),
            _ => {}
        }
        count += u64::from(is_found && own == 0);
        around.push((dest, own));
    }
    count
}

#[derive(Default)]
struct Border {
    sets: u8,
    clears: u8,
    is_found: bool,
}
