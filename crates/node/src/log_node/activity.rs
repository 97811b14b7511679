//! Sums up a search of the history by sender, in a screenful however many changes it finds.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::ControlFlow;

use foldhash::HashMap;
use hopcheck_cluster::message::Search;
use hopcheck_ledger::{Error, Ledger, Query, Record, StepNotice};
use hopcheck_model::{Activity, At, Change, Moment, Name, Network, Op, Outcome, Position};
use hopcheck_model::{Prefix, SwitchId};

use super::history::{is_retained, query_of};
use super::inquiries::line;
use super::requests::Stop;

/// The other senders share one line.
const MOST_SENDERS: usize = 5;
const MOST_NAMED: usize = 3;
/// Of a sender's prefixes or `meta`s. Past this the rarest are forgotten, so their counts may be too low.
const MOST_COUNTED: usize = 4096;

#[derive(Default)]
struct Tally {
    senders: u64,
    span_us: Option<(u64, u64)>,
    results: BTreeMap<&'static str, u64>,
    ops: BTreeMap<&'static str, u64>,
    switches: HashMap<SwitchId, u64>,
    prefixes: HashMap<Prefix, u64>,
    meta: HashMap<String, u64>,
}

pub fn summary(ledger: &Ledger, search: &Search, latest: Position) -> Result<Vec<String>, Stop> {
    let network = || Ok::<_, Error>(ledger.head().setup.ok_or(Error::NoNetwork)?.network);
    let mut query = query_of(search, &*network()?, latest)?;
    if !search.turned_down {
        let results = |own: &[StepNotice]| own.iter().filter_map(|it| it.counts_as).collect();
        let notices = ledger.notices_about(&query.positions)?;
        query.also.extend(notices.iter().map(|(&step, own)| (step, results(own))));
    }
    let owed = if search.turned_down { 0 } else { ledger.count_owed(&query.positions) };
    let mut tallies = BTreeMap::<Option<Name>, Tally>::new();
    while let Some(reached) = ledger.search(&query, |position, record| {
        tallies.entry(record.sender.clone()).or_default().add(&query, position, &record);
        ControlFlow::Continue(())
    })? {
        query.positions = *query.positions.start()..=Position(reached.0 - 1);
    }
    let mut ranked = Vec::from_iter(tallies.into_iter().filter(|it| it.1.changes() > 0));
    ranked.sort_by_key(|(_, it)| Reverse((it.results.get("unsafe").copied(), it.changes())));
    if ranked.len() > MOST_SENDERS + 1 {
        let mut others = Tally::default();
        ranked.drain(MOST_SENDERS..).for_each(|it| others.merge(it.1));
        ranked.push((None, others));
    }
    let network = network()?;
    let mut lines = Vec::from_iter(ranked.into_iter().map(|it| line(&it.1.of(it.0, &network))));
    if owed > 0 {
        lines.push(format!(r#"{{"incomplete":true,"owed":{owed}}}"#));
    }
    if !is_retained(ledger, search)? {
        let first = ledger.oldest().next();
        lines.push(format!(r#"{{"incomplete":true,"retained_from":{first}}}"#));
    }
    Ok(lines)
}

impl Tally {
    fn changes(&self) -> u64 {
        self.results.values().sum()
    }

    fn add(&mut self, query: &Query, position: Position, record: &Record) {
        let (step, result) = (&record.step, result_of(record, query.also.get(&position)));
        record.unix_us.into_iter().for_each(|it| self.span((it, it)));
        for change in step.changes.iter().filter(|it| query.picks(it)) {
            *self.results.entry(result).or_default() += 1;
            self.add_change(query, change);
        }
        if step.changes.is_empty() && !query.turned_down {
            *self.results.entry(result).or_default() += 1;
        }
        let edits = [("edits", step.edits.len()), ("intents", step.intents.iter().len())];
        for (sort, count) in edits.into_iter().filter(|it| it.1 > 0) {
            *self.ops.entry(sort).or_default() += count as u64;
        }
    }

    fn add_change(&mut self, query: &Query, change: &Change) {
        *self.switches.entry(change.switch).or_default() += 1;
        Moment::meta_of(change.meta.as_ref())
            .into_iter()
            .for_each(|it| count(&mut self.meta, it, 1));
        for op in change.ops.iter().filter(|it| query.picks_op(it)) {
            *self.ops.entry(sort_of(op)).or_default() += 1;
            op.route().into_iter().for_each(|(_, dst)| count(&mut self.prefixes, dst, 1));
        }
    }

    fn span(&mut self, (first, last): (u64, u64)) {
        let known = self.span_us.get_or_insert((first, last));
        *known = (known.0.min(first), known.1.max(last));
    }

    fn merge(&mut self, other: Self) {
        self.senders += 1;
        other.span_us.into_iter().for_each(|it| self.span(it));
        other.results.into_iter().for_each(|(it, by)| *self.results.entry(it).or_default() += by);
        other.ops.into_iter().for_each(|(it, by)| *self.ops.entry(it).or_default() += by);
        other.switches.into_iter().for_each(|(it, by)| *self.switches.entry(it).or_default() += by);
        other.prefixes.into_iter().for_each(|(it, by)| count(&mut self.prefixes, it, by));
        other.meta.into_iter().for_each(|(it, by)| count(&mut self.meta, it, by));
    }

    fn of(self, sender: Option<Name>, network: &Network) -> Activity {
        let named =
            |all: &BTreeMap<&str, u64>| all.iter().map(|(&it, &n)| (it.into(), n)).collect();
        Activity {
            sender,
            senders: self.senders.max(1),
            first: self.span_us.map(|it| At::Time(it.0)),
            last: self.span_us.map(|it| At::Time(it.1)),
            changes: self.changes(),
            results: named(&self.results),
            ops: named(&self.ops),
            switch_count: self.switches.len() as u64,
            switches: commonest(self.switches.iter().map(|(&it, n)| (network.switch_name(it), n))),
            prefixes: commonest(self.prefixes.iter()),
            meta: commonest(self.meta.iter()),
        }
    }
}

fn count<K: Hash + Eq>(counts: &mut HashMap<K, u64>, key: K, by: u64) {
    if counts.len() >= MOST_COUNTED {
        let mut all = Vec::from_iter(counts.values().copied());
        let median = *all.select_nth_unstable(MOST_COUNTED / 2).1;
        counts.retain(|_, it| *it > median);
    }
    *counts.entry(key).or_default() += by;
}

fn commonest<'a>(counts: impl Iterator<Item = (impl ToString, &'a u64)>) -> Vec<(String, u64)> {
    let mut all = Vec::from_iter(counts.map(|(key, &count)| (Reverse(count), key.to_string())));
    all.sort_unstable();
    all.into_iter().take(MOST_NAMED).map(|(count, key)| (key, count.0)).collect()
}

/// The gravest of its verdict and its notices.
fn result_of(record: &Record, notices: Option<&Vec<Outcome>>) -> &'static str {
    let is_noticed = |result| notices.is_some_and(|it| it.contains(&result));
    let is_unchecked = record.stamp.is_some_and(|it| it.unchecked) || is_noticed(Outcome::Unknown);
    match record.verdict.as_ref().map(|it| (it.result, it.expected)) {
        _ if is_noticed(Outcome::Unsafe) => "unsafe",
        Some((Outcome::Unsafe, false)) => "unsafe",
        _ if is_unchecked => "unknown",
        Some((Outcome::Unsafe, true)) => "expected",
        Some((Outcome::Safe, _)) => "safe",
        _ => "unknown",
    }
}

fn sort_of(op: &Op) -> &'static str {
    match op {
        Op::SetRoute { .. } => "routes_set",
        Op::DeleteRoute { .. } => "routes_deleted",
        Op::SetFilter(_) | Op::DeleteFilter { .. } => "filters",
        Op::SetGroup { .. } | Op::DeleteGroup { .. } => "groups",
        Op::SetPort { up: true, .. } => "ports_up",
        Op::SetPort { up: false, .. } => "ports_down",
        Op::Clear => "clears",
        Op::SetUnmodelled(_) | Op::DeleteUnmodelled { .. } => "unmodelled",
        _ => "declarations",
    }
}
