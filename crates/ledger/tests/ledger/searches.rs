//! Random searches of random logs, against a filter over a list of everything.

use std::ops::ControlFlow;
use std::time::Duration;

use hopcheck_ledger::{Entry, Error, Ledger, Query, Record, Senders, Settings, TurnedDown};
use hopcheck_model::{Name, Notice, Outcome, Position, Step, Verdict};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::generate::Generator;
use crate::node::{Node, tiny};

type Found = Vec<(Position, Record)>;

fn sender(random: &mut Generator) -> Option<Name> {
    [None, Some("ann"), Some("ann"), Some("bo")].choose(&mut random.rng).unwrap().map(Name::new)
}

/// Applies a log whose batches have senders, and clocks that sometimes step back. Returns the
/// recorded steps and the turned-down ones.
fn fill(node: &mut Node, random: &mut Generator) -> [Found; 2] {
    let [mut recorded, mut turned_down] = [Found::new(), Found::new()];
    for entry in random.history(300) {
        let Entry::Batch(mut batch) = entry else {
            node.apply(&entry);
            continue;
        };
        batch.unix_us -= random.rng.random_range(0..3_000_000);
        let (mut senders, mut refused, unix_us) = (Senders::default(), Vec::new(), batch.unix_us);
        for placed in &batch.steps {
            let (step, sender, stamp) = (Step::clone(&placed.step), sender(random), placed.stamp);
            senders.push(sender.as_ref());
            let record = Record { step, stamp, unix_us: Some(unix_us), sender, verdict: None };
            if random.rng.random_ratio(1, 4) {
                let result = *[Outcome::Unsafe, Outcome::Unknown].choose(&mut random.rng).unwrap();
                let verdict = Verdict { result, ..Verdict::default() };
                let own = Record { stamp: None, verdict: Some(verdict.clone()), ..record.clone() };
                turned_down.push((Position(turned_down.len() as u64 + 1), own));
                let (sender, step) = (record.sender.clone(), placed.step.clone());
                refused.push(TurnedDown { unix_us, sender, step, verdict });
            }
            recorded.push((placed.position, record));
        }
        node.apply(&Entry::SentBatch(senders, batch));
        node.apply(&Entry::TurnedDown(refused));
        match random.rng.random_range(0..60) {
            0 => node.take_snapshot(),
            1 => node.restart().unwrap(),
            _ => {}
        }
    }
    for (position, record) in &mut recorded {
        record.verdict = node.plain.verdict(*position).map(|it| Verdict::of_step(*position, it));
    }
    [recorded, turned_down]
}

fn query(random: &mut Generator) -> Query {
    let (switch, sender, prefix) = (random.switch(), sender(random), random.dst().1);
    let (rng, last) = (&mut random.rng, random.position.0);
    let (first, since) = (rng.random_range(0..last), rng.random_range(1 << 50..random.unix_us));
    let results = [Outcome::Unknown, Outcome::Safe, Outcome::Unsafe];
    let turned_down = rng.random_ratio(1, 4);
    Query {
        turned_down,
        positions: match rng.random_ratio(1, 4) {
            true => Position(first)..=Position(rng.random_range(first..=last)),
            false => Query::default().positions,
        },
        unix_us: rng.random_ratio(1, 3).then(|| since..=since + rng.random_range(0..50_000_000)),
        switch: rng.random::<bool>().then_some(switch),
        prefix: rng.random::<bool>().then_some(prefix),
        exact: rng.random(),
        sender: sender.filter(|_| rng.random()),
        results: results.into_iter().filter(|_| rng.random_ratio(1, 4)).collect(),
        also: (0..=last)
            .map(Position)
            .filter(|_| !turned_down && rng.random_ratio(1, 30))
            .map(|it| (it, vec![[Outcome::Unsafe, Outcome::Unknown][it.0 as usize % 2]]))
            .collect(),
    }
}

fn matches(query: &Query, (position, record): &(Position, Record)) -> bool {
    let has_prefix = |change: &hopcheck_model::Change, wanted: hopcheck_model::Prefix| {
        let mut routes = change.ops.iter().filter_map(|op| op.route());
        routes.any(|(_, it)| if query.exact { it == wanted } else { it.overlaps(wanted) })
    };
    let has_change = record.step.changes.iter().any(|change| {
        query.switch.is_none_or(|it| it == change.switch)
            && query.prefix.is_none_or(|it| has_prefix(change, it))
    });
    let noticed = query.also.get(position).map(|it| it[0]);
    let is_unchecked = record.stamp.is_some_and(|it| it.unchecked);
    let own = record.verdict.as_ref().map(|it| it.result);
    let has_result = query.results.iter().any(|&wanted| match wanted {
        Outcome::Safe => own == Some(wanted) && noticed.is_none() && !is_unchecked,
        _ => [own, noticed].contains(&Some(wanted)) || wanted == Outcome::Unknown && is_unchecked,
    });
    (has_change || (query.switch, query.prefix) == (None, None))
        && (has_result || query.results.is_empty())
        && query.positions.contains(position)
        && query.unix_us.as_ref().is_none_or(|it| it.contains(&record.unix_us.unwrap()))
        && query.sender.as_ref().is_none_or(|it| Some(it) == record.sender.as_ref())
}

/// Seven at a time.
fn search(ledger: &Ledger, mut query: Query) -> Found {
    let mut found = Found::new();
    while let Some(reached) = (ledger.search(&query, |position, record| {
        found.push((position, record));
        if found.len().is_multiple_of(7) {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    }))
    .unwrap()
    {
        query.positions = *query.positions.start()..=Position(reached.0 - 1);
    }
    found
}

#[test]
fn a_search_finds_what_a_filter_does() {
    let mut hits = 0;
    for seed in 0..12 {
        println!("seed {seed}");
        let mut random = Generator::new(seed);
        let segment_bytes = [3000, 20_000, 1 << 30][seed as usize % 3];
        let block_bytes = [24, 300][seed as usize % 2];
        let mut node = Node::new(Settings { segment_bytes, block_bytes, ..tiny() });
        let all = fill(&mut node, &mut random);
        for _ in 0..100 {
            let query = query(&mut random);
            let expected = all[usize::from(query.turned_down)].iter().rev();
            let expected: Found = expected.filter(|it| matches(&query, it)).cloned().collect();
            hits += usize::from(!expected.is_empty());
            assert_eq!(search(&node.ledger(), query.clone()), expected, "{query:?}");

            let time = random.rng.random_range((1 << 50) - 9_000_000..random.unix_us);
            let latest = all[0].iter().rfind(|(_, it)| it.unix_us <= Some(time));
            assert_eq!(
                node.ledger().position_at(time).unwrap(),
                latest.map_or(Position(0), |it| it.0)
            );
        }
    }
    assert!(hits > 500, "only {hits} searches found anything");
}

#[test]
fn late_findings_are_found_by_their_steps_in_files_and_in_memory() {
    let mut random = Generator::new(1);
    let mut node = Node::new(Settings { segment_bytes: 3000, ..tiny() });
    let [recorded, _] = fill(&mut node, &mut random);
    let (network, mut due) = (node.ledger().head().setup.unwrap().network, Vec::new());
    for (position, record) in recorded.iter().step_by(3) {
        let mut notice =
            Notice { late: random.rng.random(), position: *position, ..Notice::default() };
        match record.step.changes.last() {
            Some(it) => {
                (notice.switch, notice.seq) = (network.switch_name(it.switch).clone(), it.seq)
            }
            None => notice.edit = Some(*position),
        }
        node.apply(&Entry::Notices(vec![notice.clone()]));
        node.apply(&random.entry());
        due.push((*position, notice));
    }
    for _ in 0..2 {
        let (ledger, mut found) = (node.ledger(), Vec::new());
        for (step, all) in ledger.notices_about(&(due[1].0..=due[due.len() - 2].0)).unwrap() {
            found.extend(all.iter().map(|&it| (step, ledger.read_notice(it).unwrap().unwrap())));
        }
        assert_eq!(found, due[1..due.len() - 1]);
        drop(ledger);
        node.take_snapshot();
        node.restart().unwrap();
    }
}

#[test]
fn a_time_before_the_retained_steps_is_not_taken_for_the_base() {
    let none = Duration::ZERO;
    let mut node = Node::new(Settings { changes: 0, time: none, rewind: none, ..tiny() });
    let mut random = Generator::new(3);
    node.apply(&random.start());
    while node.ledger().oldest() == Position(0) {
        node.apply(&random.entry());
        node.wait_for_files();
    }
    assert!(matches!(node.ledger().position_at(1), Err(Error::TimeNotRetained { .. })));
}
