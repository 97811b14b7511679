//! Holds a service's alarms against the order in which changes were really installed.
//!
//! It goes through the true states with the from-scratch checker, one header at a time, so it is
//! affordable at full size. It knows nothing of stamps, sources or rewinds.

mod allowed;
mod claim;

use std::collections::BTreeMap;

use hopcheck_model::{Change, Footprint, Header, Kind, Scope, Seq, Step, SwitchId, Violation};
use hopcheck_oracle::Oracle;
use rayon::prelude::*;

pub use allowed::may_have_stood;
use claim::Claim;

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

/// Whether the state has the finding that the witness shows.
pub fn stands(witness: &Violation, state: &Oracle) -> bool {
    Claim::of(witness, state.network()).holds(state)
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
