//! Walks a witness again, hop by hop, and checks that it shows a finding.

use crate::cut::Cut;
use crate::decide::Question;
use crate::findings::{Finding, Site};
use crate::hop::{Hops, Layer, State};
use crate::intents::Places;
use crate::sets::Sets;
use crate::witness::headers;
use foldhash::HashMap;
use hopcheck_model::{End, Header, Hop, Kind, Must, Name, Path, Port, Row, SwitchId, Violation};

/// Why a witness isn't one. Paths and hops count from 1.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FalseWitness {
    #[error("its header isn't one of this network")]
    Header,
    #[error("path {path}, hop {hop}: {problem}")]
    Hop { path: usize, hop: usize, problem: &'static str },
    #[error("its paths are true, but show none of the header's {count} such findings")]
    ShowsNothing { count: usize },
}

/// A true path.
struct Walked<'a> {
    states: Vec<State>,
    path: &'a Path,
    from_an_entry: bool,
}

/// The findings that the witness shows, of those that the question asks for. There is at least one.
/// `known` keeps the question's answers, since witnesses often share a header.
pub(crate) fn confirm(
    question: Question,
    witness: &Violation,
    known: &mut HashMap<Header, Vec<Finding>>,
) -> Result<Vec<Finding>, FalseWitness> {
    let cut = question.after;
    let header = witness.header.resolve(&cut.network).filter(|it| cut.network.has_vrf(it.vrf));
    let header = header.ok_or(FalseWitness::Header)?;
    let mut sets = Sets::of_one(&header);
    let mut hops = Hops::new(cut, &mut sets);
    let mut paths = Vec::new();
    for (index, path) in witness.paths.iter().enumerate() {
        let wrong = |(hop, problem)| FalseWitness::Hop { path: index + 1, hop: hop + 1, problem };
        paths.push(walk(cut, &mut hops, &header, path).map_err(wrong)?);
    }
    let intent = question.intent(witness.intent.as_ref(), &header);
    let intent = intent.as_ref();
    let mut findings = known.entry(header).or_insert_with(|| question.for_header(&header)).clone();
    findings.retain(|it| (it.kind, it.intent.as_ref()) == witness.topic());
    let count = findings.len();
    findings.retain(|finding| match intent {
        Some(intent) => breaks(Places(&cut.network, intent), &finding.site, &paths),
        None => shows(finding, &paths),
    });
    // Only `reach` has two rows, so the row of any other intent says nothing.
    let has_rows = intent.is_none_or(|intent| intent.must == Must::Reach);
    let row = witness.finding.filter(|_| has_rows);
    if !findings.iter().any(|finding| row.is_none_or(|row| row == finding.row)) {
        return Err(FalseWitness::ShowsNothing { count });
    }
    Ok(findings)
}

fn walk<'a>(
    cut: &Cut,
    hops: &mut Hops,
    header: &Header,
    path: &'a Path,
) -> Result<Walked<'a>, (usize, &'static str)> {
    let network = &cut.network;
    let first = path.hops.first().ok_or((0, "a path needs a hop"))?;
    let id = network.switch_id(&first.switch).ok_or((0, "no such switch"))?;
    let switch = network.switch(id);
    if first.arrival.as_ref().is_some_and(|port| switch.ports.get(port) != Some(&Port::Edge)) {
        return Err((0, "this isn't a start"));
    }
    let is_at = |state: &State, hop: &Hop| {
        *network.switch_name(state.switch) == hop.switch
            && state.arrival.port() == hop.arrival.as_ref()
            && headers(network, state, header) == hop.headers
    };
    let stack = [Layer::constant(header)].into();
    let mut state = State { switch: id, arrival: first.arrival.clone().into(), stack };
    if !is_at(&state, first) {
        return Err((0, "a packet starts with the witness's header alone"));
    }
    let (mut states, mut crossed_at) = (Vec::new(), 0);
    for (index, hop) in path.hops.iter().enumerate() {
        let next_hop = path.hops.get(index + 1);
        // No state from before the first link is the same as one after it.
        if index > 0 && state.arrival.port().is_some() && crossed_at == 0 {
            crossed_at = index;
        }
        let repeated = states[crossed_at..].contains(&state);
        states.push(state.clone());
        if repeated {
            if next_hop.is_some() || hop.out.is_some() || path.end != End::Loop {
                return Err((index, "a path must stop, as a loop, at its first repeated state"));
            }
            break;
        }
        let moves = hops.moves(&state).into_iter().filter(|it| it.out == hop.out.as_deref());
        let mut targets = moves.map(|it| it.to);
        match next_hop {
            Some(next_hop) => {
                let next = targets.flatten().find(|next| is_at(next, next_hop));
                state = next.ok_or((index, "the packet doesn't go from here to the next hop"))?;
            }
            None if targets.any(|to| to == Err(path.end)) => {}
            None => return Err((index, "the path doesn't end here in this way")),
        }
    }
    Ok(Walked { states, path, from_an_entry: first.arrival.is_some() || !switch.transit })
}

impl Walked<'_> {
    fn start(&self) -> (SwitchId, Option<&Name>) {
        (self.states[0].switch, self.states[0].arrival.port())
    }

    fn starts_at(&self, site: &Site) -> bool {
        match site {
            Site::Entry(switch, port) => self.start() == (*switch, port.as_ref()),
            Site::Spread(switch, _) => self.start() == (*switch, None),
            _ => false,
        }
    }

    fn last(&self) -> &State {
        &self.states[self.states.len() - 1]
    }

    /// The steps of the cycle where its stack is lowest, or the hop that overflows the stack.
    fn loop_steps(&self) -> impl Iterator<Item = Site> {
        let last = self.states.len() - 1;
        let first = self.states[..last].iter().rposition(|state| state == self.last());
        let first = first.unwrap_or(last);
        let step = |at: usize| Site::Step(self.states[at].switch, self.path.hops[at].out.clone());
        let (cycle, height) = (first..last.max(first + 1), |at: usize| self.states[at].stack.len());
        let lowest = cycle.clone().map(height).min();
        cycle.filter(move |&at| Some(height(at)) == lowest).map(step)
    }

    fn is_dead_end(&self) -> bool {
        let crossed = self.states[1..].iter().any(|state| state.arrival.port().is_some());
        let stuck = matches!(self.path.end, End::NoRoute | End::NoLivePort);
        self.path.end == End::UnlinkedPort || (crossed && stuck)
    }

    fn arrives(&self, places: Places) -> bool {
        let out = self.path.hops.last().and_then(|hop| hop.out.as_deref());
        places.arrives(self.last().switch, self.path.end, out)
    }
}

fn shows(finding: &Finding, paths: &[Walked]) -> bool {
    let site = &finding.site;
    match (finding.kind, paths) {
        (Kind::Loop, [one]) if one.path.end == End::Loop => {
            one.starts_at(site) || one.loop_steps().any(|step| step == *site)
        }
        (Kind::BlackHole, [one]) if one.path.end.is_lost() && one.from_an_entry => {
            match finding.row {
                Row::At => *site == Site::Switch(one.last().switch),
                Row::DeadEnd => one.is_dead_end(),
                _ => one.starts_at(site),
            }
        }
        (Kind::Inconsistent, [a, b]) => {
            let ends = (a.path.end, b.path.end);
            a.starts_at(site) && b.starts_at(site) && ends == (End::Delivered, End::Denied)
        }
        _ => false,
    }
}

fn breaks(places: Places, site: &Site, paths: &[Walked]) -> bool {
    let visits = |one: &Walked| one.states.iter().any(|state| places.is_via(state.switch));
    let arrives_from_another = |other: &Walked| {
        let (switch, port) = other.start();
        other.from_an_entry && places.picks(switch, port.map(Name::as_str)) && other.arrives(places)
    };
    match (places.1.must, paths) {
        (Must::Agree, [a, b]) => {
            (a.starts_at(site) && arrives_from_another(b))
                || (b.starts_at(site) && arrives_from_another(a))
        }
        (_, [one]) if !one.starts_at(site) => false,
        (Must::Reach, [one]) => !one.arrives(places),
        (Must::NotReach | Must::Own, [one]) => one.arrives(places),
        (Must::Pass, [one]) => one.arrives(places) && !visits(one),
        (Must::Avoid, [one]) => visits(one),
        (Must::Spread | Must::Uplinks, [_]) => true,
        _ => false,
    }
}
