//! What sweeps remember, since the present tables don't say it: which destinations are owed, and
//! which faults were expected. It is stored in the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_cluster::message::Restore;
use hopcheck_engine::MatchExcept;
use hopcheck_ledger::{Entry, Ledger};
use hopcheck_model::{
    Edit, Fault, Header, Interval, Key, KeyRange, Kind, Masked, Match, Moment, Name, Network,
    Position, Prefix, Scope, VrfId,
};
use serde::{Deserialize, Serialize};

use super::ranges::{as_prefixes, destinations, difference, intersection, prefixes, union};
use super::restored::SinceRestore;
use super::shuts::Shut;
use super::unseen::Unseen;

/// All that a sweep needs to know of the steps before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Debts {
    /// The load whose base it is about. `None` before the first sweep.
    pub(super) load: Option<u64>,
    pub(super) swept: Position,
    pub(super) swept_ms: u64,
    /// By id, since a restored log may number them otherwise.
    pub(super) vrfs: Vec<Name>,
    pub(super) owed: Vec<Owed>,
    /// The last sweep asked the engine what was lost. One of 0.7.0 left out what filters and rewrites lose.
    pub(crate) is_exact: bool,
    /// What is or has been owed, and may have been paid only by a change that isn't installed.
    #[serde(with = "as_prefixes")]
    pub(crate) repaid: Scope,
    /// By switch, what it gave up with an `expect`, by a change that may not be installed.
    pub(crate) given_up: BTreeMap<Name, Scope>,
    /// Every shard has all of them.
    pub(crate) unseen: Vec<Unseen>,
    /// By switch, what it claimed until an unmodelled route took over.
    pub(super) hidden: BTreeMap<Name, Vec<Part>>,
    /// By switch, what it didn't claim until then, and no switch has rerouted since.
    pub(super) unused: BTreeMap<Name, Vec<Part>>,
    pub(super) accepted: Vec<Accepted>,
    /// Those of them that took over while their destinations were down, and hold until those are back.
    pub(super) provisional: Vec<Accepted>,
    pub(super) suspended: Vec<Suspended>,
    pub(super) lapsed: Vec<Lapsed>,
    /// For headers with an acceptance, the digests of the losses that nobody expected.
    pub(super) strays: Vec<(Header, BTreeSet<u64>)>,
    /// Holds every destination that has a loss which counts, and isn't accepted.
    #[serde(with = "as_prefixes")]
    pub(super) losing: Scope,
    /// What its own switch may have come to deny after it was lost on the way.
    pub(super) denied: Vec<Headers>,
    /// When the newest record that it has adopted was swept.
    pub(super) adopted_ms: u64,
    /// What it had accepted before that. This holds for the restored tables, until the resyncs.
    pub(super) outdated: Vec<Accepted>,
    /// For as long as debts of a lost log may be taken over.
    pub(super) since_restore: Option<SinceRestore>,
    /// After an upgrade: the steps from here through `swept` have yet to be read for what they expected.
    pub(super) unread: Option<Position>,
}

/// Destinations that one step lost, and that nothing has claimed since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Owed {
    pub since: Moment,
    /// The switch that claimed them last. With none, each of these headers is known to have been delivered.
    pub switch: Option<Name>,
    pub demand: Demand,
    /// It isn't due while any of these lasts.
    pub retired_by: Vec<Retirement>,
    /// It comes from a log that was given up.
    pub is_adopted: bool,
    pub parts: Vec<Part>,
}

/// What is owed to a destination.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Demand {
    /// That those of its headers which have these other fields are delivered.
    Delivery(Match),
    /// That this switch has a route to it. It is a declared loopback, for which audits ask no route.
    RouteOn(Name),
}

/// An expected change that withdrew what was already owed. It lasts until that change is put back.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Retirement {
    pub switch: Name,
    /// Of the route that the change replaced. It is back once one as long leads on again.
    pub length: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Part {
    pub vrf: VrfId,
    pub dst: Prefix,
    pub names: Names,
}

/// The prefixes around a lost destination by which an operator may mean just it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Names {
    /// The route that claimed it.
    pub claimed: Prefix,
    /// The same, unless a longer route took it away. Alerts show this one.
    pub lost: Prefix,
}

/// Headers for which a root cause was expected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Accepted {
    pub cause: String,
    pub headers: Headers,
    #[serde(default, skip_serializing_if = "Shut::is_empty")]
    pub shut: Shut,
}

/// An acceptance that waits for an unexpected fault to leave the expected one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Suspended {
    pub overlap: Overlap,
    /// The one that has those findings. It speaks for the others.
    pub header: Header,
    pub headers: Headers,
    #[serde(default, skip_serializing_if = "Shut::is_empty")]
    pub shut: Shut,
}

/// The same for the classes that no sweep has replayed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lapsed {
    pub cause: String,
    pub kind: Kind,
    pub intent: Option<Name>,
    pub headers: Headers,
    /// When it last held.
    pub since: Position,
    /// Those of the network since then.
    pub edits: Vec<Edit>,
}

/// Unexpected findings that share a root cause with expected ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Overlap {
    pub kind: Kind,
    pub intent: Option<Name>,
    /// The expected one. A loop that has never stood by itself has none yet.
    pub cause: Option<String>,
    /// Their digests.
    pub unexpected: BTreeSet<u64>,
}

/// The headers of a match whose destinations lie in a scope.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Headers {
    pub matching: Match,
    #[serde(with = "as_prefixes")]
    pub within: Scope,
    /// Their other fields meet none of these.
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    pub except: Arc<[Match]>,
}

impl Names {
    pub fn only(prefix: Prefix) -> Self {
        Self { claimed: prefix, lost: prefix }
    }
}

impl Part {
    pub fn range(&self) -> KeyRange {
        KeyRange::of(self.vrf, self.dst)
    }
}

impl Owed {
    pub fn scope(&self) -> Scope {
        self.parts.iter().map(Part::range).collect()
    }

    pub fn headers(&self) -> Headers {
        let fields = if let Demand::Delivery(fields) = self.demand { fields } else { Match::ANY };
        Headers::new(fields, self.scope())
    }

    /// Its part in a scope, if it has one.
    pub fn within(&self, scope: &Scope) -> Option<Self> {
        let parts = self.parts.iter().flat_map(|it| {
            scope.within(it.range()).flat_map(prefixes).map(|(vrf, dst)| Part { vrf, dst, ..*it })
        });
        Some(Self { parts: parts.collect(), ..self.clone() }).filter(|it| !it.parts.is_empty())
    }

    pub fn is_inherited(&self) -> bool {
        is_inherited(self.is_adopted, &self.since)
    }

    /// Whether nothing from before the last restore has retired it.
    pub fn was_due(&self, since_restore: Option<&SinceRestore>) -> bool {
        self.retired_by.iter().all(|it| since_restore.is_some_and(|own| own.has(it, self)))
    }

    fn holds(&self, header: &Header) -> bool {
        self.parts.iter().any(|part| part.range().holds(Key::of(header)))
    }
}

impl Accepted {
    pub fn new(cause: String, headers: Headers) -> Self {
        Self { cause, headers, shut: Shut::default() }
    }

    /// The same for other headers.
    pub fn to(&self, headers: Headers) -> Self {
        Self { cause: self.cause.clone(), headers, shut: self.shut.clone() }
    }

    /// The same for a part of its destinations.
    pub fn cut(&self, part_of: impl Fn(&Scope) -> Scope) -> Self {
        self.to(self.headers.to(part_of(&self.headers.within)))
    }
}

impl Overlap {
    /// One that has nothing left to wait for.
    pub fn over(Fault { witness, cause, .. }: &Fault) -> Self {
        let (intent, cause) = (witness.intent.clone(), Some(cause.clone()));
        Self { kind: witness.kind, intent, cause, unexpected: BTreeSet::new() }
    }

    pub fn topic(&self) -> (Kind, Option<&Name>) {
        (self.kind, self.intent.as_ref())
    }

    pub fn is_about(&self, fault: &Fault) -> bool {
        self.topic() == fault.witness.topic()
            && self.cause.as_ref().is_none_or(|it| *it == fault.cause)
    }
}

impl Headers {
    pub fn new(fields: impl Into<MatchExcept>, within: Scope) -> Self {
        let MatchExcept { matching, except } = fields.into();
        Self { matching, within, except }
    }

    /// The same fields for other destinations.
    pub fn to(&self, within: Scope) -> Self {
        Self { matching: self.matching, within, except: self.except.clone() }
    }

    /// Those of them that are in a part of an extent.
    pub fn and(&self, (fields, within): (&MatchExcept, &Scope)) -> Option<Self> {
        let matching = self.matching.and(&fields.matching)?;
        let all = self.except.iter().chain(&*fields.except).filter(|it| it.overlaps(&matching));
        let except = BTreeSet::from_iter(all).into_iter().copied().collect();
        Some(Self { matching, within: intersection(&self.within, within), except })
    }

    pub fn hold(&self, header: &Header) -> bool {
        self.matching.holds(header)
            && self.within.holds(Key::of(header))
            && !self.except.iter().any(|it| it.holds(header))
    }

    /// Whether it would hold the header, if that had one of its destinations.
    pub fn holds_the_fields_of(&self, header: &Header) -> bool {
        let holds = |it: &Match| fields_of(it).holds(header);
        holds(&self.matching) && !self.except.iter().any(holds)
    }

    /// The same headers less some. It may leave out more, if `other` has exceptions or a mask with gaps.
    pub fn without(self, other: &Headers) -> Vec<Headers> {
        let shared = intersection(&self.within, &other.within);
        let fields = fields_of(&other.matching);
        if shared.ranges().is_empty() || !self.matching.overlaps(&fields) {
            return vec![self];
        }
        let rest = self.to(difference(&self.within, &shared));
        let parts = other_fields(self.matching, &fields).into_iter();
        parts
            .map(|matching| Headers { matching, ..self.to(shared.clone()) })
            .chain([rest])
            .collect()
    }

    /// Those of them whose destinations lie in `part`.
    pub fn matches_in(&self, part: &Scope) -> Vec<MatchExcept> {
        let within = intersection(&self.within, part);
        let routes = within.ranges().iter().copied().flat_map(prefixes);
        let own = routes.filter_map(|(vrf, dst)| self.matching.and(&Match::route(vrf, dst)));
        own.map(|matching| MatchExcept { matching, except: self.except.clone() }).collect()
    }
}

impl Debts {
    /// Nothing is owed or accepted, and the steps through `swept` won't be looked at.
    pub fn starting_at(swept: Position) -> Self {
        Self { swept, ..Self::default() }
    }

    /// The same, but the first sweep accepts what those of them after `oldest` expected. It takes no
    /// debts from them, since nothing says any more which of those a waiver retired.
    pub fn upgraded_at(swept: Position, oldest: Position) -> Self {
        Self { unread: (oldest < swept).then_some(oldest), ..Self::starting_at(swept) }
    }

    pub(super) fn only(owed: Vec<Owed>, swept: Position, network: &Network) -> Self {
        let vrfs = (0..network.vrf_slots() as u32).map(|it| network.vrf_name(VrfId(it)).clone());
        Self { owed, vrfs: vrfs.collect(), ..Self::starting_at(swept) }
    }

    /// Forgets what the steps through `swept` lost.
    pub(crate) fn keep_after(&mut self, swept: Position) {
        self.owed.retain(|it| it.since.position > swept);
    }

    /// Adds what later steps of the same log lost.
    pub(crate) fn append(&mut self, later: Debts) {
        self.owed.extend(later.owed);
        self.vrfs.extend(later.vrfs.into_iter().skip(self.vrfs.len()));
    }

    /// Has sweeps note what is retired after this restore, or stop that.
    pub(crate) fn follow_restore(&mut self, restore: Option<Restore>) {
        let known = self.since_restore.take();
        self.since_restore = restore.map(|restore| {
            let known = known.filter(|it| it.unix_s == restore.unix_s);
            known.unwrap_or_else(|| SinceRestore::new(restore))
        });
    }

    /// Bounds those notes. It must have all that it inherits.
    pub(crate) fn trim(&mut self) {
        self.since_restore.iter_mut().for_each(SinceRestore::trim);
    }

    /// A lost log owed these.
    pub(crate) fn note_inherited(&mut self, scope: &Scope) {
        self.since_restore.iter_mut().for_each(|it| it.inherited = union([&it.inherited, scope]));
    }

    pub fn swept(&self) -> Position {
        self.swept
    }

    /// Whether it differs in more than how far it has got.
    pub fn has_news_for(&self, older: &Debts) -> bool {
        (self.load, self.unread, &self.hidden) != (older.load, older.unread, &older.hidden)
            || (&self.owed, &self.accepted, &self.lapsed)
                != (&older.owed, &older.accepted, &older.lapsed)
    }

    /// Once this is in the log, retention keeps the steps that the next sweep needs, if it has room.
    pub fn hold(&self) -> Entry {
        let lapsed = self.lapsed.iter().map(|it| it.since);
        Ledger::hold_for_sweeps(lapsed.chain(self.unread).fold(self.swept, Position::min))
    }

    /// For a destination that is known to have been delivered, though not from this log's steps.
    pub fn owe(&mut self, vrf: VrfId, dst: Prefix, since: Moment) {
        let part = Part { vrf, dst, names: Names::only(dst) };
        match self.owed.last_mut().filter(|it| it.since == since && it.retired_by.is_empty()) {
            Some(owed) => owed.parts.push(part),
            None => self.owed.push(Owed {
                switch: since.switch.clone(),
                since,
                demand: Demand::Delivery(Match::ANY),
                retired_by: Vec::new(),
                is_adopted: false,
                parts: vec![part],
            }),
        }
    }

    /// Likewise for one that an alert shows, whatever delivered it, but only with the other fields of the
    /// alert's header. It leaves what is on record as it is.
    pub(crate) fn owe_if_unknown(&mut self, (shown, dst): (&Header, Prefix), since: &Moment) {
        let vrf = shown.vrf;
        let part = Part { vrf, dst, names: Names::only(dst) };
        let mut known = self.owed.iter().flat_map(|it| &it.parts);
        let is_known = known.any(|it| it.vrf == vrf && it.dst.overlaps(dst));
        if dst.family() == shown.family && !is_known {
            self.owed.push(Owed {
                since: since.clone(),
                switch: None,
                demand: Demand::Delivery(fields_of(&only(shown))),
                retired_by: Vec::new(),
                is_adopted: false,
                parts: vec![part],
            });
        }
    }

    /// Likewise, for a fault that is known to have been expected.
    pub fn accept(&mut self, cause: String, matching: Match, network: &Network) {
        let headers = Headers::new(matching, destinations(&matching, network));
        self.accepted.push(Accepted::new(cause, headers));
    }

    /// Takes over what a log owed that was given up. It knew what became of the backup's debts, so
    /// those go. Restored tables may still claim what it lost, so each sweep until the resyncs needs this.
    /// If it parted at a `fork` before the backup was made, this log knows better what became of those.
    pub(crate) fn adopt_owed(&mut self, lost: &Debts, fork: Option<Position>, network: &Network) {
        let own_id = |vrf: VrfId| network.past_vrf_id(lost.vrfs.get(vrf.index())?);
        self.owed.retain(|it| it.is_adopted || fork.is_some() || it.since.unix_ms > lost.swept_ms);
        // The backup's last steps may have been dated only now, so what they retired gives way.
        let is_newer = |it: &mut Owed| it.is_adopted || it.was_due(self.since_restore.as_ref());
        let newer = Vec::from_iter(self.owed.extract_if(.., is_newer));
        let is_its_own = |it: &&Owed| it.is_inherited() || Some(it.since.position) > fork;
        for mut owed in lost.owed.iter().filter(is_its_own).cloned() {
            let renumbered = |part: &Part| Some(Part { vrf: own_id(part.vrf)?, ..*part });
            owed.parts = owed.parts.iter().filter_map(renumbered).collect();
            self.owed.push(Owed { is_adopted: true, ..owed });
        }
        let due = self.owed.iter().filter(|it| it.is_adopted && it.retired_by.is_empty());
        self.note_inherited(&due.flat_map(|it| &it.parts).map(Part::range).collect());
        self.owed.extend(newer);
    }

    /// The same, with what it had accepted. If the switches have yet to send their tables again, call
    /// it once more after that.
    pub fn adopt(&mut self, lost: Debts, network: &Network, is_resynced: bool) {
        self.adopt_owed(&lost, None, network);
        self.adopt_accepted(lost, |_| true, network, is_resynced);
    }

    /// The backup's acceptances that it lacks have ended, if it `knows_of` their root causes.
    pub(crate) fn adopt_accepted(
        &mut self,
        lost: Debts,
        knows_of: impl Fn(&str) -> bool,
        network: &Network,
        is_resynced: bool,
    ) {
        let own_id = |vrf: VrfId| network.past_vrf_id(lost.vrfs.get(vrf.index())?);
        if lost.swept_ms > self.adopted_ms {
            (self.adopted_ms, self.outdated) = (lost.swept_ms, self.accepted.clone());
            self.outdated.retain(|it| knows_of(&it.cause));
            // What was expected after the restore is newer still.
            let newer =
                self.since_restore.as_ref().map(SinceRestore::withdrawn).unwrap_or_default();
            for Accepted { headers, .. } in &mut self.outdated {
                headers.within = difference(&headers.within, &newer);
            }
        }
        let own_header = |it: Header| Some(Header { vrf: own_id(it.vrf)?, ..it });
        let own_scope = |scope: Scope| {
            let routes = scope.ranges().iter().copied().flat_map(prefixes);
            routes.filter_map(|(vrf, dst)| Some(KeyRange::of(own_id(vrf)?, dst))).collect()
        };
        let own_headers = |Headers { matching, within, except }| Headers {
            matching: Match { vrf: None, ..matching },
            within: own_scope(within),
            except,
        };
        if lost.swept_ms == self.adopted_ms {
            // What both have accepted isn't outdated.
            for Accepted { cause, headers, .. } in &lost.accepted {
                let Headers { matching, within, except } = own_headers(headers.clone());
                let own = self
                    .outdated
                    .iter_mut()
                    .filter(|it| it.cause == *cause)
                    .map(|it| &mut it.headers);
                let alike = own.filter(|it| it.matching == matching && it.except == except);
                alike.for_each(|it| it.within = difference(&it.within, &within));
            }
        }
        if is_resynced {
            self.end_outdated();
        }
        if lost.swept_ms == self.adopted_ms {
            let accepted = lost.accepted.into_iter();
            self.accepted
                .extend(accepted.map(|it| Accepted { headers: own_headers(it.headers), ..it }));
            let provisional = lost.provisional.into_iter();
            self.provisional
                .extend(provisional.map(|it| Accepted { headers: own_headers(it.headers), ..it }));
            let renumbered = |it: Suspended| {
                Some(Suspended {
                    header: own_header(it.header)?,
                    headers: own_headers(it.headers),
                    ..it
                })
            };
            // The lost log knew what became of these, and its own name positions that are gone.
            self.lapsed.clear();
            self.suspended = lost.suspended.into_iter().filter_map(renumbered).collect();
            self.losing = union([&self.losing, &own_scope(lost.losing)]);
            self.denied.extend(lost.denied.into_iter().map(own_headers));
        }
        self.accepted = tidy(self.accepted.drain(..));
    }

    /// A lost log's record without its acceptances of these root causes.
    pub(crate) fn less_acceptances(&self, causes: &BTreeSet<&str>) -> Self {
        let mut own = self.clone();
        own.accepted.retain(|it| !causes.contains(it.cause.as_str()));
        // It may itself have been given up before its resyncs.
        own.end_outdated();
        own
    }

    fn end_outdated(&mut self) {
        for Accepted { cause, headers, .. } in self.outdated.drain(..) {
            let own = self.accepted.iter_mut().filter(|it| it.cause == cause);
            own.for_each(|it| it.headers.within = difference(&it.headers.within, &headers.within));
        }
    }

    /// Once an acceptance of the backup has ended, a later one of the same fault is this log's own.
    pub(crate) fn trim_outdated(&mut self) {
        self.outdated.retain(|it| !it.headers.within.ranges().is_empty());
        for Accepted { cause, headers, .. } in &mut self.outdated {
            let own = self.accepted.iter().filter(|it| it.cause == *cause);
            headers.within =
                intersection(&headers.within, &union(own.map(|it| &it.headers.within)));
        }
    }

    /// Whether a sweep has read this step, and it is neither the backup's nor a first resync.
    pub(crate) fn is_a_change_since_the_restore(&self, step: Position) -> bool {
        let is_new =
            |it: &SinceRestore| it.kept_through < step && !it.first_resyncs.contains(&step);
        step <= self.swept && self.since_restore.as_ref().is_some_and(is_new)
    }

    pub(crate) fn is_a_first_resync(&self, step: Position) -> bool {
        self.since_restore.as_ref().is_some_and(|it| it.first_resyncs.contains(&step))
    }

    pub(crate) fn follows_a_restore(&self) -> bool {
        self.since_restore.is_some()
    }

    /// Just what it accepts and isn't outdated, if this is the newest record that it has adopted.
    pub(crate) fn adopted_acceptances(&self, lost: &Debts) -> Option<Self> {
        let accepted = || self.less_acceptances(&BTreeSet::new()).accepted;
        (lost.swept_ms == self.adopted_ms).then(|| Self { accepted: accepted(), ..Self::default() })
    }

    pub(crate) fn take_acceptances(&mut self, other: &Debts, of_cause: impl Fn(&str) -> bool) {
        self.accepted.extend(other.accepted.iter().filter(|it| of_cause(&it.cause)).cloned());
    }

    pub(crate) fn has_a_first_resync_after(&self, step: Position) -> bool {
        self.since_restore.as_ref().is_some_and(|it| it.first_resyncs.last() > Some(&step))
    }

    pub(crate) fn is_of_the_backup(&self, step: Position) -> bool {
        self.since_restore.as_ref().is_some_and(|it| step <= it.kept_through)
    }

    pub(crate) fn adopted_ms(&self) -> u64 {
        self.adopted_ms
    }

    pub(crate) fn swept_ms(&self) -> u64 {
        self.swept_ms
    }

    /// What is owed and not retired, with the name of its VRF.
    pub(crate) fn due(&self) -> impl Iterator<Item = (&Name, Prefix, &Moment)> {
        let due = self.owed.iter().filter(|it| it.retired_by.is_empty());
        let parts = due.flat_map(|it| it.parts.iter().map(move |part| (part, &it.since)));
        parts.filter_map(|(part, since)| Some((self.vrfs.get(part.vrf.index())?, part.dst, since)))
    }

    /// Whether the fault was expected for this header.
    pub fn accepts(&self, fault: &Fault, header: &Header) -> bool {
        self.accepted.iter().any(|it| it.cause == fault.cause && it.headers.hold(header))
    }

    /// The step that lost the header's destination, if that is owed.
    pub fn owed_since(&self, header: &Header) -> Option<&Moment> {
        self.owed.iter().find(|it| it.retired_by.is_empty() && it.holds(header)).map(|it| &it.since)
    }

    /// Whether it is owed, or has been retired only since the last restore.
    pub(crate) fn accounts_for(&self, header: &Header) -> bool {
        self.owed.iter().any(|it| it.holds(header) && it.was_due(self.since_restore.as_ref()))
    }

    /// What is still owed of the destinations that a step lost.
    pub fn owed_by(&self, step: Position) -> impl Iterator<Item = (VrfId, Prefix)> {
        let own = self
            .owed
            .iter()
            .filter(move |it| it.since.position == step && it.retired_by.is_empty());
        own.flat_map(|it| &it.parts).map(|it| (it.vrf, it.dst))
    }

    /// Adds another shard's part.
    pub(super) fn merge(&mut self, other: Debts) {
        let mut owed = BTreeMap::<_, Owed>::new();
        for it in self.owed.drain(..).chain(other.owed) {
            let key = (step_of(&it.since), it.switch.clone(), it.demand.clone());
            let alike = owed.entry((key, it.retired_by.clone()));
            alike.and_modify(|known| known.parts.extend(&it.parts)).or_insert(it);
        }
        self.owed = owed.into_values().collect();
        self.is_exact &= other.is_exact;
        for (switch, parts) in other.hidden {
            self.hidden.entry(switch).or_default().extend(parts);
        }
        for (switch, parts) in other.unused {
            self.unused.entry(switch).or_default().extend(parts);
        }
        self.accepted = tidy(self.accepted.drain(..).chain(other.accepted));
        self.provisional.extend(other.provisional);
        self.suspended.extend(other.suspended);
        self.lapsed.extend(other.lapsed);
        self.strays.extend(other.strays);
        self.since_restore.iter_mut().zip(other.since_restore).for_each(|(own, it)| own.merge(it));
        self.losing = union([&self.losing, &other.losing]);
        self.repaid = union([&self.repaid, &other.repaid]);
        for (switch, scope) in other.given_up {
            let own = self.given_up.entry(switch).or_default();
            *own = union([&*own, &scope]);
        }
        self.denied.extend(other.denied);
    }
}

/// Whether a debt comes from a lost log: from its record, or from an alert, which names no step.
pub(super) fn is_inherited(is_adopted: bool, since: &Moment) -> bool {
    is_adopted || since.position == Position(0)
}

pub(super) fn only(header: &Header) -> Match {
    let host = |address| Some(Prefix::host(header.family, address).into());
    Match {
        vrf: Some(header.vrf),
        dst: host(header.dst),
        src: host(header.src),
        proto: Interval::only(header.proto.into()),
        sport: Interval::only(header.sport),
        dport: Interval::only(header.dport),
        dscp: Interval::only(header.dscp.into()),
    }
}

/// The same for any destination.
pub(super) fn fields_of(matching: &Match) -> Match {
    Match { vrf: None, dst: None, ..*matching }
}

/// Disjoint parts of a match, which hold those of its headers that differ from `hole` in their
/// source or in a number. The two must overlap.
pub(super) fn other_fields(mut whole: Match, hole: &Match) -> Vec<Match> {
    let mut parts = Vec::new();
    let numbers: [fn(&mut Match) -> &mut Interval; 4] =
        [|it| &mut it.proto, |it| &mut it.sport, |it| &mut it.dport, |it| &mut it.dscp];
    for (number, cut) in numbers.into_iter().zip(hole.intervals()) {
        let Interval { first, last } = *number(&mut whole);
        let below = (first < cut.first).then(|| Interval::new(first, cut.first - 1));
        let above = (cut.last < last).then(|| Interval::new(cut.last + 1, last));
        for side in below.into_iter().chain(above) {
            *number(&mut whole) = side;
            parts.push(whole);
        }
        *number(&mut whole) = Interval::new(first.max(cut.first), last.min(cut.last));
    }
    if let Some(cut) = hole.src {
        let mut own = whole.src.unwrap_or(Masked::new(cut.family, 0, 0));
        let open = cut.mask & !own.mask;
        for bit in (0..128).rev().map(|it| 1 << it).filter(|it| open & it != 0) {
            own.mask |= bit;
            let differing = Masked { bits: own.bits | bit & !cut.bits, ..own };
            parts.push(Match { src: Some(differing), ..whole });
            own.bits |= bit & cut.bits;
        }
    }
    parts
}

/// Tells steps apart, even those that two logs gave one position.
pub(super) fn step_of(moment: &Moment) -> (Position, u64) {
    (moment.position, moment.unix_ms)
}

/// Leaves one acceptance for each cause and each set of other fields, and none that is empty.
pub(super) fn tidy(accepted: impl IntoIterator<Item = Accepted>) -> Vec<Accepted> {
    let mut alike = BTreeMap::<_, Vec<Scope>>::new();
    for Accepted { cause, headers: Headers { matching, within, except }, shut } in accepted {
        // The scope says it all, unless the mask has gaps.
        let dst = matching.dst.filter(|it| it.as_prefix().is_none());
        alike
            .entry((cause, Match { vrf: None, dst, ..matching }, except, shut))
            .or_default()
            .push(within);
    }
    let joined = alike.into_iter().map(|((cause, matching, except, shut), scopes)| Accepted {
        cause,
        shut,
        headers: Headers { matching, within: union(&scopes), except },
    });
    joined.filter(|it| !it.headers.within.ranges().is_empty()).collect()
}
