//! The debts that 0.8.0 and 0.7.0 stored. None of them is firm, since they may hold headers that were never delivered.

use hopcheck_model::{Match, Moment, Name, Network, Port, Position, Scope};

use crate::sweep::Debts;
use crate::sweep::claims::Claims;
use crate::sweep::owed::{Demand, Ending, Names, Owed, Part};
use crate::sweep::ranges::{difference, intersection, prefixes};

/// 0.8.0 gave a retirement this length if its switch denied the address.
const WHILE_DENIED: u8 = 255;
/// And this if it wasn't due until its switch admitted the address again, or withdrew it.
const UNTIL_ADMITTED: u8 = 254;

/// A record's debts as this release has them. The claims and the network are those of the sweep.
pub(super) fn all_owed(debts: &Debts, (claims, network): (&Claims, &Network)) -> Vec<Owed> {
    let since = Moment {
        position: debts.swept,
        or_before: true,
        unix_ms: debts.swept_ms,
        ..Moment::default()
    };
    let new = |switch, fields, ending, scope: &Scope| {
        let all = scope.ranges().iter().copied().flat_map(prefixes);
        let parts = all.map(|(vrf, dst)| Part { vrf, dst, names: Names::only(dst) }).collect();
        Owed { switch, ending, ..Owed::new(since.clone(), Demand::Delivery(fields), parts) }
    };
    let mut all = Vec::new();
    // 0.7.0 owed a claim's end, even if a filter had ended its delivery before.
    if !debts.is_exact && debts.swept > Position(0) {
        let diverted = intersection(&claims.diverted, &claims.fragile);
        for (&switch, claimed) in &claims.by_switch {
            let switch = Some(network.switch_name(switch).clone());
            all.push(new(switch, Match::ANY, Ending::Unproven, &intersection(claimed, &diverted)));
        }
    }
    for it in &debts.denied {
        all.push(Owed {
            except: it.except.clone(),
            ..new(None, it.matching, Ending::Denied, &it.within)
        });
    }
    // What is translated or tunnelled to a prefix behind a shut port went with it.
    for owed in debts.owed.iter().filter(|it| !it.shut.is_empty() && !debts.has_shuts) {
        let own = owed.scope();
        let sources = difference(&claims.with_sources(&own, network), &own);
        let sources = new(None, Match::ANY, Ending::Lost, &intersection(&sources, &claims.fragile));
        all.push(Owed { shut: owed.shut.clone(), retired_by: owed.retired_by.clone(), ..sources });
    }
    for mut owed in debts.owed.iter().cloned() {
        let holds =
            Vec::from_iter(owed.retired_by.extract_if(.., |it| it.length >= UNTIL_ADMITTED));
        for hold in holds {
            match hold.length {
                WHILE_DENIED => owed.ending = Ending::Denied,
                _ => {
                    owed.shut = dead_ports(&hold.switch, claims, network);
                    owed.ending =
                        if owed.shut.is_empty() { Ending::Unproven } else { Ending::Lost };
                }
            }
        }
        all.push(owed);
    }
    all
}

/// Those that are down at a switch, or at the far ends of its links.
fn dead_ports(switch: &Name, claims: &Claims, network: &Network) -> Vec<(Name, Name)> {
    let own = network.switch_id(switch);
    let all = claims.down.iter().filter(|(id, port)| {
        let far = network.switch(*id).ports.get(port);
        Some(*id) == own || matches!(far, Some(Port::Link { peer, .. }) if Some(*peer) == own)
    });
    all.map(|(id, port)| (network.switch_name(*id).clone(), port.clone())).collect()
}
