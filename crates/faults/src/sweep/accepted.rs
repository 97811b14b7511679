//! Makes excuses of what 0.8.0 and earlier releases had accepted.

use hopcheck_engine::{Site, SiteCauses};
use hopcheck_model::{
    Edit, Fault, Header, Match, Name, Network, Op, Port, Position, Scope, Switch, SwitchId,
};
use serde::{Deserialize, Serialize};

use super::Debts;
use super::excuses::{Excuse, Lapse, Terms, Unread};
use super::headers::Headers;
use super::ranges::{destinations, difference, union};
use super::writes::{digest, digest_of};

/// Headers for which a root cause was expected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Accepted {
    pub cause: String,
    pub headers: Headers,
    /// The switches and ports of the expected shut that left it, or the fault that it took over from.
    #[serde(default)]
    shut: Vec<(Name, Name)>,
}

/// An acceptance that waited for a mistake to leave the expected fault. It has no position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Suspended {
    headers: Headers,
}

/// The same with the position at which it last held.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lapsed {
    cause: String,
    headers: Headers,
    since: Position,
    edits: Vec<Edit>,
}

impl Accepted {
    /// The switch, if it may be of a shut edge port. Only links were noted.
    pub fn edge_switch(&self, network: &Network) -> Option<SwitchId> {
        network.switch_id(self.cause.strip_suffix(NO_LIVE_PORT).filter(|_| self.shut.is_empty())?)
    }

    pub fn holds(&self, fault: &Fault, header: &Header) -> bool {
        self.cause == fault.cause && self.headers.hold(header)
    }
}

impl Debts {
    /// Nothing is owed, and the first sweep excuses what the steps after `oldest` expected. It takes no
    /// debts from them, since nothing says any more which of those a waiver retired.
    pub fn upgraded_at(swept: Position, oldest: Position) -> Self {
        Self { unread: (oldest < swept).then_some(oldest), ..Self::starting_at(swept) }
    }

    /// For a fault that is known to have been expected, though not from this log's steps.
    pub fn accept(&mut self, cause: String, matching: Match, network: &Network) {
        let headers = Headers::new(matching, destinations(&matching, network));
        self.accepted.push(Accepted { cause, headers, shut: Vec::new() });
    }

    pub(super) fn held_for_an_upgrade(&self) -> impl Iterator<Item = Position> {
        let overlapped = (!self.suspended.is_empty()).then_some(Position(0));
        self.lapsed.iter().map(|it| it.since).chain(self.unread).chain(overlapped)
    }

    pub(super) fn upgrade_acceptances(&mut self, network: &Network) {
        let (provisional, excuses) = (std::mem::take(&mut self.provisional), &mut self.excuses);
        for accepted in self.accepted.drain(..) {
            let edge_switch = accepted.edge_switch(network);
            let Accepted { cause, mut headers, mut shut } = accepted;
            // Those held only until their destinations were delivered again.
            let own = provisional
                .iter()
                .filter(|it| it.cause == cause && it.headers.matching == headers.matching);
            headers.within = difference(&headers.within, &union(own.map(|it| &it.headers.within)));
            let Some(mut terms) = terms_of(&cause) else { continue };
            if let Some(switch) = edge_switch {
                // The shut of an edge port wasn't noted, so it may be any.
                let Switch { name, ports, .. } = network.switch(switch);
                shut.extend(
                    ports
                        .iter()
                        .filter(|it| *it.1 == Port::Edge)
                        .map(|it| (name.clone(), it.0.clone())),
                );
            }
            if !shut.is_empty() {
                // One that took over from the shut's own fault ends with the first of its ports.
                terms.causes.retain(|it| it.ends_with(NO_LIVE_PORT));
                (terms.change, terms.is_whole) = (digest_of(&shut), true);
            }
            for (switch, port) in shut {
                let up = network
                    .past_switch_id(&switch)
                    .map(|it| digest(it, &Op::SetPort { port, up: true }));
                up.inspect(|&it| excuses.writes.insert(it, terms.change, &headers.within));
            }
            excuses.current.push(Excuse { terms, headers: vec![headers] });
        }
        for Accepted { headers, .. } in provisional {
            let terms = Terms::new(Position(0), SiteCauses::dead_end());
            excuses.current.push(Excuse { terms, headers: vec![headers] });
        }
        for Lapsed { cause, headers, since, edits } in self.lapsed.drain(..) {
            let due = headers.within.clone();
            let own = terms_of(&cause).map(|terms| Excuse { terms, headers: vec![headers] });
            excuses.lapses.push(Lapse {
                since,
                edits,
                excuses: own.into_iter().collect(),
                is_forgiving: false,
                due,
            });
        }
        let overlapped = union(self.suspended.iter().map(|it| &it.headers.within));
        let overlapped = (!self.suspended.is_empty()).then_some((Position(0), overlapped));
        let all = self.unread.take().map(|it| (it, Scope::everything()));
        if let Some((after, within)) = all.or(overlapped) {
            excuses.unread.push(Unread { after, through: self.swept, within });
        }
        self.suspended.clear();
    }
}

const NO_LIVE_PORT: &str = " has no live port";
const NO_ROUTE: &str = " has no route";

/// Those releases kept only a cause's words.
fn terms_of(cause: &str) -> Option<Terms> {
    let before =
        |words: &[&str]| words.iter().find_map(|it| Some(Name::from(cause.rsplit_once(it)?.0)));
    let intent = cause.strip_prefix("the intent ").and_then(|it| it.strip_suffix(" is broken"));
    let denies = [
        " has an in filter that denies",
        " has an out filter that denies",
        " has a route that denies",
    ];
    let losses = [
        NO_ROUTE,
        NO_LIVE_PORT,
        " has a null route for",
        " has a filter that discards",
        " sends out of",
    ];
    let site = match intent {
        Some(id) => Site::Intent(id.into()),
        None if cause.starts_with("packets go round ") => Site::Loop(cause.into()),
        None => before(&denies).map(Site::Deny).or(before(&losses).map(Site::Loss))?,
    };
    let (named, lacks_a_route) = ([cause.into()].into(), cause.ends_with(NO_ROUTE));
    let causes = SiteCauses { site, named, lacks_a_route, hides_a_mistake: false };
    // With no writes, nothing would say when another cause is no longer to be covered.
    Some(Terms { is_whole: false, ..Terms::new(Position(0), causes) })
}
