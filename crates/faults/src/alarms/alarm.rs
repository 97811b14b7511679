//! One kind of finding of one verdict, and whether it still stands.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hopcheck_model::{
    End, Expect, Judgement, Kind, Match, Moment, Name, NamedHeader, Network, Position, Prefix, Row,
    Violation, Waiver,
};
use hopcheck_oracle::{Finding, Site};
use serde::{Deserialize, Serialize};

use super::due::Due;
use super::retrial::{Kept, Retrial, is_undone, link_excuses};
use super::routes::Search;
use super::sequel::{Reach, Sequel};
use super::withdrawals::Withdrawal;
use crate::alerts::Alert;
use crate::cuts::{Cut, Cuts};
use crate::probes::listed_prefixes;
use crate::waivers::{covers, is_about, still_hold};

/// After this many retrials in vain they take back less, and at last the alarm is left to audits.
const MOST_RETRIALS: usize = 8;
/// So many destinations that other changes lost may be ruled out, one retrial each.
const MOST_MISLED: usize = 256;
/// So many of the findings of a witness's header are followed.
const MOST_FINDINGS: usize = 16;
/// A finding that hasn't been shown to have had a break after this much processor time had none.
const LULLS_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Alarm {
    pub opened: Moment,
    /// It is a late finding, so the step at its position isn't its own.
    pub is_late: bool,
    /// With no paths.
    pub witness: Violation,
    /// Where the paths began.
    pub starts: Vec<Name>,
    /// What the step brought for the witness's header, from those switches. Empty if that is gone, and
    /// waivers cover what is left.
    pub findings: Vec<Place>,
    pub phase: Phase,
    /// Once it has stood long enough.
    pub alert: Option<Alert>,
    /// The last look found it covered by waivers, so its alert doesn't fire.
    pub is_waived: bool,
    /// Its verdict was expected, perhaps only because of waivers.
    #[serde(default)]
    pub is_deferred: bool,
    /// More than waivers cover its witness.
    #[serde(default)]
    pub(super) is_meant: bool,
    /// It has had an excused witness that its step took from the switch that delivered it. `None` until
    /// a build that has this field examines it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) is_homeless: Option<bool>,
    /// Since it last stood or was waived: how many retrials it has had in vain, the witnesses that
    /// weren't its own, how much of its sequel they take back, and where the last was asked for.
    #[serde(default)]
    retrials: usize,
    misled: Vec<Match>,
    #[serde(default)]
    reach: Reach,
    #[serde(default)]
    retried_at: Position,
    /// It watches a lost header while that loops instead. The loop's own verdict pages for that.
    #[serde(default)]
    pub(super) is_silent: bool,
    /// It carries on an outage that an alarm of the other kind began.
    #[serde(default)]
    pub(super) is_aftermath: bool,
    /// Another alarm carries on its witness's outage so.
    #[serde(default)]
    pub(super) has_an_aftermath: bool,
    /// It has changed its kind, to follow what its step cut off. That was by a loop, unless it says so.
    #[serde(default)]
    pub(super) is_heir: bool,
    #[serde(default)]
    pub(super) began_as_a_loss: bool,
    /// Its witness meets a dead end that a later step expected, and it is silent while that lasts.
    #[serde(default)]
    pub(super) waits_out_a_dead_end: bool,
    #[serde(default)]
    pub(super) has_a_waiting_copy: bool,
    /// It has been standing or waived since it last changed its kind.
    #[serde(default)]
    pub(super) has_stood: bool,
    /// Its step was in a part of the log that is lost, so it has only what it has `kept`.
    #[serde(default)]
    pub(super) is_adopted: bool,
    /// See [`Loss::undo`](crate::alerts::Loss::undo).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) undo: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) kept: Option<Arc<Kept>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) sequel: Option<Arc<Sequel>>,
    /// Retrials have given up since it last stood.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) search: Option<Search>,
    /// Its witness is from an audit, and may have nothing to do with its step.
    #[serde(default)]
    pub is_guess: bool,
    #[serde(default)]
    pub(super) gravity: Gravity,
    /// The waivers that were in force when it began to fire. What they cover hasn't paged.
    #[serde(default)]
    pub(super) spared_by: Vec<Name>,
    /// What was waived after it had paged, or a later change has retired. It is excused for good.
    #[serde(default)]
    pub(super) retired: Vec<Expect>,
    /// For a loop: those of them that only routes have retired.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) withdrawals: Vec<(Withdrawal, Match)>,
    /// The waivers by which it was last asked what they retire.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) waived_by: Vec<Name>,
    /// For a loop: the steps through here have been read for what they retire.
    #[serde(default)]
    pub(super) retired_through: Position,
    /// For an aftermath: the route by which its outage began.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) route: Option<Prefix>,
    /// A witness's header that wasn't cut off before its step, which the ledger may have dropped since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) was_reached: Option<NamedHeader>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Phase {
    /// Its witness is to be held against the tables around its step.
    Due,
    /// Its witness is gone or excused. The shards are to say whether the step has another.
    Retried {
        is_excused: bool,
    },
    Standing,
    /// These waivers were in force when it was found to be covered.
    Waived(Vec<Name>),
    Over,
    /// The shards can't tell whether it stands. It is left to audits, once its own routes have been tried.
    Unsettled,
}

/// A port that isn't declared may well lead to where a header belongs that nothing else delivers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Gravity {
    #[default]
    Grave,
    /// Its witness is such a dead end, and retrials are to say whether the step has any other finding.
    Unweighed,
    Mild,
}

/// A finding less its kind and header: the row, and a switch with a port or a number of ports.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Place(Row, pub Option<Name>, Option<Name>);

impl Place {
    /// Stands for any finding of a header that is too complex to follow. A real one of this row names an entry.
    const UNTOLD: Place = Place(Row::From, None, None);
}

/// Whether one of the findings may be among those that stand. What can't be told ends no alarm.
fn have_one_of(standing: &BTreeSet<Place>, findings: &[Place]) -> bool {
    let is_untold = standing.contains(&Place::UNTOLD);
    let may_stand = |it: &Place| is_untold || *it == Place::UNTOLD || standing.contains(it);
    !standing.is_empty() && findings.iter().any(may_stand)
}

/// What a round knows beside the alarm.
pub(super) struct Evidence<'a> {
    pub cuts: &'a Cuts,
    /// The latest of them, and its position.
    pub now: &'a Cut,
    pub at: Position,
    pub waivers: &'a [Waiver],
    /// The first position that the ledger has.
    pub oldest: Position,
    /// The round's processor time so far.
    pub spent: &'a dyn Fn() -> Duration,
}

impl Alarm {
    pub fn new(opened: Moment, witness: &Violation, is_late: bool) -> Self {
        let starts =
            witness.paths.iter().filter_map(|path| Some(path.hops.first()?.switch.clone()));
        let is_undeclared = witness.finding == Some(Row::DeadEnd)
            && witness.paths.iter().any(|it| it.end == End::UnlinkedPort);
        let mut witness = Violation { paths: Vec::new(), ..witness.clone() };
        witness.addresses.truncate(crate::alerts::SHOWN_ADDRESSES);
        Self {
            opened,
            is_late,
            witness,
            starts: starts.collect(),
            findings: Vec::new(),
            phase: Phase::Due,
            alert: None,
            is_waived: false,
            is_deferred: false,
            is_meant: false,
            is_homeless: None,
            retrials: 0,
            misled: Vec::new(),
            reach: Reach::default(),
            retried_at: Position(0),
            is_silent: false,
            is_aftermath: false,
            has_an_aftermath: false,
            is_heir: false,
            began_as_a_loss: false,
            waits_out_a_dead_end: false,
            has_a_waiting_copy: false,
            has_stood: false,
            is_adopted: false,
            undo: Vec::new(),
            kept: None,
            sequel: None,
            search: None,
            is_guess: false,
            gravity: if is_undeclared { Gravity::Unweighed } else { Gravity::Grave },
            spared_by: Vec::new(),
            retired: Vec::new(),
            withdrawals: Vec::new(),
            waived_by: Vec::new(),
            retired_through: Position(0),
            route: None,
            was_reached: None,
        }
    }

    pub fn deferred(self) -> Self {
        Self { is_deferred: true, ..self }
    }

    pub(super) fn waiting_copy(&self) -> Self {
        let mut copy = Self { waits_out_a_dead_end: true, findings: Vec::new(), ..self.clone() };
        copy.end(Phase::Waived(Vec::new()));
        copy
    }

    pub fn header(&self) -> &NamedHeader {
        &self.witness.header
    }

    pub(super) fn may_cut_off(&self) -> bool {
        matches!(self.witness.kind, Kind::Loop | Kind::BlackHole)
    }

    pub fn before(&self) -> Position {
        Position(self.opened.position.0.saturating_sub(1))
    }

    /// Whether the ledger lacks its step.
    pub fn is_dropped(&self, oldest: Position) -> bool {
        self.is_adopted || self.before() < oldest
    }

    /// The greatest is attended to first.
    pub fn turn(&self) -> (bool, Position) {
        (!self.is_deferred, self.opened.position)
    }

    /// How many operations it keeps.
    pub fn size(&self) -> usize {
        self.kept.as_ref().map_or(0, |it| it.size())
            + self.sequel.as_ref().map_or(0, |it| it.size())
    }

    /// Whether it fires or is waived, as these waivers would have it.
    pub fn is_settled(&self, waivers: &[Waiver]) -> bool {
        match &self.phase {
            _ if self.is_silent || self.waits_out_a_dead_end || self.is_looking_behind() => true,
            Phase::Unsettled => true,
            Phase::Waived(ids) => ids.iter().eq(waivers.iter().map(|it| &it.id)),
            _ => self.alert.is_some() && !self.is_waived,
        }
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.phase, Phase::Over | Phase::Unsettled) && !self.is_searching()
    }

    /// Whether its witness must be shown to have stood with no break.
    pub fn is_unproven(&self) -> bool {
        self.alert.is_none() || self.is_waived || self.findings.is_empty()
    }

    /// Looks at an alarm that was standing or waived.
    pub(super) fn look_again(&mut self, evidence: &Evidence) {
        if self.waits_out_a_dead_end {
            if !self.meets_a_dead_end(evidence.now) {
                (self.phase, self.waits_out_a_dead_end) = (Phase::Due, false);
            }
            return;
        }
        let is_waived =
            self.is_excused_by(evidence.waivers.iter().map(|it| &it.expect), evidence.now);
        let stands = self.stands(evidence.now);
        // A waiver may outlast the history, and the step may have been too large to keep.
        let has_its_step = self.kept.is_some() || !self.is_dropped(evidence.oldest);
        let is_all_it_has = stands && !self.is_meant && !has_its_step;
        let sequel = self.sequel.as_ref().filter(|_| self.kept.is_some() && stands);
        match &self.phase {
            _ if sequel.is_some_and(|it| it.is_behind(evidence.oldest, evidence.at)) => {
                self.phase = Phase::Due;
            }
            _ if stands && has_its_step && self.is_homeless.is_none() => self.phase = Phase::Due,
            Phase::Waived(ids)
                if *ids == evidence.waiver_ids() && (stands || self.findings.is_empty()) => {}
            _ if is_all_it_has && is_waived => _ = self.excuse(evidence.waivers),
            Phase::Waived(_) if is_all_it_has => _ = self.end(Phase::Standing),
            Phase::Standing if stands && !is_waived => {}
            _ if stands => self.phase = Phase::Due,
            _ => (self.phase, self.findings) = (Phase::Due, Vec::new()),
        }
    }

    /// Looks at an alarm that is due.
    pub(super) fn examine(&mut self, due: &Due, evidence: &Evidence) -> Option<Retrial> {
        let (step, Due { given, lulls, .. }) = (&*due.step, due);
        let (at, now) = (&evidence.cuts.at, evidence.now);
        let is_dropped = self.is_dropped(evidence.oldest);
        if self.is_heir {
            self.start_at_the_switches_of(step, now.oracle.network());
        }
        self.sequel = due.sequel.as_ref().map(|it| it.0.after(step, &it.1, evidence.cuts).into());
        let stand_in = self.kept.as_ref().filter(|_| is_dropped).map(|it| {
            let (step, before) = it.around(now);
            (step, before.after(&self.sequel.as_ref().map(|it| it.undo()).unwrap_or_default()))
        });
        let (step, before, after) = match &stand_in {
            Some((step, before)) => (step, before, now),
            None => (step, &at[&self.before()], &at[&self.opened.position]),
        };
        // Nearly every alarm of a wave ends here, after one look.
        let is_undone = |cut: &Cut| self.is_late || is_undone(step, before, cut);
        let left_of = |reach| self.sequel.as_ref().map(|it| it.left(now, reach));
        let mut sequel = left_of(self.reach).unwrap_or_default();
        if self.retrials >= MOST_RETRIALS && self.is_looking_behind() {
            return self.end(Phase::Over);
        }
        if self.retrials >= MOST_RETRIALS && !sequel[0].is_empty() {
            (self.reach, self.retrials) = (Reach::short_of(&sequel[0]), 1);
            sequel = left_of(self.reach).unwrap_or_default();
        }
        let has_sequel = !sequel[0].is_empty();
        let (is_left, standing) = (has_sequel || !is_undone(now), self.findings_at(now));
        if !is_left && standing.is_empty() {
            self.kept = None;
            return self.end(Phase::Over);
        }
        // A link's declaration ends with its addresses, which may be before its loss falls due.
        let ended = evidence.cuts.ended_links(self.before()).filter(|_| !is_dropped);
        let mut own = given.own.clone();
        own.extend(self.rightful_links(ended.cloned(), before, evidence));
        if !is_dropped && !self.is_late {
            self.kept = Some(Kept::new(step, [before, now], &own).into());
            let is_reached = self.witness.kind == Kind::Loop && !self.is_cut_off(before);
            self.was_reached = is_reached.then(|| self.header().clone());
        }
        let is_known = is_dropped && have_one_of(&standing, &self.findings);
        let findings = match self.is_heir {
            _ if is_known => self.findings.clone(),
            true if self.is_looking_behind() && self.has_a_home(before, now) == Some(true) => {
                Vec::new()
            }
            true => self.inherited([before, after], is_dropped),
            false => self.brought(before, after),
        };
        let (undone, others): (Vec<_>, Vec<_>) =
            lulls.iter().map(|lull| &at[lull]).partition(|cut| is_undone(cut));
        let end = (evidence.spent)() + LULLS_TIME;
        let has_lapsed = |cuts: &[&Cut]| {
            let mut cuts = cuts.iter().take_while(|_| (evidence.spent)() < end);
            let at = if self.is_heir { Self::cut_off_either_way } else { Self::findings_at };
            cuts.any(|cut| findings.is_empty() || !have_one_of(&at(self, cut), &findings))
        };
        let was_undone = has_lapsed(&undone);
        let is_foreign = findings.is_empty() || was_undone || has_lapsed(&others);
        let lasts = !is_foreign && have_one_of(&standing, &findings);
        let header = self.header().resolve(now.oracle.network());
        let is_retired = header.zip(due.sequel.as_ref()).is_some_and(|it| it.1.1.retires(&it.0));
        if lasts && is_retired && self.outlasts_its_step(&findings, now) {
            let own = self.own_destinations(now.oracle.network());
            let kind = Kind::BlackHole;
            self.retired.extend(own.map(|matching| Expect { kind, matching, intent: None }));
        }
        let links = header.iter().flat_map(|it| evidence.cuts.local.holding(it));
        let mut excuses =
            self.rightful_links(links.filter_map(|it| it.expectation()), before, evidence);
        excuses.extend(own.iter().chain(&self.retired).cloned());
        self.is_meant = self.is_excused_by(excuses.iter(), now);
        excuses.extend(evidence.waivers.iter().map(|it| it.expect.clone()));
        excuses.retain(|it| is_about(it, &self.witness));
        let is_excused = self.is_excused_by(excuses.iter(), now);
        // The shards needn't be asked if a verdict was exact about what these waivers cover.
        let is_covered = excuses.iter().any(|it| it.matching == Match::ANY)
            || self.is_deferred
                && !self.is_late
                && !is_dropped
                && still_hold(&given.waived, evidence.waivers);
        self.findings = if lasts { findings } else { Vec::new() };
        let is_homeless = self.is_homeless == Some(true)
            || is_excused && self.may_cut_off() && self.has_a_home(before, after) == Some(false);
        self.is_homeless = Some(is_homeless);
        let may_weigh =
            is_left && !self.is_guess && self.alert.is_none() && self.retrials < MOST_RETRIALS;
        let weighs = lasts && !is_excused && self.gravity == Gravity::Unweighed && may_weigh;
        // A retrial wasn't in vain if its witness has been mended since, or can be ruled out.
        let is_mended = standing.is_empty() && self.retried_at < evidence.at;
        let is_ruled_out = is_foreign
            && self.is_whole()
            && !self.is_looking_behind()
            && !sequel[0].is_empty()
            && Reach::short_of(&sequel[0]) == Reach::Nothing
            && self.misled.len() < MOST_MISLED;
        let is_vain = self.retrials == 0 || !(is_mended || is_ruled_out);
        match (lasts, is_excused) {
            _ if weighs => self.misled.extend(self.own_destinations(now.oracle.network())),
            (true, false) => return self.end(Phase::Standing),
            (false, _) if was_undone && !has_sequel || !is_left => return self.end(Phase::Over),
            (false, _) if self.is_guess => return self.end(Phase::Over),
            _ if is_covered || !is_left || self.is_guess => return self.excuse(evidence.waivers),
            _ if self.retrials >= MOST_RETRIALS || self.search.is_some() => {
                return self.end(Phase::Unsettled);
            }
            // The last retrial's witness wasn't the step's doing, and mustn't be the next one's too.
            (false, _) if is_foreign && !is_mended && self.retrials > 0 => {
                self.misled.extend(self.own_destinations(now.oracle.network()));
            }
            _ => {}
        }
        (self.phase, self.retried_at) = (Phase::Retried { is_excused: lasts }, evidence.at);
        self.retrials += usize::from(is_vain);
        let others = [Kind::Loop, Kind::BlackHole, Kind::Inconsistent, Kind::Intent].into_iter();
        let others =
            others.filter(|&kind| kind != self.witness.kind).map(|kind| (kind, Match::ANY));
        let misled = self.misled.iter().map(|&matching| (self.witness.kind, matching));
        let passed =
            others.chain(misled).map(|(kind, matching)| Expect { kind, matching, intent: None });
        excuses.extend(passed);
        if self.witness.kind == Kind::BlackHole {
            let links = link_excuses(step, evidence.cuts).into_iter();
            excuses.extend(self.rightful_links(links, before, evidence));
        }
        let retrial =
            Retrial::new((step, was_undone), [before, now], sequel, excuses, evidence.waivers);
        Some(Retrial { weighs, ..retrial })
    }

    /// `judgement` is that of the retrial's second step.
    pub(super) fn handle_retried(
        &mut self,
        retrial: &Retrial,
        judgement: &Judgement,
        network: &Network,
    ) {
        let is_open = |witness: &&Violation| {
            witness.topic() == self.witness.topic()
                && !covers(retrial.redo.expect.iter(), witness, witness.header.resolve(network))
        };
        let witnesses = || judgement.violations.iter().chain(&judgement.suspected);
        // What is left may be covered by no more than waivers.
        let is_excused = self.phase == (Phase::Retried { is_excused: true })
            || witnesses().any(|it| it.topic() == self.witness.topic());
        let is_too_complex = judgement.doubt == Some(hopcheck_model::Reason::TooComplex);
        match witnesses().find(is_open).map(|it| Self::new(Moment::default(), it, false)) {
            Some(other) if retrial.weighs => {
                self.misled.extend(other.own_destinations(network));
                (self.phase, self.gravity) = (Phase::Due, other.gravity);
            }
            None if retrial.weighs => {
                self.gravity = if is_too_complex { Gravity::Grave } else { Gravity::Mild };
                self.phase = Phase::Due;
            }
            Some(Self { witness, starts, gravity, .. }) => {
                self.gravity = gravity;
                let blame = self.witness.blame.take();
                (self.witness, self.starts) = (Violation { blame, ..witness }, starts);
                (self.phase, self.findings) = (Phase::Due, Vec::new());
            }
            None if is_too_complex => self.phase = Phase::Unsettled,
            None if self.may_have_been_misjudged(retrial) => _ = self.end(Phase::Unsettled),
            None if is_excused => _ = self.excuse(&retrial.waivers),
            None => _ = self.end(Phase::Over),
        }
    }

    /// Whether a retrial that found no loss may have missed one that matters. It passes over all declared
    /// links, and the tables may have changed since it was made up. Waivers have it made again.
    fn may_have_been_misjudged(&self, retrial: &Retrial) -> bool {
        self.witness.kind == Kind::BlackHole
            && (self.alert.is_some() || self.is_meant)
            && retrial.waivers.iter().all(|it| it.expect.kind != Kind::BlackHole)
    }

    fn end(&mut self, phase: Phase) -> Option<Retrial> {
        // Retrials that have left its sequel out can't tell that it is over.
        let is_unsettled = phase == Phase::Over && self.reach == Reach::Nothing;
        let phase = if is_unsettled { Phase::Unsettled } else { phase };
        (self.retrials, self.misled, self.reach) = Default::default();
        self.search.take_if(|_| phase != Phase::Unsettled);
        if phase == Phase::Standing && std::mem::take(&mut self.is_waived) {
            self.alert = None;
        }
        self.has_stood |= matches!(phase, Phase::Standing | Phase::Waived(_));
        self.phase = phase;
        None
    }

    /// What only its own `expect` or a link's prefix covers stays covered, so it is over.
    pub(super) fn excuse(&mut self, waivers: &[Waiver]) -> Option<Retrial> {
        let may_end = waivers.iter().any(|it| it.expect.kind == self.witness.kind);
        let ids = waivers.iter().map(|it| it.id.clone()).collect();
        self.end(if may_end { Phase::Waived(ids) } else { Phase::Over })
    }

    /// Whether the findings would stand even if its step and its sequel were taken back.
    fn outlasts_its_step(&self, findings: &[Place], now: &Cut) -> bool {
        let Some((kept, sequel)) = self.kept.as_ref().zip(self.sequel.as_ref()) else {
            return false;
        };
        let left = self.findings_at(&kept.around(now).1.after(&sequel.undo()));
        findings.iter().all(|it| *it != Place::UNTOLD && left.contains(it))
    }

    fn stands(&self, cut: &Cut) -> bool {
        !self.findings.is_empty() && have_one_of(&self.findings_at(cut), &self.findings)
    }

    /// The findings that the step brought. A header that nothing delivers has none but a dead end.
    fn brought(&self, before: &Cut, after: &Cut) -> Vec<Place> {
        let mut old = if self.is_late { BTreeSet::new() } else { self.findings_at(before) };
        old.remove(&Place::UNTOLD);
        let is_alone = self.is_late || self.witness.finding == Some(Row::DeadEnd);
        let counts = |it: &Place| !is_alone || self.witness.finding.is_none_or(|row| row == it.0);
        let mut new: Vec<Place> = self.findings_at(after).difference(&old).cloned().collect();
        new.retain(|it| *it == Place::UNTOLD || counts(it));
        // The witness's own row comes first, and then those that are slowest to go.
        new.sort_by_key(|it| (Some(it.0) != self.witness.finding, it.0 != Row::From));
        new.truncate(MOST_FINDINGS);
        new
    }

    /// With black holes even if nothing delivers the header: a prefix that is lost everywhere is lost.
    fn findings_at(&self, cut: &Cut) -> BTreeSet<Place> {
        self.places(cut, |it| (it.kind, it.intent.as_ref()) == self.witness.topic())
    }

    pub(super) fn places_cut_off(&self, cut: &Cut, kinds: &[Kind]) -> BTreeSet<Place> {
        self.places(cut, |it| it.row == Row::CutsOff && kinds.contains(&it.kind))
    }

    fn places(&self, Cut { oracle, .. }: &Cut, keep: impl Fn(&Finding) -> bool) -> BTreeSet<Place> {
        let network = oracle.network();
        let Some(header) = self.header().resolve(network) else { return BTreeSet::new() };
        let starts: Vec<_> = self.starts.iter().filter_map(|it| network.switch_id(it)).collect();
        let place = |Finding { row, site, .. }| {
            let (switch, detail) = match site {
                Site::Anywhere => return Place(row, None, None),
                Site::Switch(switch) => (switch, None),
                Site::Entry(switch, port) | Site::Step(switch, port) => (switch, port),
                Site::Spread(switch, ports) => (switch, Some(ports.to_string().into())),
            };
            Place(row, Some(network.switch_name(switch).clone()), detail)
        };
        let Some(findings) = oracle.findings_from(&header, &starts) else {
            return [Place::UNTOLD].into();
        };
        findings.into_iter().filter(keep).map(place).collect()
    }

    fn is_excused_by<'a>(&self, excuses: impl Iterator<Item = &'a Expect>, now: &Cut) -> bool {
        covers(excuses, &self.witness, self.header().resolve(now.oracle.network()))
    }

    fn is_whole(&self) -> bool {
        self.witness.addresses.iter().all(|it| !it.contains(' '))
    }

    /// The witness's prefix, if it has no longer routes inside it, or else its address.
    pub(super) fn own_destinations(&self, network: &Network) -> Option<Match> {
        let header = self.header().resolve(network)?;
        let mut listed = listed_prefixes(&self.witness).filter(|_| self.is_whole());
        let own = listed.find(|it| it.holds(header.family, header.dst));
        let host = hopcheck_model::Prefix::host(header.family, header.dst);
        Some(Match::route(header.vrf, own.unwrap_or(host)))
    }
}

impl Evidence<'_> {
    fn waiver_ids(&self) -> Vec<Name> {
        self.waivers.iter().map(|it| it.id.clone()).collect()
    }
}
