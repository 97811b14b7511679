//! Holds a service's alarms against the order in which changes were really installed.
//!
//! It goes through the true states with the from-scratch checker, one header at a time, so it is
//! affordable at full size. It knows nothing of stamps, sources or rewinds.

use std::collections::BTreeMap;

use hopcheck_model::{
    Change, Footprint, Header, Hop, Kind, Name, Network, Row, Scope, Seq, Step, SwitchId, Violation,
};
use hopcheck_oracle::{Finding, Oracle, Site};
use rayon::prelude::*;

/// A change, as it really happened.
#[derive(Clone, Copy, Debug)]
pub struct Installed<'a> {
    pub change: &'a Change,
    pub true_us: u64,
    /// The kinds of its new findings, if they are known by construction.
    pub kinds: Option<&'a [Kind]>,
}

/// A witness from an `unsafe` verdict or a late finding, and the change that it blames.
#[derive(Clone, Copy, Debug)]
pub struct Alarm<'a> {
    pub switch: SwitchId,
    pub seq: Seq,
    pub witness: &'a Violation,
}

/// A violation is a kind of which a change has a new finding, in true order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub violations: usize,
    /// Violations that no alarm blames on their change, and that didn't stand for four times the clock error.
    pub too_brief: usize,
    /// The others that weren't, each with the index of its change.
    pub missed: Vec<(usize, Kind)>,
    /// The indexes of the alarms whose finding no true state had, from their change on.
    pub phantoms: Vec<usize>,
}

/// `oracle` holds the base, and `installed` is in true order.
pub fn check(
    mut oracle: Oracle,
    installed: &[Installed],
    alarms: &[Alarm],
    clock_error_us: u64,
) -> Tally {
    let network = oracle.network().clone();
    let claims: Vec<Claim> =
        alarms.iter().map(|alarm| Claim::of(alarm.witness, &network)).collect();
    let mut ops = installed.iter().flat_map(|it| &it.change.ops);
    let rewrites = ops.any(|op| op.rewrite().is_some())
        || alarms.iter().any(|it| it.witness.hops().any(|hop| !hop.headers.is_empty()));
    // A rewritten packet is at the mercy of the rules for other headers.
    let footprint_of =
        |step: &Step| if rewrites { Footprint::Everything } else { step.footprint() };
    let mut by_change: BTreeMap<(SwitchId, Seq), Vec<usize>> = BTreeMap::new();
    for (index, alarm) in alarms.iter().enumerate() {
        by_change.entry((alarm.switch, alarm.seq)).or_default().push(index);
    }
    let blamed = |change: &Change| {
        by_change.get(&(change.switch, change.seq)).map_or(&[][..], Vec::as_slice)
    };
    let holds_at_once = holds_at_once(oracle.clone(), installed, &claims, blamed);
    let (mut tally, mut examined) = (Tally::default(), 0);
    for (index, it) in installed.iter().enumerate() {
        let step = Step::from(it.change.clone());
        let footprint = footprint_of(&step);
        let own = blamed(it.change);
        let kinds = it.kinds.map_or_else(|| oracle.clone().judge(&step).kinds(), <[Kind]>::to_vec);
        tally.violations += kinds.len();
        for kind in
            kinds.into_iter().filter(|&kind| own.iter().all(|&alarm| claims[alarm].kind != kind))
        {
            if stood(&oracle, &installed[index..], kind, 4 * clock_error_us) {
                tally.missed.push((index, kind));
            } else {
                tally.too_brief += 1;
            }
        }
        oracle.apply(&step);
        // In a generated wave, a filter or a group elsewhere is too common to look again for each.
        let may_matter = |alarm: usize| match footprint {
            Footprint::Everything if it.kinds.is_some() && !rewrites => {
                let name = network.switch_name(it.change.switch);
                alarms[alarm].witness.hops().any(|hop| hop.switch == *name)
            }
            _ => touches(&footprint, &claims[alarm].header),
        };
        tally.phantoms.retain(|&alarm| !(may_matter(alarm) && claims[alarm].holds(&oracle)));
        tally.phantoms.extend(own.iter().filter(|&&alarm| !holds_at_once[alarm]));
        examined += own.len();
    }
    assert_eq!(examined, alarms.len(), "an alarm blames a change that was never made");
    tally
}

/// Whether each claim holds just after the change that it blames. Nearly all the work is here, so
/// it is done on all cores.
fn holds_at_once<'a>(
    mut oracle: Oracle,
    installed: &[Installed],
    claims: &[Claim],
    blamed: impl Fn(&Change) -> &'a [usize],
) -> Vec<bool> {
    let (mut holds, mut waiting) = (vec![false; claims.len()], Vec::new());
    for (done, it) in (1..).zip(installed) {
        oracle.apply(&it.change.clone().into());
        waiting.extend(blamed(it.change).iter().map(|&alarm| (alarm, oracle.clone())));
        if waiting.len() >= 256 || done == installed.len() {
            let ask = |(alarm, then): (usize, Oracle)| (alarm, claims[alarm].holds(&then));
            let answers: Vec<_> = waiting.par_drain(..).with_max_len(1).map(ask).collect();
            answers.into_iter().for_each(|(alarm, answer)| holds[alarm] = answer);
        }
    }
    holds
}

/// What a witness says of its header.
struct Claim {
    kind: Kind,
    header: Header,
    findings: Vec<Finding>,
    /// In their place: an intent, and where the paths start.
    intent: Option<(Name, Vec<Start>)>,
}

type Start = (SwitchId, Option<Name>);

impl Claim {
    fn of(witness: &Violation, network: &Network) -> Self {
        let header =
            witness.header.resolve(network).expect("a witness's header is one of its network");
        let id = |name: &str| {
            network.past_switch_id(name).expect("a hop's switch is one of its network")
        };
        if witness.kind == Kind::Intent {
            let starts = witness
                .paths
                .iter()
                .map(|path| (id(&path.hops[0].switch), path.hops[0].arrival.clone()));
            let intent = witness.intent.clone().map(|intent| (intent, starts.collect()));
            return Self { kind: witness.kind, header, findings: Vec::new(), intent };
        }
        let (hops, row) =
            (&witness.paths[0].hops, witness.finding.expect("a witness names its finding"));
        let (first, last) = (&hops[0], &hops[hops.len() - 1]);
        let sites = match row {
            Row::From | Row::CutsOff => vec![Site::Entry(id(&first.switch), first.arrival.clone())],
            Row::At => vec![Site::Switch(id(&last.switch))],
            Row::DeadEnd => vec![Site::Anywhere],
            Row::On => {
                let is_last = |hop: &Hop| {
                    (&hop.switch, &hop.arrival, &hop.headers)
                        == (&last.switch, &last.arrival, &last.headers)
                };
                // With no repeated state, the last hop overflows the stack of headers.
                let end = hops.len() - 1;
                let cycle = hops[..end]
                    .iter()
                    .rposition(is_last)
                    .map_or(&hops[end..], |first| &hops[first..end]);
                // Steps inside a tunnel that the cycle leaves don't count.
                let depth = |hop: &Hop| hop.headers.len().max(1);
                let lowest = cycle.iter().map(depth).min();
                let steps = cycle.iter().filter(|hop| Some(depth(hop)) == lowest);
                steps.map(|hop| Site::Step(id(&hop.switch), hop.out.clone())).collect()
            }
        };
        let finding = |site| Finding { kind: witness.kind, intent: None, row, site };
        Self {
            kind: witness.kind,
            header,
            findings: sites.into_iter().map(finding).collect(),
            intent: None,
        }
    }

    /// Of a cycle, every step has to be on one.
    fn holds(&self, oracle: &Oracle) -> bool {
        let standing = oracle.all_findings_of(&self.header);
        standing.iter().any(|finding| self.shows(finding))
            && self.findings.iter().all(|finding| standing.contains(finding))
    }

    fn shows(&self, finding: &Finding) -> bool {
        let Some((intent, starts)) = &self.intent else { return self.findings.contains(finding) };
        let is_start = |(start, arrival): &Start| match &finding.site {
            Site::Entry(switch, port) => (switch, port) == (start, arrival),
            site => matches!(site, Site::Spread(switch, _) if switch == start),
        };
        finding.intent.as_ref() == Some(intent) && starts.iter().any(is_start)
    }
}

/// Whether a new finding of the first change outlasts this span. It tries the header of the change's
/// own witness and, unless the kinds are known, a header of each finding that stands at either end.
fn stood(oracle: &Oracle, installed: &[Installed], kind: Kind, span_us: u64) -> bool {
    let (step, is_wave) = (Step::from(installed[0].change.clone()), installed[0].kinds.is_some());
    if is_wave && step.footprint() == Footprint::Everything {
        // Finding its header could take minutes.
        return true;
    }
    let mut after = oracle.clone();
    let witness = after.judge(&step).violations.into_iter().find(|witness| witness.kind == kind);
    let Some(header) = witness.and_then(|witness| witness.header.resolve(oracle.network())) else {
        return true;
    };
    let later = installed[1..].iter().take_while(|it| it.true_us <= installed[0].true_us + span_us);
    let later = later.map(|it| Step::from(it.change.clone()));
    let mut states = vec![after];
    for step in later.filter(|step| !is_wave || touches(&step.footprint(), &header)) {
        let mut next = states[states.len() - 1].clone();
        next.apply(&step);
        states.push(next);
    }
    let ends = [&states[0], &states[states.len() - 1]].into_iter().filter(|_| !is_wave);
    let others = ends.flat_map(|it| it.standing(&Scope::everything(), |it| it.kind == kind));
    [header].into_iter().chain(others.map(|(_, header)| header)).any(|header| {
        let mut findings = oracle.new_findings_of(&step, &header);
        findings.retain(|finding| finding.kind == kind);
        // A look takes a tenth of a second at full size, and the last state usually settles it.
        let (between, last) = states[1..].split_at(states.len().saturating_sub(2));
        last.chunks(1).chain(between.chunks(rayon::current_num_threads())).all(|states| {
            let all: Vec<_> = states.par_iter().map(|it| it.all_findings_of(&header)).collect();
            findings.retain(|finding| all.iter().all(|standing| standing.contains(finding)));
            !findings.is_empty()
        }) && !findings.is_empty()
    })
}

fn touches(footprint: &Footprint, header: &Header) -> bool {
    match footprint {
        Footprint::Everything => true,
        Footprint::Routes(routes) => routes
            .iter()
            .any(|&(vrf, dst)| vrf == header.vrf && dst.holds(header.family, header.dst)),
    }
}
