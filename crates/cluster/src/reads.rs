//! What the cores need from a ledger. These calls block on files, so a shell makes them on a
//! thread of their own and hands the results in.

use std::collections::BTreeMap;

use bytes::Bytes;
use hopcheck_engine::{Engine, Settings};
use hopcheck_ledger::{Error, Ledger, Placed, Query};
use hopcheck_model::{
    Judgement, Key, KeyRange, Notice, Op, Position, Scope, Seq, SwitchId, Targets,
};
use hopcheck_order::review::{Memory, Recall};

pub use crate::inverses::next_inverse;
use crate::leader::{
    Bucket, FilterTable, Inheritance, Weights, check_time_state, load_of, memory_in, weight,
};
pub use crate::lookups::for_gate;
use crate::message::{Assignment, Feed, FeedMode, Need, Supply};
pub use crate::parts::{STACK_BYTES, side_by_side};
pub use crate::repeats::Repeats;
use crate::replica::is_judged_in_place;
pub use crate::touched::touched;
pub use crate::undone_edits::undoing;

const BUCKETS: usize = 4096;
/// The owed steps that a leader inherits are dated in so many runs, each by its first.
const DATED_RUNS: usize = 32;
/// How many steps are looked through for one feed.
const FEED_STEPS: usize = 4096;

/// For [`Leader::new`](crate::Leader::new). Nothing may be proposed in the term before this.
pub fn inheritance(ledger: &Ledger) -> Result<Inheritance, Error> {
    let (head, seqs) = ledger.head_and_cut();
    check_time_state(&head)?;
    let (owed, mut owed_logged_us) = (ledger.owed(), Vec::new());
    for run in owed.chunks(owed.len().div_ceil(DATED_RUNS).max(1)) {
        owed_logged_us.extend(ledger.logged_us(run[0])?.map(|us| (run[run.len() - 1], us)));
    }
    Ok(Inheritance {
        owed: ledger.steps_at(&owed)?,
        owed_logged_us,
        network: head.setup.clone().ok_or(Error::NoNetwork)?.network,
        stored_seqs: ledger.cut(head.stored)?,
        unstored: (ledger.steps(head.stored))
            .take_while(|placed| placed.as_ref().map_or(true, |it| it.position <= head.position))
            .collect::<Result<_, _>>()?,
        stored_ahead: ledger.exceptions(head.stored.next()..=head.position)?,
        seqs,
        turned_down: ledger.turned_down(),
        shelf_filters: ledger.shelf_filters().clone(),
        time: None,
        head,
    })
}

/// An engine of a scope at a position, with the rules that `keep` accepts and the intents. It mirrors
/// `targets`, which must hold those of every rewrite that it will be given.
pub fn engine_at(
    ledger: &Ledger,
    position: Position,
    scope: &Scope,
    targets: &Targets,
    keep: impl FnMut(&Op) -> bool,
) -> Result<Engine, Error> {
    load(ledger, position, (scope, targets), keep, Settings::default())
}

/// Likewise, for questions about single headers. Those have no use for a proof.
pub fn unproved_engine_at(
    ledger: &Ledger,
    position: Position,
    scope: &Scope,
    targets: &Targets,
    keep: impl FnMut(&Op) -> bool,
) -> Result<Engine, Error> {
    load(ledger, position, (scope, targets), keep, Settings { proof: None, ..Settings::default() })
}

fn load(
    ledger: &Ledger,
    position: Position,
    (scope, targets): (&Scope, &Targets),
    mut keep: impl FnMut(&Op) -> bool,
    settings: Settings,
) -> Result<Engine, Error> {
    let mirrored = targets.scope(ledger.head().setup.ok_or(Error::NoNetwork)?.network.vrf_slots());
    let held = scope.ranges().iter().chain(mirrored.ranges()).copied().collect();
    let tables = ledger.tables(&held, position)?;
    let intents = Some(tables.setup.intents.clone());
    let mut engine = Engine::with_settings(tables.setup.network.clone(), scope.clone(), settings);
    engine.mirror(targets);
    for rules in tables {
        rules?.for_each(|switch, op| {
            if keep(op) {
                engine.load(switch, std::slice::from_ref(op));
            }
        });
    }
    engine.finish_load();
    engine.apply(&hopcheck_model::Step { intents, ..Default::default() });
    Ok(engine)
}

/// For [`Output::Weigh`](crate::Output::Weigh).
pub fn weights(ledger: &Ledger) -> Result<Weights, Error> {
    let head = ledger.head();
    let histogram = ledger.histogram(&Scope::everything(), head.position, BUCKETS)?;
    let weigh = |it: &hopcheck_ledger::Bucket| Bucket {
        first: it.first,
        weight: weight(it.rules, it.prefixes),
    };
    Ok(Weights { buckets: histogram.iter().map(weigh).collect(), targets: head.targets })
}

/// For [`Output::ReadFilters`](crate::Output::ReadFilters).
pub fn filters(ledger: &Ledger, position: Position) -> Result<FilterTable, Error> {
    let mut table = FilterTable::default();
    for rules in ledger.tables(&Scope::default(), position)? {
        rules?.for_each(|switch, op| _ = table.write(switch, op));
    }
    Ok(table)
}

/// For [`Output::Recall`](crate::Output::Recall).
pub fn recall(ledger: &Ledger, memory: &Memory, through: Position) -> Result<Recall, Error> {
    let network = ledger.head().setup.ok_or(Error::NoNetwork)?.network;
    let after = before_floor(ledger, memory).map_or(through, |it| it.min(through));
    let notices = ledger.notices(after.next(), 0, usize::MAX)?.into_iter().map(|it| it.notice);
    let mut recall =
        Recall::new(memory.resume_from, ledger.cut(after)?, notices.collect(), &network);
    // The last step that no rewind can take back.
    let mut lost = after;
    if after < through {
        let exceptions = ledger.exceptions(after.next()..=through)?;
        for placed in ledger.steps(after).take((through.0 - after.0) as usize) {
            let Placed { position, step, stamp } = placed?;
            recall.push(position, &step, stamp, exceptions.get(&position));
            lost = if stamp.is_none() { position } else { lost };
        }
    }
    // If it isn't retained, the next one stands in for it.
    let last = if lost > Position(0) && lost <= ledger.oldest() { lost.next() } else { lost };
    ledger.search(&Query { positions: lost..=last, ..Query::default() }, |_, record| {
        recall.begin_after(record.stamp, record.unix_us.unwrap_or(0));
        std::ops::ControlFlow::Break(())
    })?;
    Ok(recall)
}

/// The position just before the first step that a rewind may reach.
fn before_floor(ledger: &Ledger, memory: &Memory) -> Option<Position> {
    memory.floor.map(|floor| Position(floor.0.saturating_sub(1)).max(ledger.oldest()))
}

/// Meets a replica's need, for as long as `send` returns true.
pub fn supply(
    ledger: &Ledger,
    need: Need,
    mut send: impl FnMut(Supply) -> bool,
) -> Result<(), Error> {
    let (Need::Tables(Assignment { range, base, .. })
    | Need::TablesAt(Assignment { range, base, .. }, _)
    | Need::Within(Assignment { range, base, .. }, ..)
    | Need::Steps(Assignment { range, base, .. }, ..)
    | Need::Routes(Assignment { range, base, .. }, ..)
    | Need::Mirror(Assignment { range, base, .. }, ..)) = need;
    let has_base = || {
        let head = ledger.head();
        if load_of(head.base) == base && !head.is_loading() {
            Ok(head)
        } else {
            Err(Error::Loading)
        }
    };
    let (scope, head) = (Scope::from(range), has_base()?);
    let vrf_slots = head.setup.as_ref().ok_or(Error::NoNetwork)?.network.vrf_slots();
    match need {
        Need::Tables(_) | Need::TablesAt(..) | Need::Within(..) => {
            // A replica must have seen every step that a late report could make it take back.
            let start = before_floor(ledger, &memory_in(&head))
                .map_or(head.stored, |it| it.min(head.stored));
            let (tables, start) = match need {
                Need::TablesAt(_, at) => (ledger.shard_tables(&scope, at), at),
                Need::Within(_, at, within) => (ledger.tables(&within, at), at),
                _ => (ledger.shard_tables(&scope, start), start),
            };
            let mut tables = match tables {
                Err(Error::NotRetained { .. }) => return Ok(_ = send(Supply::Gone)),
                tables => tables?,
            };
            // A load may have begun and ended since the first look.
            has_base()?;
            let mut wanted = send(Supply::Start(start, tables.setup.clone()));
            while wanted && let Some(rules) = tables.next() {
                wanted = send(Supply::Rules(rules?));
            }
        }
        Need::Mirror(_, position, targets) => {
            let tables = match ledger.tables(&targets.scope(vrf_slots), position) {
                Err(Error::NotRetained { .. }) => return Ok(_ = send(Supply::Gone)),
                tables => tables?,
            };
            has_base()?;
            // The shard has all else that isn't a route. The last may lack the filters of its newer VRFs.
            let scope = if scope.holds(Key::MAX) { Scope::default() } else { scope };
            let is_lacked = |op: &Op| {
                matches!(op, Op::SetFilter(it) if !scope.can_match(&it.matching))
                    && targets.has_rule(op)
            };
            for rules in tables {
                let mut rules = rules?;
                rules.others.retain(|it| is_lacked(&it.2));
                if !rules.is_empty() && !send(Supply::Rules(rules)) {
                    break;
                }
            }
        }
        Need::Routes(_, position, mut switches) => {
            let tables = match ledger.tables(&Scope::everything(), position) {
                Err(Error::NotRetained { .. }) => return Ok(_ = send(Supply::Gone)),
                tables => tables?,
            };
            has_base()?;
            switches.sort_unstable();
            for all in tables {
                let own = all?.routes_of(|it| switches.binary_search(&it).is_ok());
                if !own.is_empty() && !send(Supply::Rules(own)) {
                    break;
                }
            }
        }
        Need::Steps(_, mut after, targets) => loop {
            let latest = ledger.progress().borrow().position;
            let feed = match feed(ledger, &scope, &targets, after) {
                Err(Error::NotRetained { .. }) => return Ok(_ = send(Supply::Gone)),
                feed => feed?,
            };
            let is_last = feed.through == after
                || feed.through >= latest && feed.through.0 - after.0 < FEED_STEPS as u64;
            after = feed.through;
            if !send(Supply::Feed(feed)) || is_last {
                break;
            }
        },
    }
    send(Supply::Done);
    Ok(())
}

fn feed(ledger: &Ledger, scope: &Scope, targets: &Targets, after: Position) -> Result<Feed, Error> {
    // An earlier release didn't mark the steps of followed switches.
    let lasting = ledger.head().targets;
    let is_wanted = |switch, vrf, dst| {
        scope.touches(vrf, dst)
            || targets.is_written_at(switch, vrf, dst)
            || lasting.follows(switch)
    };
    let (sifted, through) =
        ledger.sift_steps(after, Position(after.0 + FEED_STEPS as u64), is_wanted)?;
    let mut steps = Vec::new();
    for placed in sifted {
        let mut routes = placed.step.ops().filter_map(|(switch, op)| Some((switch, op.route()?)));
        if placed.step.footprint().touches(scope)
            || routes.any(|(switch, (vrf, dst))| is_wanted(switch, vrf, dst))
        {
            postcard::to_io(&placed, &mut steps).expect("a step is plain data");
        }
    }
    let stored = ledger.progress().borrow().stored;
    Ok(Feed {
        after,
        through,
        stored,
        settled: Position(0),
        floor: Position(0),
        mode: FeedMode::StandBy,
        steps: steps.into(),
    })
}

/// For [`Output::ReadMissed`](crate::Output::ReadMissed): a late finding. A timed report's cut may
/// never have existed, so that is only called unchecked, as is a step with no firm witness.
/// `None` if the step is no longer retained.
pub fn missed(
    ledger: &Ledger,
    position: Position,
    mut found: Judgement,
) -> Result<Option<Notice>, Error> {
    let sifted = ledger.sift_steps(Position(position.0 - 1), position, |_, _, _| true);
    let (mut steps, cut) = match sifted.and_then(|(steps, _)| Ok((steps, ledger.cut(position)?))) {
        Err(Error::NotRetained { .. }) => return Ok(None),
        read => read?,
    };
    let Some((placed, setup)) = steps.pop().zip(ledger.head().setup) else { return Ok(None) };
    let name = |switch| setup.network.switch_name(switch).clone();
    let about = match placed.step.changes.first() {
        Some(change) => {
            Notice { switch: name(change.switch), seq: change.seq, ..Notice::default() }
        }
        None => Notice { edit: Some(position), ..Notice::default() },
    };
    if !is_judged_in_place(placed.stamp) || found.violations.is_empty() {
        return Ok(Some(Notice { unchecked: true, ..about }));
    }
    let cut = (0..).map(SwitchId).zip(cut).filter(|&(_, seq)| seq > Seq(0));
    let seqs = BTreeMap::from_iter(cut.map(|(switch, seq)| (name(switch), seq)));
    found.fill_seqs(|switch| seqs.get(switch).copied().unwrap_or_default());
    let (expected, violations) = (!found.unexpected, found.violations);
    Ok(Some(Notice { late: true, seqs, violations, expected, ..about }))
}

/// For [`Output::ReadSeqs`](crate::Output::ReadSeqs).
pub fn with_seqs(
    ledger: &Ledger,
    mut verdicts: Vec<(Position, Judgement)>,
) -> Result<Vec<(Position, Judgement)>, Error> {
    let (network, mut read) = (ledger.head().setup.ok_or(Error::NoNetwork)?.network, Ok(()));
    for (position, judgement) in &mut verdicts {
        judgement.fill_seqs(|name| {
            let seq = network.past_switch_id(name).map(|it| ledger.seq_at(it, *position));
            seq.and_then(|it| it.map_err(|error| read = Err(error)).ok()).unwrap_or_default()
        });
    }
    read.map(|()| verdicts)
}

/// For [`Output::ReadFeeds`](crate::Output::ReadFeeds). Steps that are no longer retained are no
/// longer owed either, so then there is nothing to give.
pub fn feeds(
    ledger: &Ledger,
    range: KeyRange,
    bounds: &[Position],
) -> Result<Vec<(Position, Bytes)>, Error> {
    let (scope, through) = (Scope::from(range), bounds[bounds.len() - 1]);
    let (mut own, mut after) = (Vec::new(), bounds[0]);
    while after < through {
        match ledger.sift_steps(after, through, |_, vrf, dst| scope.touches(vrf, dst)) {
            Ok((sifted, reached)) if reached > after => {
                own.extend(sifted.into_iter().filter(|it| it.step.footprint().touches(&scope)));
                after = reached;
            }
            Ok(_) | Err(Error::NotRetained { .. }) => return Ok(Vec::new()),
            Err(error) => return Err(error),
        }
    }
    let mut own = own.iter().peekable();
    let feed = |&end: &Position| {
        let mut steps = Vec::new();
        while let Some(placed) = own.next_if(|placed| placed.position <= end) {
            postcard::to_io(placed, &mut steps).expect("a step is plain data");
        }
        (end, steps.into())
    };
    Ok(bounds[1..].iter().map(feed).collect())
}
