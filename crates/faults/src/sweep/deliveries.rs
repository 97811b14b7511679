//! Has the engine say what the steps since the last sweep ceased to deliver.
//!
//! Rules only nominate destinations: those whose claim ended on a switch with filters, and those that
//! are rewritten or diverted and now have a loss. A replay then asks about each, up to a bound. Past
//! that the rules are taken at their word, and the sweep says that it is unsure.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_engine::{Bounded, Engine};
use hopcheck_model::{Edit, KeyRange, Kind, Match, Network, Op, Position, Scope, Step, SwitchId};

use super::claims::{Claims, Handling, diverts};
use super::moves::Moves;
use super::ranges::{destinations, difference, intersection, union};
use super::supply::{Source, Supplier, Unsupplied, Window, yield_now};
use super::{Sweep, stand_in};

/// The engine's visits for one sweep's replay, and again for its payments. They take some seconds.
pub(super) const MOST_VISITS: usize = 1_000_000;

/// What the engine says of one step.
#[derive(Default)]
pub(super) struct Said {
    /// What each switch claimed before it, although none of those packets were delivered.
    pub idle: BTreeMap<SwitchId, Scope>,
    /// What it lost everywhere, beside the claims that it ended.
    pub lost: Bounded,
}

#[derive(Default)]
pub(super) struct Nominations {
    steps: BTreeMap<Position, Nomination>,
    /// The destinations of the rules that were altered, and rewrite or divert on either side of that.
    indirect: Vec<KeyRange>,
    /// These may have had filters that they no longer have.
    refiltered: BTreeSet<SwitchId>,
}

#[derive(Default)]
struct Nomination {
    /// The claims that ended.
    ended: BTreeMap<SwitchId, Vec<KeyRange>>,
    /// It may have lost other destinations.
    is_suspect: bool,
}

impl Said {
    /// For a caller that has no engine to ask, or no visits left.
    pub fn nothing() -> Self {
        let lost = Bounded { unknown: Scope::everything(), ..Bounded::default() };
        Self { lost, ..Self::default() }
    }
}

impl Nominations {
    /// `is_harmful` if the step's verdict may have a black hole or a loop.
    pub fn note(
        &mut self,
        (position, step): (Position, &Step),
        moves: &Moves,
        is_harmful: bool,
        network: &Network,
    ) {
        let (mut own, known) = (Nomination::default(), self.indirect.len());
        for it in &moves.routes {
            let sides = [it.before, it.after];
            if sides.map(|it| it.is_some_and(|it| it.handling == Handling::Claims)) == [true, false]
            {
                own.ended.entry(it.switch).or_default().push(it.range);
            }
            self.indirect.extend(sides.iter().flatten().any(|it| it.rewrites).then_some(it.range));
        }
        let filters = moves.filters.iter().flat_map(|it| it.before.iter().chain(&it.after));
        for (filter, _) in filters.filter(|it| diverts(&it.0)) {
            self.indirect.extend(destinations(&filter.matching, network).ranges());
        }
        let refilters =
            |op: &Op| matches!(op, Op::SetFilter(_) | Op::DeleteFilter { .. } | Op::Clear);
        self.refiltered.extend(step.ops().filter(|it| refilters(it.1)).map(|it| it.0));
        self.refiltered.extend(step.edits.iter().filter_map(|it| match it {
            Edit::RemoveSwitch(id) | Edit::RemoveEdgePort(id, _) => Some(*id),
            _ => None,
        }));
        own.is_suspect = is_harmful || self.indirect.len() > known;
        if own.is_suspect || !own.ended.is_empty() {
            self.steps.insert(position, own);
        }
    }

    /// `now` has the sweep's tables, and `scope` its destinations.
    pub async fn ask(
        mut self,
        (sweep, window): (&Sweep, &Window),
        source: &mut Source<'_, impl Supplier>,
        (now, claims): (&mut Engine, &Claims),
        scope: &Scope,
    ) -> Result<BTreeMap<Position, Said>, Unsupplied> {
        let (failing, mut all) = (self.failing(now, claims, scope), BTreeMap::new());
        self.steps.retain(|_, it| {
            it.ended.retain(|id, _| {
                self.refiltered.contains(id)
                    || now.has_filters(*id)
                    || it.is_suspect && !failing.ranges().is_empty()
            });
            !it.ended.is_empty() || it.is_suspect && !failing.ranges().is_empty()
        });
        if self.steps.is_empty() {
            return Ok(all);
        }
        let ended = self.steps.values().flat_map(|it| it.ended.values().flatten());
        let asked = Scope::from_iter(ended.chain(failing.ranges()).copied());
        let mut engine = source.unproved_engine(asked.clone(), sweep.debts.swept, window).await?;
        let (mut visits, targets) = (MOST_VISITS, sweep.targets());
        for placed in window.steps() {
            let own = self.steps.remove(&placed.position).unwrap_or_default();
            if placed.step.footprint().touches(&asked) || targets.is_written_by(&placed.step) {
                yield_now().await;
                let said = own.apply(&mut engine, &placed.step, &failing, &mut visits);
                let Bounded { found, unknown } = &said.lost;
                if !(said.idle.is_empty() && found.is_empty() && unknown.ranges().is_empty()) {
                    all.insert(placed.position, said);
                }
            }
            if self.steps.is_empty() {
                break;
            }
        }
        Ok(all)
    }

    /// The destinations that may have been delivered with no claim, or not in spite of one, and have a loss.
    fn failing(&self, now: &Engine, claims: &Claims, scope: &Scope) -> Scope {
        if !self.steps.values().any(|it| it.is_suspect) {
            return Scope::default();
        }
        let diverted = claims.diverting.iter().map(|it| destinations(it, now.network()));
        let all = Vec::from_iter(diverted.chain([self.indirect.iter().copied().collect()]));
        let all = intersection(&union(all.iter().chain([&claims.rewritten])), scope);
        let plain = difference(&union(claims.by_switch.values()), &claims.diverted);
        // A claim that a deny makes idle may lie under a rewrite.
        let part = difference(&all, &plain);
        let rewritten = union([&claims.rewritten, &self.indirect.iter().copied().collect()]);
        let filtering = claims
            .by_switch
            .iter()
            .filter(|it| !it.1.ranges().is_empty() && now.has_filters(*it.0));
        let doubtful = intersection(&rewritten, &union(filtering.map(|it| it.1)));
        let part = union([&part, &doubtful]);
        if part.ranges().is_empty() {
            return part;
        }
        let mut wanting = now.fork();
        stand_in::want_all(&mut wanting, &part);
        wanting.classes_with(&part, |kind, _| matches!(kind, Kind::BlackHole | Kind::Loop))
    }
}

impl Nomination {
    fn apply(self, engine: &mut Engine, step: &Step, failing: &Scope, visits: &mut usize) -> Said {
        let is_asked = self.is_suspect && !failing.ranges().is_empty();
        if *visits == 0 && (is_asked || self.ended.keys().any(|&it| engine.has_filters(it))) {
            engine.apply(step);
            return Said::nothing();
        }
        let (mut said, mut delivered, mut unknown) = (Said::default(), Vec::new(), Vec::new());
        for (switch, ranges) in self.ended {
            let claimed = Scope::from_iter(ranges);
            if !engine.has_filters(switch) {
                delivered.push(claimed);
                continue;
            }
            let own = engine.delivered_by(switch, (Match::ANY, &claimed), visits);
            let used = union(own.found.values().chain([&own.unknown]));
            said.idle.extend((used != claimed).then(|| (switch, difference(&claimed, &used))));
            delivered.push(used);
            unknown.push(own.unknown);
        }
        match self.is_suspect.then(|| difference(failing, &union(&delivered))) {
            Some(part) if !part.ranges().is_empty() => {
                said.lost = engine.apply_losing(step, &part, visits)
            }
            _ => engine.apply(step),
        }
        said.lost.unknown = union(unknown.iter().chain([&said.lost.unknown]));
        said
    }
}
