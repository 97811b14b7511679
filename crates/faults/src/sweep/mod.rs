//! A sweep lists every fault that should page, from the present tables, the waivers and [`Debts`].
//!
//! An audit leaves out what nothing delivers, and knows nothing of `expect`. A sweep makes up for
//! both: it reads the steps since the last sweep, notes what they left owed and what they expected,
//! and audits with that in mind. So its list is complete, and an alert that isn't on it can end.
//!
//! Each shard is swept by a verifier. It has the tables at this sweep and at the last as snapshots of
//! its replica, and reads the steps between from a log node. Tables that no snapshot has come from
//! there too, which only costs time. The leader asks and joins the answers.
//!
//! No budget bounds it: much work makes a sweep late, and never alters its answer. Only a class that is
//! too complex for the engine is left in doubt.
//!
//! | module | job |
//! |---|---|
//! | `debts` | what is remembered from one sweep to the next |
//! | `owed`, `excuses`, `inherited` | its parts: what is owed, was expected, and comes from a lost log |
//! | `shard` | the order of work for one shard |
//! | `claims`, `hidden` | which destinations a switch has as its own, or had before an unmodelled route |
//! | `moves` | what each step did on its own switches |
//! | `deliveries` | what of that was delivered, by the engine's word |
//! | `owing`, `leaks` | what that leaves owed, and what retires or pays it |
//! | `ahead` | what is owed before a sweep has said so |
//! | `earlier_shuts` | what is owed behind the ports that were shut under an earlier release |
//! | `expected` | the order of work for what was expected |
//! | `excuses`, `writes` | which faults each step expected, less older ones, and until when |
//! | `lapses` | which are expected again after a mistake has overlapped them |
//! | `accepted` | the same, as earlier releases stored it |
//! | `stand_in`, `audits` | the faults that stand, with what is owed counted as wanted |
//! | `unseen` | which switches their sources have lost sight of |
//! | `lookback` | which destinations were broken before |
//! | `supply`, `ranges`, `headers` | reading tables and steps; sets of destinations and of headers |

mod accepted;
mod ahead;
mod audits;
mod claims;
mod debts;
mod deliveries;
mod earlier_shuts;
mod excuses;
mod expected;
mod headers;
mod hidden;
mod inherited;
mod lapses;
mod leaks;
mod lookback;
mod moves;
mod owed;
mod owing;
mod ranges;
mod shard;
mod stand_in;
mod supply;
mod unseen;
mod writes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::pin;

use futures::FutureExt;
use hopcheck_cluster::message::{Assignment, Question, Response};
use hopcheck_cluster::{ShardId, load_of, reads, waivers_in};
use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{
    Expect, Fault, Header, Judgement, Key, KeyRange, Kind, Moment, Name, Network, Position, Prefix,
    Reason, Row, Scope, Step, Target, Targets, Waiver,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::ahead::debts_ahead;
pub(crate) use self::claims::prefix_in_doubt;
pub use self::debts::Debts;
pub use self::excuses::ListedExcuse;
pub(crate) use self::inherited::Inherited;
pub use self::inherited::{Retired, Retirements};
pub use self::lookback::Lookback;
pub(crate) use self::ranges::{difference, intersection, union};
use self::supply::{FromLedger, Source};
pub use self::supply::{Snapshot, Supplier, Unsupplied};
pub(crate) use self::unseen::Unseen;
use crate::stored;

/// The cause of a loss that no plain audit lists.
pub(crate) fn lost_by(switch: Option<&Name>) -> String {
    format!(
        "{} has lost a destination that was reachable",
        switch.map_or("the network", Name::as_str)
    )
}

/// A sweep is told of so many witnesses, the newest. Claims and replays find what older ones show.
const MOST_WITNESSES: usize = 10_000;
/// Verdicts are read so many positions at a time.
const STRETCH: u64 = 16_384;
/// A step that was placed under a waiver is logged no later than this after its end.
const LOGGING_US: u64 = 1_000_000;

/// The question.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sweep {
    debts: Debts,
    has_gap: bool,
    /// Retention has dropped the steps that would bring an excuse back.
    #[serde(default)]
    has_lost_a_lapse: bool,
    /// The tables are audited as they were here.
    pub at: Position,
    /// What is found is dated so.
    now_ms: u64,
    /// Those in force.
    pub waivers: Vec<Expect>,
    /// Waivers that were granted for what had paged. One for just a lost prefix retires that.
    pub retiring: Vec<Waiver>,
    /// The caller wants to know what stands in each of these.
    pub watches: Vec<Scope>,
    pub lookbacks: Vec<Lookback>,
    /// The steps that only took back changes which were never installed.
    #[serde(default)]
    pub retractions: BTreeSet<Position>,
    targets: Vec<Target>,
    granted: Vec<Granted>,
    verdicts: Verdicts,
}

/// A waiver's entry, which the steps in `(after, through]` carry.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Granted {
    expect: Expect,
    after: Position,
    through: Position,
}

/// What the verdicts since the last sweep say. Each list is in order of positions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Verdicts {
    /// The steps that brought a black hole, or may have.
    losing: Vec<Position>,
    /// Those that brought a loop.
    #[serde(default)]
    looping: Vec<Position>,
    /// All that aren't safe, since the first step whose excuses have yet to be made. Each says whether
    /// all its findings are known, and expected or waived.
    alarms: Vec<(Position, bool)>,
    /// Those of them that broke an intent, or may have.
    breaking: Vec<Position>,
    witnesses: VecDeque<Witnessed>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Witnessed {
    position: Position,
    header: Header,
    /// If it shows the loss of a header that was delivered, the prefix that the verdict names.
    lost: Option<Prefix>,
}

/// The answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Swept {
    pub debts: Debts,
    /// Each is worth an alert.
    pub found: Vec<Found>,
    /// Every root cause that stands unexcused, even if another speaks for it in `found`.
    pub standing: Vec<Fault>,
    /// Those in each of the watches.
    pub watched: Vec<Watched>,
    /// Those of the lookbacks that found a fault.
    pub broken: Vec<Lookback>,
    /// The destinations that may have faults which aren't listed.
    pub too_complex: Vec<String>,
    /// Retention has dropped steps that no sweep had read. What they lost everywhere is unknown.
    pub has_gap: bool,
    /// It was too complex to work out what had been delivered, or was expected.
    #[serde(default)]
    pub is_unsure: bool,
    /// The faults within the steps' own destinations, for root causes whose lists are cut short.
    #[serde(default)]
    pub grown: Vec<Fault>,
    /// For the debts of a lost log, which may turn up later.
    pub retired: Vec<Retired>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Found {
    pub fault: Fault,
    pub origin: Origin,
    /// Nothing shows that its destination was ever delivered.
    pub is_mild: bool,
    /// No plain audit lists it, so its cause only says who lost it.
    pub is_lost_everywhere: bool,
    /// The same root cause, among the destinations that a deny has left owed.
    pub denied: Option<Fault>,
    /// Further destinations of a root cause that isn't mild, which would be by themselves.
    pub mild: Vec<String>,
}

/// The faults in one of the watches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watched {
    /// Without what may never have been delivered.
    pub grave: Vec<Fault>,
    pub all: Vec<Fault>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// A root cause, outside the destinations that are owed.
    Cause,
    /// What this step lost is still owed.
    Owed(Moment),
    /// This step made a fault count for these destinations. Only one sweep says so.
    Gained(Moment, Scope),
}

impl Sweep {
    /// One that goes up to the last verdict. It reads the ledger's files.
    pub fn new(ledger: &Ledger, debts: Debts, now_ms: u64) -> Result<Self, Error> {
        Self::up_to(ledger.head().settled(), ledger, debts, now_ms)
    }

    /// Likewise up to a position, through which all verdicts are stored.
    pub(crate) fn up_to(
        at: Position,
        ledger: &Ledger,
        mut debts: Debts,
        now_ms: u64,
    ) -> Result<Self, Error> {
        let (_held, head) = (ledger.hold_history(), &ledger.head());
        let network = &head.setup.as_ref().ok_or(Error::NoNetwork)?.network;
        let load = load_of(head.base);
        if debts.load.is_some() && debts.load != load {
            debts = Debts::default();
        }
        let oldest = ledger.oldest();
        debts.upgrade_shuts(ledger, network, now_ms)?;
        debts.upgrade_acceptances(network);
        let has_lost_a_lapse = debts.excuses.forget_before(oldest);
        let has_gap = debts.swept < oldest;
        (debts.load, debts.swept) = (load, debts.swept.max(oldest).min(at));
        let mut verdicts = Verdicts::read(ledger, network, debts.swept, at)?;
        let read = debts.excuses.unread.iter().map(|it| it.after).fold(debts.swept, Position::min);
        let earlier = Verdicts::read(ledger, network, read, debts.swept)?;
        verdicts.alarms.splice(..0, earlier.alarms);
        verdicts.breaking.splice(..0, earlier.breaking);
        let mut granted = Vec::new();
        for waiver in waivers_in(head).into_iter().filter(|it| it.is_for_findings()) {
            match ledger.position_at(waiver.expires_us.saturating_add(LOGGING_US)) {
                Ok(through) if through > read => {
                    granted.push(Granted { expect: waiver.expect, after: waiver.after, through })
                }
                Ok(_) | Err(Error::TimeNotRetained { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        let (targets, (waivers, retiring, watches)) =
            (head.targets.iter().collect(), <_>::default());
        Ok(Self {
            debts,
            has_gap,
            has_lost_a_lapse,
            at,
            now_ms,
            waivers,
            retiring,
            watches,
            lookbacks: Vec::new(),
            retractions: BTreeSet::new(),
            targets,
            granted,
            verdicts,
        })
    }

    /// [`Swept::merge`] takes the responses.
    pub fn question(&self) -> Question {
        Question::Sweep(stored::encode(self).into())
    }

    /// One shard's response to a [`Question::Sweep`].
    pub async fn respond(
        question: &[u8],
        assignment: Assignment,
        snapshots: Vec<Snapshot>,
        supplier: &mut impl Supplier,
    ) -> Result<Response, Unsupplied> {
        let sweep: Sweep = stored::decode(question).expect("the leader has this protocol");
        let source = &mut Source::new(supplier, assignment, snapshots);
        let mut swept = shard::sweep(&sweep, source).await?;
        swept.broken = lookback::broken(&sweep, source).await;
        Ok(Response::Swept(stored::encode(&swept).into()))
    }

    /// Does the shards' work on this thread, as if they were cut at these keys. Every other
    /// one lacks the last sweep's snapshot, as after a failover.
    pub fn run_on(&self, ledger: &Ledger, cuts: &[Key]) -> Result<Swept, String> {
        let question = stored::encode(self);
        let respond = |(index, range): (usize, KeyRange)| {
            let snapshot = |&at| {
                let engine = reads::engine_at(ledger, at, &range.into(), &self.targets(), |_| true);
                engine.ok().map(|engine| Snapshot { at, engine })
            };
            let kept = &[self.at, self.debts.swept][..2 - index % 2];
            let snapshots = kept.iter().filter_map(snapshot).collect();
            let assignment = Assignment { shard: ShardId(0), range, base: self.debts.load };
            let supplier = &mut FromLedger { ledger, queued: VecDeque::new() };
            let mut responding = pin!(Self::respond(&question, assignment, snapshots, supplier));
            // A ledger never waits, so it only yields.
            loop {
                if let Some(response) = responding.as_mut().now_or_never() {
                    break response.map_err(|error| error.to_string());
                }
            }
        };
        let ranges = KeyRange::cut_at(cuts.iter().copied());
        Swept::merge(ranges.into_iter().enumerate().map(respond).collect::<Result<_, _>>()?)
    }

    fn targets(&self) -> Targets {
        let mut targets = Targets::default();
        targets.extend(self.targets.iter().copied());
        targets
    }

    /// What a step expects by itself. Waivers only silence.
    fn own_expects(&self, position: Position, step: &Step) -> Vec<Expect> {
        // An edit has its own entries beside those of the waivers.
        let mut own = if step.edits.is_empty() { Vec::new() } else { step.expect.clone() };
        for Granted { expect, after, through } in &self.granted {
            let place = own.iter().rposition(|it| it == expect);
            if let Some(place) = place.filter(|_| *after < position && position <= *through) {
                own.remove(place);
            }
        }
        own.extend(step.changes.iter().flat_map(|it| &it.expect).cloned());
        own
    }
}

impl Verdicts {
    fn read(
        ledger: &Ledger,
        network: &Network,
        after: Position,
        through: Position,
    ) -> Result<Self, Error> {
        let mut verdicts = Self::default();
        for first in (after.0 + 1..=through.0).step_by(STRETCH as usize) {
            let last = through.min(Position(first + STRETCH - 1));
            for (position, judgement) in ledger.exceptions(Position(first)..=last)? {
                verdicts.note(position, &judgement, network);
            }
        }
        Ok(verdicts)
    }

    fn may_have_lost(&self, position: Position) -> bool {
        self.losing.binary_search(&position).is_ok()
    }

    fn is_harmful(&self, position: Position) -> bool {
        self.may_have_lost(position) || self.looping.binary_search(&position).is_ok()
    }

    fn is_safe(&self, position: Position) -> bool {
        self.alarms.binary_search_by_key(&position, |it| it.0).is_err()
    }

    fn may_break_intents(&self, position: Position) -> bool {
        self.breaking.binary_search(&position).is_ok()
    }

    /// Whether a step may have a new finding that it didn't expect by itself.
    fn is_an_alarm(&self, position: Position, step: &Step) -> bool {
        let own = self.alarms.binary_search_by_key(&position, |it| it.0);
        own.is_ok_and(|it| !(self.alarms[it].1 && step.expect.is_empty()))
    }

    /// A step's first witness for the loss of a header that was delivered.
    fn loss_at(&self, position: Position) -> Option<&Witnessed> {
        self.shown_at(position).find(|it| it.lost.is_some())
    }

    fn shown_at(&self, position: Position) -> impl Iterator<Item = &Witnessed> {
        let own =
            self.witnesses.range(self.witnesses.partition_point(|it| it.position < position)..);
        own.take_while(move |it| it.position == position)
    }

    fn note(&mut self, position: Position, judgement: &Judgement, network: &Network) {
        let is_known = judgement.doubt.is_none() && judgement.suspected.is_empty();
        self.alarms.push((position, is_known && !judgement.unexpected));
        let mut all = judgement.violations.iter().chain(&judgement.suspected);
        let is_breaking = !is_known || all.clone().any(|it| it.kind == Kind::Intent);
        self.breaking.extend(is_breaking.then_some(position));
        self.looping.extend(all.clone().any(|it| it.kind == Kind::Loop).then_some(position));
        // Only a copy from before a restore is swept past an owed step.
        if matches!(judgement.doubt, Some(Reason::TooComplex | Reason::Owed))
            || all.any(|it| it.kind == Kind::BlackHole)
        {
            self.losing.push(position);
        }
        for witness in &judgement.violations {
            let Some(header) = witness.header.resolve(network) else { continue };
            let was_wanted =
                witness.kind == Kind::BlackHole && witness.finding != Some(Row::DeadEnd);
            let named =
                witness.addresses.iter().filter_map(|it| it.split(' ').next()?.parse().ok());
            let mut named = named.filter(|it: &Prefix| it.holds(header.family, header.dst));
            let dst = named.next().unwrap_or(Prefix::host(header.family, header.dst));
            self.witnesses.push_back(Witnessed {
                position,
                header,
                lost: was_wanted.then_some(dst),
            });
            if self.witnesses.len() > MOST_WITNESSES {
                self.witnesses.pop_front();
            }
        }
    }
}

impl Swept {
    /// Joins the shards' responses. The error is for people.
    pub fn merge(parts: Vec<Response>) -> Result<Self, String> {
        let mut parts = parts.into_iter().map(|part| match part {
            Response::Swept(bytes) => Ok(stored::decode(&bytes).expect("it has this protocol")),
            Response::Failed(reason) => Err(reason),
            _ => unreachable!("a sweep is answered as one"),
        });
        let mut whole: Swept = parts.next().ok_or("no shard has answered")??;
        for part in parts {
            let Swept {
                debts,
                found,
                standing,
                watched,
                broken,
                too_complex,
                is_unsure,
                grown,
                retired,
                ..
            } = part?;
            whole.is_unsure |= is_unsure;
            whole.grown.extend(grown);
            whole.retired.extend(retired);
            whole.debts.merge(debts);
            whole.found.extend(found);
            whole.standing.extend(standing);
            for (known, Watched { grave, all }) in whole.watched.iter_mut().zip(watched) {
                known.grave.extend(grave);
                known.all.extend(all);
            }
            whole.broken.extend(broken);
            whole.too_complex.extend(too_complex);
        }
        whole.found = Found::merge(whole.found);
        whole.standing = Fault::merge(whole.standing);
        for faults in whole.watched.iter_mut().flat_map(|it| [&mut it.grave, &mut it.all]) {
            *faults = Fault::merge(std::mem::take(faults));
        }
        Ok(whole)
    }
}

impl Found {
    fn new(fault: Fault, origin: Origin) -> Self {
        let (is_mild, is_lost_everywhere, denied, mild) = Default::default();
        Self { fault, origin, is_mild, is_lost_everywhere, denied, mild }
    }

    /// With the same from a later shard.
    fn join(mut self, mut later: Found) -> Found {
        if self.is_mild != later.is_mild {
            let (mut grave, mild) = if self.is_mild { (later, self) } else { (self, later) };
            grave.mild.extend(mild.fault.witness.addresses);
            return grave;
        }
        later.fault.cause.clone_from(&self.fault.cause);
        self.fault = Fault::merge_some([self.fault, later.fault]).remove(0);
        self.denied = Fault::merge(self.denied.into_iter().chain(later.denied)).pop();
        self.mild.append(&mut later.mild);
        if let (Origin::Gained(_, own), Origin::Gained(_, other)) =
            (&mut self.origin, &later.origin)
        {
            *own = ranges::union([&*own, other]);
        }
        self
    }

    /// Leaves one for each root cause, for each step's debts of a kind, and for each gain's cause.
    fn merge(all: Vec<Found>) -> Vec<Found> {
        let mut merged = BTreeMap::<_, Found>::new();
        for mut found in all {
            let (kind, intent) = found.fault.witness.topic();
            let cause = found.fault.cause.clone();
            let origin = match &found.origin {
                Origin::Cause => (None, Some(cause)),
                Origin::Owed(since) => (Some(owed::step_of(since)), None),
                Origin::Gained(since, _) => (Some(owed::step_of(since)), Some(cause)),
            };
            let key = (origin, kind, intent.cloned());
            if let Some(known) = merged.remove(&key) {
                found = known.join(found);
            }
            merged.insert(key, found);
        }
        merged.values_mut().for_each(|it| it.fault.repeats = 0);
        merged.into_values().collect()
    }
}
