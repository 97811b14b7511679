//! Questions about any retained cut. They are answered from the ledger, so no shard is held up.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use hopcheck_cluster::message::{Destination, Reply};
use hopcheck_cluster::{Proposed, reads};
use hopcheck_engine::Diff;
use hopcheck_ledger::{Error, Ledger, Placement, Query};
use hopcheck_model::{
    Key, KeyRange, Name, Network, Op, Path, Position, Scope, Seq, Step, SwitchId, Targets, Trace,
    Violation, json,
};
use hopcheck_oracle::Oracle;

use super::requests::{Serving, Stop};

const MOST_PATHS: u32 = 100_000;
/// A diff holds the operations between its cuts in memory.
const MOST_OPS: usize = 3_000_000;
/// It goes through the tables in this many parts, if they are large.
const PARTS: usize = 16;
const RULES_IN_ONE_PART: u64 = 2_000_000;

/// The tables that a trace follows: those at one position, with some later changes on top.
pub struct Traced {
    base: Position,
    /// The position that the trace names. No later step counts.
    at: Position,
    /// The changes after `base` count as far as this has them.
    seqs: Vec<Seq>,
    /// It was never recorded.
    last: Step,
}

impl Traced {
    pub fn at(ledger: &Ledger, at: Position) -> Result<Self, Stop> {
        Ok(Self { base: at, at, seqs: ledger.cut(at)?, last: Step::default() })
    }

    /// What a turned-down change would have made of the cut that it was judged on.
    pub fn turned_down(ledger: &Ledger, number: Position) -> Result<Self, Stop> {
        let (query, mut found) =
            (Query { turned_down: true, positions: number..=number, ..Query::default() }, None);
        ledger.search(&query, |_, record| {
            found = record.verdict.and_then(|it| it.position).zip(Some(record.step));
            ControlFlow::Break(())
        })?;
        let (at, last) = found.ok_or(format!("no turned-down change {number} is retained"))?;
        let mut traced = Self::at(ledger, at)?;
        raise_seqs(&mut traced.seqs, &last);
        Ok(Self { last, ..traced })
    }

    /// The cut of one of a position's late findings. With no index, of the last with this header as a witness.
    pub fn late_finding(
        ledger: &Ledger,
        at: Position,
        index: Option<u32>,
        header: &str,
    ) -> Result<Self, Stop> {
        let network = network_at(ledger, at)?;
        let header =
            json::parse_header(&network, header.as_bytes()).map_err(|it| it.to_string())?;
        let shows = |it: &Violation| it.header.resolve(&network) == Some(header);
        let mut findings = ledger.notices_at(at)?.into_iter().filter(|it| it.late);
        let finding = match index {
            Some(index) => findings.nth(index as usize),
            None => findings.rfind(|it| it.violations.iter().any(shows)),
        };
        let finding = finding.ok_or(format!("no late finding at position {at} has this packet"))?;
        let mut traced = Self::at(ledger, at)?;
        for (switch, seq) in (0..).map(SwitchId).zip(&mut traced.seqs) {
            let judged = finding.seqs.get(network.switch_name(switch)).copied().unwrap_or_default();
            if judged < *seq {
                let before = match ledger.find(switch, judged.next())? {
                    Placement::Placed { position, .. } => Position(position.0 - 1),
                    _ => ledger.oldest(),
                };
                (traced.base, *seq) = (traced.base.min(before), judged);
            }
        }
        Ok(traced)
    }
}

pub fn trace(
    ledger: &Ledger,
    Traced { base, at, seqs, last }: Traced,
    (switch, port): (Name, Option<Name>),
    header: &str,
    most_paths: u32,
) -> Result<Trace, Stop> {
    let network = network_at(ledger, at)?;
    let header = json::parse_header(&network, header.as_bytes()).map_err(|it| it.to_string())?;
    let start = json::find_state(&network, &switch, port)?;
    let mut scope = Scope::from(KeyRange { first: Key::of(&header), last: Key::of(&header) });
    // A rewrite sends the packet on by another destination's routes, which are then fetched too.
    loop {
        let mut checker = Oracle::new(network_at(ledger, base)?);
        for rules in ledger.tables(&scope, base)? {
            rules?.for_each(|switch, op| checker.load(switch, std::slice::from_ref(op)));
        }
        let mut later = joined(ledger, (base, at), &last, &scope)?;
        later.changes.retain(|it| seqs.get(it.switch.index()).is_some_and(|&seq| it.seq <= seq));
        checker.apply(&later);
        let (mut trace, needed) =
            checker.trace(&header, start.clone(), most_paths.min(MOST_PATHS) as usize);
        let wider: Scope = scope.ranges().iter().chain(needed.ranges()).copied().collect();
        if wider == scope {
            trace.position = Some(at);
            fill_seqs(&mut trace.paths, &network, &seqs);
            return Ok(trace);
        }
        scope = wider;
    }
}

fn raise_seqs(cut: &mut Vec<Seq>, step: &Step) {
    for change in &step.changes {
        // A cut ends at the last switch that has had a change.
        let index = change.switch.index();
        cut.resize(cut.len().max(index + 1), Seq(0));
        cut[index] = change.seq.max(cut[index]);
    }
}

/// The switches with unmodelled rules. Broken premises count as those, if they are about ports or put
/// these destinations in doubt.
fn with_unmodelled(cut: &Proposed, within: &Scope) -> Result<BTreeSet<SwitchId>, Error> {
    let mut switches = BTreeSet::from_iter(hopcheck_cluster::outdated(cut, within)?.into_keys());
    for rules in cut.tables(&Scope::default())? {
        rules?.for_each(|switch, op| {
            switches.extend(matches!(op, Op::SetUnmodelled(_)).then_some(switch));
        });
    }
    Ok(switches)
}

pub fn unmodelled_switches(ledger: &Ledger, position: Position) -> Result<usize, Error> {
    Ok(with_unmodelled(&Proposed::new(ledger, position, &Step::default()), &Scope::everything())?
        .len())
}

/// Its lines, whether they are complete, and how many switches have unmodelled rules on either side.
pub fn diff(
    ledger: &Ledger,
    (from, to): (Position, Position),
    proposed: &[(u64, bytes::Bytes)],
    within: &[Destination],
) -> Result<(Vec<String>, bool, usize), Stop> {
    if from > to {
        return Err(format!("position {from} comes after {to}; give the earlier one first").into());
    }
    let (last, network) =
        json::parse_step(&*network_at(ledger, to)?, proposed, json::parse_proposal)?;
    let within = scope_of(&network, within)?;
    let mut cuts = [ledger.cut(from)?, ledger.cut(to)?];
    let mut targets = ledger.head().targets;
    targets.note(last.ops().map(|(_, op)| op));
    let mirrored = targets.scope(network.vrf_slots());
    let held = within.ranges().iter().chain(mirrored.ranges()).copied().collect();
    let mut step = joined(ledger, (from, to), &last, &held)?;
    step.entangled = targets.is_written_by(&step);
    let touched = reads::touched(ledger, from, [&step].into_iter())?.remove(0);
    let scope: Scope = touched.ranges().iter().flat_map(|&range| within.within(range)).collect();
    let buckets = ledger.histogram(&scope, from, PARTS)?;
    let is_large = buckets.iter().map(|bucket| bucket.rules).sum::<u64>() > RULES_IN_ONE_PART;
    let ranges = KeyRange::cut_at(buckets.iter().map(|bucket| bucket.first).filter(|_| is_large));
    let mut parts: Vec<Scope> = ranges.iter().map(|&it| scope.within(it).collect()).collect();
    let diffs = reads::side_by_side(&mut parts, 2, |part| {
        let mut diff = Diff::default();
        reads::engine_at(ledger, from, part, &targets, |_| true)?.diff(&step, part, &mut diff);
        Ok(diff)
    });
    let mut diff = Diff::default();
    diffs?.into_iter().for_each(|own| diff.merge(own));
    raise_seqs(&mut cuts[1], &last);
    let is_complete = diff.is_complete();
    let lines = diff.into_shifts().into_iter().map(|mut shift| {
        fill_seqs(shift.before.as_mut_slice(), &network, &cuts[0]);
        fill_seqs(shift.after.as_mut_slice(), &network, &cuts[1]);
        super::inquiries::line(&shift)
    });
    let mut unmodelled = with_unmodelled(&Proposed::new(ledger, to, &last), &held)?;
    unmodelled.extend(with_unmodelled(&Proposed::new(ledger, from, &Step::default()), &held)?);
    Ok((lines.collect(), is_complete, unmodelled.len()))
}

/// The steps between two cuts, and one more, as one. Routes outside the scope are left out.
fn joined(
    ledger: &Ledger,
    (from, to): (Position, Position),
    last: &Step,
    scope: &Scope,
) -> Result<Step, Stop> {
    let (mut whole, mut ops) = (Step::default(), 0);
    let mut add = |step: &Step| {
        whole.edits.extend(step.edits.iter().cloned());
        for mut change in step.changes.iter().cloned() {
            change.ops.retain(|op| op.route().is_none_or(|(vrf, dst)| scope.touches(vrf, dst)));
            ops += change.ops.len();
            whole.changes.extend((!change.ops.is_empty()).then_some(change));
        }
        let problem = || {
            format!(
                "over {MOST_OPS} operations lie between the cuts; take closer ones, or fewer destinations"
            )
        };
        (ops <= MOST_OPS).then_some(()).ok_or_else(problem)
    };
    for placed in ledger.steps(from).take((to.0 - from.0) as usize) {
        add(&placed?.step)?;
    }
    add(last)?;
    Ok(whole)
}

pub async fn tables(
    serving: &mut Serving<'_>,
    switch: Option<Name>,
    position: Position,
    within: Vec<Destination>,
) -> Result<(), Stop> {
    let network = serving.read(move |ledger| network_at(ledger, position)).await?;
    let switch = switch.map(|name| json::find_state(&network, &name, None)).transpose()?;
    let scope = scope_of(&network, &within)?;
    let targets = match within.is_empty() {
        true => Targets::default(),
        false => serving.read(move |ledger| targets_at(ledger, position)).await?,
    };
    let streamed = match switch {
        Some(_) => Scope::default(),
        None if targets.is_empty() => scope.clone(),
        None => Scope::everything(),
    };
    let stream = serving.read(move |ledger| ledger.tables(&streamed, position)).await?;
    serving
        .send(Reply::Tables { position, network, intents: stream.setup.intents.clone() })
        .await?;
    serving.cut(position).await?;
    if let Some((switch, _)) = switch {
        let mut ops =
            serving.read(move |it| Ok(it.switch_tables(switch, position)?.to_ops())).await?;
        ops.retain(|op| op.route().is_none_or(|(vrf, dst)| scope.touches(vrf, dst)));
        return serving.send(Reply::Rules(vec![(switch, ops)])).await;
    }
    // With rewrites, any route may bear on any destination.
    let is_wanted = move |(switch, op): &(SwitchId, Op)| {
        targets.has_targets()
            || targets.follows(*switch)
            || op.route().is_none_or(|(vrf, dst)| scope.touches(vrf, dst))
    };
    let mut stream =
        stream.map(move |it| it.map(|rules| by_switch(rules.iter().filter(&is_wanted))));
    loop {
        let next = serving.read(move |_| Ok((stream.next().transpose()?, stream)));
        let (Some(rules), rest) = next.await? else { return Ok(()) };
        stream = rest;
        serving.send(Reply::Rules(rules)).await?;
    }
}

/// A ledger may have forgotten the switches that were followed at a past position.
fn targets_at(ledger: &Ledger, position: Position) -> Result<Targets, Error> {
    let mut targets = ledger.head().targets;
    for rules in ledger.tables(&Scope::default(), position)? {
        rules?.note_targets(&mut targets);
    }
    Ok(targets)
}

fn by_switch(ops: impl Iterator<Item = (SwitchId, Op)>) -> Vec<(SwitchId, Vec<Op>)> {
    let mut switches = std::collections::BTreeMap::<_, Vec<_>>::new();
    ops.for_each(|(switch, op)| switches.entry(switch).or_default().push(op));
    switches.into_iter().collect()
}

fn network_at(ledger: &Ledger, position: Position) -> Result<std::sync::Arc<Network>, Error> {
    match ledger.head().setup.filter(|setup| setup.since <= position) {
        Some(setup) => Ok(setup.network),
        None => Ok(ledger.tables(&Scope::default(), position)?.setup.network),
    }
}

fn scope_of(network: &Network, within: &[Destination]) -> Result<Scope, String> {
    json::parse_scope(network, within.iter().map(|it| (it.vrf.as_str(), it.prefix.as_str())))
}

pub fn fill_seqs(paths: &mut [Path], network: &Network, cut: &[Seq]) {
    for hop in paths.iter_mut().flat_map(|path| &mut path.hops) {
        let seq = network.past_switch_id(&hop.switch).and_then(|switch| cut.get(switch.index()));
        hop.seq = seq.copied().unwrap_or_default();
    }
}
