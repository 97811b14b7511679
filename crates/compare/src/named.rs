//! The prefixes and matches that a case's rules name, which say what headers they can tell apart.

use std::collections::BTreeSet;

use hopcheck_model::{Edit, Header, Interval, Match, Op, Prefix, VrfId};

use crate::Case;

pub(crate) const RANGES: [fn(&mut Match) -> &mut Interval; 4] =
    [|it| &mut it.proto, |it| &mut it.sport, |it| &mut it.dport, |it| &mut it.dscp];

/// What a case's rules name.
pub(crate) struct Named {
    pub routes: BTreeSet<(VrfId, Prefix)>,
    pub matches: Vec<Match>,
    /// Those that are there throughout, so that any step may name them.
    pub vrfs: Vec<VrfId>,
}

impl Named {
    pub fn of(case: &Case) -> Self {
        let steps = case.turns.iter().map(|it| &it.step);
        let changes = case.base.iter().chain(steps.clone().flat_map(|it| &it.changes));
        let ops = changes.flat_map(|it| &it.ops);
        let matching = |op: &Op| if let Op::SetFilter(it) = op { Some(it.matching) } else { None };
        let mut vrfs = Vec::from_iter(case.network.vrfs().map(|(vrf, _)| vrf));
        vrfs.retain(|&vrf| !steps.clone().any(|it| it.edits.contains(&Edit::RemoveVrf(vrf))));
        Self {
            routes: ops.clone().filter_map(Op::route).collect(),
            matches: ops.filter_map(matching).collect(),
            vrfs,
        }
    }

    /// The headers of one's class that no filter tells from it by one of the [`RANGES`].
    pub fn around(&self, header: &Header, field: usize) -> Vec<Match> {
        let (host, field) = (Prefix::host(header.family, header.dst), field % RANGES.len());
        let named = || self.routes.iter().map(|it| it.1);
        let class = named().filter(|it| it.covers(host)).max_by_key(|it| it.length());
        let value = [header.proto.into(), header.sport, header.dport, header.dscp.into()][field];
        let mut range = Match::ANY.intervals()[field];
        for Interval { first, last } in self.matches.iter().map(|it| it.intervals()[field]) {
            range = match () {
                () if value < first => Interval::new(range.first, range.last.min(first - 1)),
                () if value > last => Interval::new(range.first.max(last + 1), range.last),
                () => Interval::new(range.first.max(first), range.last.min(last)),
            };
        }
        let (mut open, mut all) = (vec![class.unwrap_or(Prefix::all(header.family))], Vec::new());
        while let Some(part) = open.pop() {
            if named().any(|it| it != part && part.covers(it)) {
                let half = |bits| Prefix::new(part.family(), bits, part.length() + 1);
                let halves = [part.bits(), part.last()].map(half).into_iter();
                open.extend(halves.filter(|&half| named().all(|it| it != half)));
            } else {
                let mut matching = Match::route(header.vrf, part);
                *RANGES[field](&mut matching) = range;
                all.push(matching);
            }
        }
        all
    }
}
