//! Answers a search of the history with one page of lines, the latest first.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Not};
use std::time::Duration;

use hopcheck_cluster::message::{Ancestry, Search};
use hopcheck_ledger::{Error, Ledger, Query, Record, StepNotice};
use hopcheck_model::json::Json;
use hopcheck_model::{
    At, Change, Kind, Name, Network, Notice, Outcome, Position, Verdict, Violation,
};
use serde::Serialize;
use serde_json::value::RawValue;

use super::inquiries::{line, work};
use super::requests::{Serving, Stop};

/// A page ends with the line that takes it past this. That line has up to `LIST_BYTES` of
/// operations, as much of edits and of each sort of witness, and 1 MiB of `meta`, so a page is under 4 MiB.
const PAGE_BYTES: usize = 1 << 20;
const LIST_BYTES: usize = 400 << 10;
/// Verdicts are stored a moment after they are answered. A search waits this long for them.
const STORING: Duration = Duration::from_secs(2);
/// A client's "now" may be this far ahead of the leader's.
const CLOCKS_DIFFER_US: u64 = 10_000_000;

#[derive(Serialize)]
struct Line<'a> {
    time: Option<At>,
    sender: Option<&'a Name>,
    #[serde(flatten)]
    verdict: Verdict,
    standing: Standing,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    late_findings: Vec<Late>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    notices: Vec<OtherNotice>,
    #[serde(skip_serializing_if = "Option::is_none")]
    turned_down: Option<Position>,
    ops: Vec<Box<RawValue>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    edits: Vec<Box<RawValue>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    sets_intents: Option<bool>,
    /// How many operations, edits and witnesses there was no room for.
    #[serde(skip_serializing_if = "Option::is_none")]
    left_out: Option<usize>,
}

/// A line of `watch`, less the change and the cut.
#[derive(Serialize)]
struct Late {
    position: Position,
    violations: Vec<Violation>,
    #[serde(skip_serializing_if = "Not::not")]
    expected: bool,
    #[serde(skip_serializing_if = "Not::not")]
    audit: bool,
    #[serde(skip_serializing_if = "Not::not")]
    unsure_cycle: bool,
}

/// A withdrawal or an `unchecked` line of `watch`, less the change.
#[derive(Serialize)]
struct OtherNotice {
    position: Position,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    withdrawn: Vec<Kind>,
    #[serde(skip_serializing_if = "Not::not")]
    expired: bool,
    #[serde(skip_serializing_if = "Not::not")]
    unchecked: bool,
}

/// What is known of a change by now: the gravest of its verdict and its notices.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Standing {
    Safe,
    Expected,
    Unknown,
    Unsafe,
}

impl Standing {
    fn of_verdict(verdict: &Verdict) -> Self {
        let own = match verdict.result {
            Outcome::Safe => Self::Safe,
            Outcome::Unsafe => Self::of_finding(verdict.expected),
            _ => Self::Unknown,
        };
        own.max(if verdict.unchecked { Self::Unknown } else { Self::Safe })
    }

    fn of_finding(is_expected: bool) -> Self {
        if is_expected { Self::Expected } else { Self::Unsafe }
    }
}

/// `latest` is the last position to look at, unless the search names a time.
pub async fn serve(
    serving: &Serving<'_>,
    search: Search,
    mut latest: Position,
) -> Result<Vec<String>, Stop> {
    if search.cursor.is_none() {
        for bound in [search.from, search.until] {
            if let Some(At::Time(unix_us)) = bound {
                latest = latest.max(await_time(serving, unix_us).await?);
            }
        }
        await_verdicts(serving, &search, latest).await?;
    }
    let log = super::restores::ancestry(serving.node);
    work(serving, move |it| page(it, &log, &search, latest)).await
}

/// A search by result would lack the steps that take longer, so it starts again.
async fn await_verdicts(
    serving: &Serving<'_>,
    search: &Search,
    latest: Position,
) -> Result<(), Stop> {
    let through = if let Some(At::Position(it)) = search.until { it.min(latest) } else { latest };
    let mut progress = serving.node.ledger.progress();
    let stored = tokio::time::timeout(STORING, progress.wait_for(|it| it.stored >= through));
    let may_miss = stored.await.is_err() && !search.results.is_empty() && !search.turned_down;
    if may_miss { Err(Stop::Retry) } else { Ok(()) }
}

/// Which position a time names isn't known until it has come, and all that was placed by then is committed.
/// Returns a position that has all that.
pub async fn await_time(serving: &Serving<'_>, unix_us: u64) -> Result<Position, Stop> {
    let now_us = serving.node.presence.now_us();
    if unix_us > now_us + CLOCKS_DIFFER_US {
        let (time, now) = (At::Time(unix_us), At::Time(now_us));
        return Err(
            format!("{time} is yet to come: it is {now}, and a time with no zone is UTC").into()
        );
    }
    tokio::time::sleep(Duration::from_micros(unix_us.saturating_sub(now_us))).await;
    let leadership = serving.leadership;
    let placed =
        leadership.until(move |it| (it.now_us() > unix_us).then(|| it.last_placed())).await?;
    Ok(leadership.until(move |it| (it.committed() >= placed).then_some(placed)).await?)
}

fn page(
    ledger: &Ledger,
    log: &Ancestry,
    search: &Search,
    latest: Position,
) -> Result<Vec<String>, Stop> {
    if search.log.as_ref().is_some_and(|known| known.fork(log).is_some()) {
        let problem = "the log has been restored or replaced since the last page; search again";
        return Err(problem.to_owned().into());
    }
    let network = ledger.head().setup.ok_or(Error::NoNetwork)?.network;
    let mut query = query_of(search, &network, latest)?;
    let notices = match search.turned_down {
        true => BTreeMap::new(),
        false => ledger.notices_about(&query.positions)?,
    };
    let results = |own: &[StepNotice]| Vec::from_iter(own.iter().filter_map(|it| it.counts_as));
    query.also.extend(notices.iter().map(|(&step, own)| (step, results(own))));
    // One that is owed counts as unknown, and may yet turn out to be what is sought.
    let may_miss = !search.results.is_empty() && !search.results.contains(&Outcome::Unknown);
    let owed =
        if may_miss && !search.turned_down { ledger.count_owed(&query.positions) } else { 0 };
    let mut gaps = if owed > 0 { format!(r#","owed":{owed}"#) } else { String::new() };
    let mut failure = Ok(());
    let (mut lines, mut bytes, mut next, mut named) = (Vec::new(), 0, None, None);
    let reached = ledger.search(&query, |position, record| {
        // Read once the search has begun, the network names every switch that it can come to.
        let network = named
            .get_or_insert_with(|| ledger.head().setup.map_or(network.clone(), |it| it.network));
        let changes = record.step.changes.iter().filter(|it| query.picks(it)).map(Some);
        // A turned-down step with no changes is there only for its verdict.
        let is_edit = record.step.changes.is_empty() && !search.turned_down;
        let all = changes.chain(is_edit.then_some(None));
        let seen = search.cursor.filter(|it| it.0 == position).map_or(0, |it| it.1);
        for (index, change) in (0..).zip(all).skip(seen as usize) {
            if lines.len() >= search.limit as usize || bytes >= PAGE_BYTES {
                next = Some((position, index));
                return ControlFlow::Break(());
            }
            let mut found = describe(network, &query, position, &record, change);
            failure = add_notices(&mut found, ledger, notices.get(&position));
            if failure.is_err() {
                return ControlFlow::Break(());
            }
            lines.push(line(&found));
            bytes += lines.last().map_or(0, String::len);
        }
        ControlFlow::Continue(())
    })?;
    failure?;
    let next = next.or(reached.map(|it| (Position(it.0 - 1), 0)));
    if next.is_none() && !is_retained(ledger, search)? {
        gaps += &format!(r#","retained_from":{}"#, ledger.oldest().next());
    }
    lines.extend(match next {
        Some((position, seen)) => Some(format!(r#"{{"next":"{position}.{seen}.{log}"{gaps}}}"#)),
        None => (!gaps.is_empty()).then(|| format!(r#"{{"incomplete":true{gaps}}}"#)),
    });
    Ok(lines)
}

/// Whether the ledger has all that the search goes back over.
fn is_retained(ledger: &Ledger, search: &Search) -> Result<bool, Error> {
    // With no step recorded since, they can have gone although every position is retained.
    if search.turned_down && ledger.oldest() == Position(0) {
        return ledger.has_all_turned_down();
    }
    match search.from {
        Some(At::Time(unix_us)) => match ledger.position_at(unix_us) {
            Err(Error::TimeNotRetained { .. }) => Ok(false),
            found => found.map(|_| true),
        },
        Some(At::Position(from)) if !search.turned_down && from > ledger.oldest() => Ok(true),
        _ => Ok(ledger.oldest() == Position(0)),
    }
}

fn query_of(search: &Search, network: &Network, latest: Position) -> Result<Query, String> {
    let position = |at| if let Some(At::Position(it)) = at { Some(it) } else { None };
    let time = |at| if let Some(At::Time(it)) = at { Some(it) } else { None };
    let Search { from, until, turned_down, prefix, exact, .. } = *search;
    let bounds = [position(until), search.cursor.map(|it| it.0), (!turned_down).then_some(latest)];
    let last = bounds.into_iter().flatten().min().unwrap_or(Position(u64::MAX));
    let switch = search.switch.as_ref().map(|name| {
        network
            .past_switch_id(name)
            .ok_or_else(|| format!("the network never had a switch {name:?}"))
    });
    Ok(Query {
        turned_down,
        positions: position(from).unwrap_or_default()..=last,
        unix_us: (time(from).or(time(until)))
            .map(|_| time(from).unwrap_or(0)..=time(until).unwrap_or(u64::MAX)),
        switch: switch.transpose()?,
        prefix,
        exact,
        sender: search.sender.clone(),
        results: search.results.clone(),
        ..Query::default()
    })
}

fn describe<'a>(
    network: &Network,
    query: &Query,
    position: Position,
    record: &'a Record,
    change: Option<&Change>,
) -> Line<'a> {
    let pending = || Verdict {
        position: Some(position),
        reason: Some(hopcheck_model::Reason::Deadline.to_string()),
        detail: Some("it hasn't been judged yet".into()),
        ..Verdict::default()
    };
    let mut verdict = record.verdict.clone().unwrap_or_else(pending);
    verdict.switch = change.map(|it| network.switch_name(it.switch).clone());
    (verdict.seq, verdict.meta) = (change.map(|it| it.seq), change.and_then(|it| it.meta.clone()));
    verdict.unchecked = record.stamp.is_some_and(|stamp| stamp.unchecked);
    let mut left_out = 0;
    for witnesses in [&mut verdict.violations, &mut verdict.suspected] {
        let kept = fitting(witnesses.iter()).len();
        left_out += witnesses.drain(kept..).len();
    }
    let all = change.map_or(&[][..], |it| &it.ops);
    let mut ops = fitting(all.iter().map(|op| Json(network, op)));
    if ops.len() < all.len() {
        ops = fitting(all.iter().filter(|op| query.picks_op(op)).map(|op| Json(network, op)));
    }
    let edits = fitting(record.step.edits.iter().map(|edit| Json(network, edit)));
    left_out += all.len() - ops.len() + record.step.edits.len() - edits.len();
    Line {
        time: record.unix_us.map(At::Time),
        sender: record.sender.as_ref(),
        standing: Standing::of_verdict(&verdict),
        verdict,
        late_findings: Vec::new(),
        notices: Vec::new(),
        turned_down: query.turned_down.then_some(position),
        ops,
        edits,
        sets_intents: record.step.intents.as_ref().map(|_| true),
        left_out: (left_out > 0).then_some(left_out),
    }
}

fn add_notices(
    line: &mut Line,
    ledger: &Ledger,
    notices: Option<&Vec<StepNotice>>,
) -> Result<(), Error> {
    for &notice in notices.into_iter().flatten() {
        let Some(notice) = ledger.read_notice(notice)? else { continue };
        if !notice.late {
            let Notice { position, withdrawn, expired, unchecked, .. } = notice;
            if expired || unchecked {
                line.standing = line.standing.max(Standing::Unknown);
            }
            line.notices.push(OtherNotice { position, withdrawn, expired, unchecked });
            continue;
        }
        // What an audit finds may have another cause.
        let own =
            if notice.audit { Standing::Unknown } else { Standing::of_finding(notice.expected) };
        line.standing = line.standing.max(own);
        let Notice { position, mut violations, expected, audit, unsure_cycle, .. } = notice;
        let earlier = line.late_findings.iter().flat_map(|it| &it.violations);
        let kept = fitting(earlier.clone().chain(&violations)).len() - earlier.count();
        let left_out = line.left_out.unwrap_or(0) + violations.drain(kept..).len();
        line.left_out = (left_out > 0).then_some(left_out);
        line.late_findings.push(Late { position, violations, expected, audit, unsure_cycle });
    }
    Ok(())
}

/// As many of the first items as `LIST_BYTES` holds.
fn fitting(items: impl Iterator<Item = impl Serialize>) -> Vec<Box<RawValue>> {
    let mut bytes = 0;
    let items = items.map(|it| serde_json::value::to_raw_value(&it).expect("it is plain data"));
    let fitting = items.take_while(|item| {
        bytes += item.get().len() + 1;
        bytes <= LIST_BYTES
    });
    fitting.collect()
}
