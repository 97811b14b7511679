//! Asks the ledger and the plain model the same questions. An answer may be an error, never wrong.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_ledger::{Error, Ledger, Placement};
use hopcheck_model::{Key, Op, Position, Scope, Seq, SwitchId, Tables};
use rand::Rng;

use crate::generate::Generator;
use crate::plain::Plain;

/// Retention may move on meanwhile, so `NotRetained` passes if it is true.
pub fn all(ledger: &Ledger, plain: &Plain, random: &mut Generator) -> Result<(), Error> {
    let (head, cut) = ledger.head_and_cut();
    assert_eq!(head, plain.head);
    assert_eq!(sparse(cut), plain.cut(head.position));
    let progress = *ledger.progress().borrow();
    assert_eq!(
        (progress.position, progress.stored, progress.notices),
        (head.position, head.stored, head.notices)
    );
    let oldest = ledger.oldest();
    let owed = plain.exceptions.iter().filter(|it| it.1.is_owed()).map(|it| *it.0);
    assert_eq!((ledger.owed(), progress.settled), (owed.collect(), head.settled()));
    assert!(oldest <= head.settled(), "a verdict that isn't stored has lost its checkpoint");
    assert!(matches!(ledger.cut(head.position.next()), Err(Error::NotReached { .. })));
    repeats(ledger, plain)?;
    let between = [(); 2].map(|()| Position(random.rng.random_range(oldest.0..=head.position.0)));
    for position in [oldest, head.position].into_iter().chain(between) {
        let scope = random.scope();
        let outcome = history(ledger, plain, position, random)
            .and_then(|()| tables(ledger, plain, position, &Scope::everything(), random.switch()))
            .and_then(|()| tables(ledger, plain, position, &scope, random.switch()));
        match outcome {
            Err(Error::NotRetained { .. }) if position < ledger.oldest() => {}
            Err(Error::Loading) if head.is_loading() => {}
            other => other?,
        }
    }
    Ok(())
}

fn sparse(cut: Vec<Seq>) -> BTreeMap<SwitchId, Seq> {
    (0..).map(SwitchId).zip(cut).filter(|(_, seq)| seq.0 > 0).collect()
}

fn repeats(ledger: &Ledger, plain: &Plain) -> Result<(), Error> {
    let mut latest = BTreeMap::new();
    for placed in &plain.steps {
        for change in &placed.step.changes {
            let before = latest.insert(change.switch, change.seq).unwrap_or_default();
            for seq in (before.0 + 1..=change.seq.0).map(Seq) {
                let (position, digest) = (placed.position, change.ops_digest());
                match ledger.find(change.switch, seq)? {
                    Placement::NotRetained => assert!(position <= ledger.oldest()),
                    found if seq < change.seq => assert_eq!(found, Placement::Skipped),
                    found => assert_eq!(found, Placement::Placed { position, digest }),
                }
            }
        }
    }
    for (switch, seq) in latest.into_iter().chain([(SwitchId(999), Seq(0))]) {
        assert_eq!(ledger.find(switch, seq.next())?, Placement::NotPlaced);
    }
    Ok(())
}

fn history(
    ledger: &Ledger,
    plain: &Plain,
    after: Position,
    random: &mut Generator,
) -> Result<(), Error> {
    assert_eq!(sparse(ledger.cut(after)?), plain.cut(after));
    let (switch, cut) = (random.switch(), plain.cut(after));
    assert_eq!(ledger.seq_at(switch, after)?, cut.get(&switch).copied().unwrap_or_default());
    let steps: Vec<_> = plain.steps.iter().filter(|it| it.position > after).cloned().collect();
    assert_eq!(ledger.steps(after).collect::<Result<Vec<_>, _>>()?, steps);
    for placed in &steps {
        assert_eq!(ledger.verdict(placed.position)?, plain.verdict(placed.position));
    }
    let some = Vec::from_iter(steps.iter().filter(|_| random.rng.random_bool(0.3)).cloned());
    let found = ledger.steps_at(&Vec::from_iter(some.iter().map(|it| it.position)))?;
    assert!(found == some || after < ledger.oldest());
    for notice in plain.notices.iter().filter(|it| it.position > after).map(|it| &it.notice) {
        let settled = notice.settled.iter().map(|it| (*it, plain.exceptions[it].clone()));
        assert!(ledger.settled_by(notice)? == settled.collect() || after < ledger.oldest());
    }
    let stored = steps.into_iter().filter(|it| it.position <= plain.head.stored);
    let verdicts: Vec<_> =
        stored.map(|it| (it.clone(), plain.verdict(it.position).unwrap())).collect();
    assert_eq!(ledger.verdicts(after).collect::<Result<Vec<_>, _>>()?, verdicts);

    let (seen, limit) = (random.rng.random_range(0..=plain.head.notices), 7);
    let notices = plain.notices.iter().filter(|it| it.position > after && it.number > seen);
    let found = ledger.notices(after.next(), seen, limit)?;
    if after >= ledger.oldest() {
        assert_eq!(found, notices.take(limit).cloned().collect::<Vec<_>>());
    }
    Ok(())
}

fn tables(
    ledger: &Ledger,
    plain: &Plain,
    position: Position,
    scope: &Scope,
    switch: SwitchId,
) -> Result<(), Error> {
    let stream = ledger.tables(scope, position)?;
    assert_eq!(stream.setup, plain.setup(position));
    let mut expected = plain.tables(position);
    assert_eq!(
        ledger.switch_tables(switch, position)?,
        expected.get(&switch).cloned().unwrap_or_default()
    );
    expected.retain(|_, tables| {
        tables.routes.retain(|&(vrf, dst), _| scope.touches(vrf, dst));
        *tables != Tables::default()
    });
    let (mut found, mut ops) = (BTreeMap::<_, Tables>::new(), Vec::new());
    for rules in stream {
        ops.extend(rules?.iter());
    }
    ops.iter().for_each(|(switch, op)| found.entry(*switch).or_default().apply(op));
    assert_eq!(found, expected, "at {position}");
    assert_eq!(ops.len(), expected.values().map(|it| it.to_ops().len()).sum::<usize>());
    assert!(ops.iter().map(|(_, op)| op.route()).is_sorted());

    let filtered = scope.for_filters(plain.setup(position).network.vrf_slots());
    let is_kept = |(_, op): &&(SwitchId, Op)| match op {
        Op::SetFilter(it) if !it.matching.is_empty() => {
            filtered.can_match(&it.matching) || it.concerns_every_shard()
        }
        _ => true,
    };
    let blocks = ledger.shard_tables(scope, position)?.collect::<Result<Vec<_>, _>>()?;
    assert!(blocks.iter().flat_map(|it| it.iter()).eq(ops.iter().filter(is_kept).cloned()));

    let routes: Vec<_> = ops.iter().filter_map(|(_, op)| op.route()).collect();
    let histogram = ledger.histogram(scope, position, 8)?;
    assert!(histogram.len() <= 8);
    assert_eq!(histogram.iter().map(|it| it.rules).sum::<u64>(), routes.len() as u64);
    let ends = histogram.iter().skip(1).map(|it| it.first).chain([Key::MAX]);
    for (bucket, end) in histogram.iter().zip(ends) {
        let inside =
            routes.iter().filter(|it| (bucket.first..end).contains(&Key::first_of(it.0, it.1)));
        assert_eq!(bucket.rules, inside.clone().count() as u64);
        assert_eq!(bucket.prefixes, inside.collect::<BTreeSet<_>>().len() as u64);
    }
    Ok(())
}
