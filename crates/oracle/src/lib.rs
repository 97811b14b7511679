//! The from-scratch checker: a second, plain reading of what a verdict means.
//!
//! It shares only the model's types with the engine, and keeps nothing but the tables from one
//! verdict to the next. For the headers that a step can touch, it works out every finding of the
//! whole network before the step and after it, and subtracts. It is exact over all headers.
//!
//! `hop` says what one switch does, `findings` and `intents` are the rows of the definition, and
//! `confirm` walks a witness again. The rest makes that affordable.

mod bdd;
mod blocks;
mod causes;
mod confirm;
mod cut;
mod decide;
mod downstream;
mod exact;
mod findings;
mod graph;
mod hop;
mod intents;
mod limits;
mod local;
mod parts;
mod routes;
mod sets;
mod table;
mod trace;
mod witness;

pub use confirm::FalseWitness;
pub use findings::{Finding, Site};
pub use limits::Limits;

use blocks::Block;
use cut::Cut;
use decide::{Answer, Question};
use downstream::Downstream;
use exact::Exact;
use foldhash::HashMap;
use hopcheck_model::{
    Change, End, Fault, Header, Judgement, Key, KeyRange, Kind, Match, Network, Op, Prefix, Row,
    Scope, Step, SwitchId, Unmodelled, Violation, VrfId,
};
use limits::Meter;
use parts::Effort;
use rayon::prelude::*;
use sets::Sets;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// In a limit on blocks, this many that have one address each count as one.
const ADDRESSES_PER_BLOCK: usize = 16;

/// A network and its tables. A clone is cheap, and shares each switch's tables until they change.
///
/// Broad questions are answered in parallel, on rayon's current pool. Witnesses have `seq` 0.
#[derive(Clone)]
pub struct Oracle {
    cut: Cut,
    routes_per_block: usize,
    looks_downstream: bool,
    limits: Limits,
}

impl Oracle {
    pub fn new(network: Arc<Network>) -> Oracle {
        let looks_downstream = network.switch_slots() > 100;
        Oracle {
            cut: Cut::new(network),
            routes_per_block: 500_000,
            looks_downstream,
            limits: Limits::NONE,
        }
    }

    /// Past these, a verdict is `too_complex`, and [`Self::audit_as_far_as_possible`] leaves destinations
    /// out. The other questions are a test's reference, and have no limits.
    #[must_use]
    pub fn with_limits(self, limits: Limits) -> Oracle {
        Oracle { limits, ..self }
    }

    /// Sets how much is judged at a time. No answer depends on it.
    #[must_use]
    pub fn with_routes_per_block(self, routes: usize) -> Oracle {
        Oracle { routes_per_block: routes.max(1), ..self }
    }

    /// Whether to try clearing a step by the paths from its own switches, before working out the
    /// whole network's. No answer depends on it. It is on in networks of over 100 switches.
    #[must_use]
    pub fn looking_downstream_first(self, looks_downstream: bool) -> Oracle {
        Oracle { looks_downstream, ..self }
    }

    pub fn network(&self) -> &Arc<Network> {
        &self.cut.network
    }

    /// The switch's rules that the model can't express.
    pub fn unmodelled_at(&self, switch: SwitchId) -> impl Iterator<Item = &Unmodelled> {
        self.cut.table(switch).unmodelled.values().map(|rule| &**rule)
    }

    /// How many switches have rules that the model can't express. No answer allows for them.
    pub fn unmodelled_switches(&self) -> usize {
        let has_one = |(switch, table): &(SwitchId, &table::Table)| {
            let routes = table.routes.iter();
            let exits = self.cut.exits(*switch);
            let places = table
                .premises
                .keys()
                .chain(exits.bypasses.keys())
                .chain(routes.map(|it| (it.0, it.1)));
            !table.unmodelled.is_empty()
                || self.cut.outdated(*switch, places, |_| true).next().is_some()
                || self.cut.missing_routes(*switch).next().is_some()
        };
        let all = (0..self.cut.tables.len() as u32).map(SwitchId);
        all.map(|it| (it, self.cut.table(it))).filter(has_one).count()
    }

    /// Applies a line of the base.
    pub fn load(&mut self, switch: SwitchId, ops: &[Op]) {
        self.cut.apply_ops(switch, ops);
    }

    /// Applies many lines of the base, or changes that need no verdict, on all cores.
    pub fn load_all(&mut self, changes: Vec<Change>) {
        self.cut.apply_all(changes);
    }

    /// Applies a step with no verdict.
    pub fn apply(&mut self, step: &Step) {
        self.cut.apply(step);
    }

    /// Judges a step and applies it.
    pub fn judge(&mut self, step: &Step) -> Judgement {
        self.judge_within(step, &Scope::everything())
    }

    /// Judges a step for the headers that start with a destination in `scope`, and applies it.
    pub fn judge_within(&mut self, step: &Step, scope: &Scope) -> Judgement {
        let before = self.cut.clone();
        self.cut.apply(step);
        let effort = Effort::new(self.limits);
        let (Answer { topics, unexpected, forged }, _) =
            self.answer([&before, &self.cut], step, scope, &[], (&effort, usize::MAX));
        let witness = |(finding, header)| effort.witness([&self.cut, &before], &finding, &header);
        let violations = topics.into_values().filter_map(witness).collect();
        let mut judgement = Judgement { violations, unexpected, ..Judgement::default() };
        judgement.merge(Judgement::of_forged_sources(
            forged.into_values().filter_map(witness).collect(),
        ));
        if effort.has_given_up() { Judgement::too_complex() } else { judgement }
    }

    /// The kinds, apart from `known` ones, of which a step that isn't yet applied has a new finding.
    ///
    /// It works out the whole network in at most `most_blocks` blocks. If that wasn't enough to
    /// cover all headers, the kinds that it did find are the error.
    pub fn other_kinds(
        &self,
        step: &Step,
        known: &[Kind],
        most_blocks: usize,
    ) -> Result<Vec<Kind>, Vec<Kind>> {
        let (cuts, scope) = ([&self.cut, &self.after(step)], &Scope::everything());
        let is_possible = |kind| kind != Kind::Intent || self.cut.has_intents();
        let all = [Kind::Loop, Kind::BlackHole, Kind::Inconsistent, Kind::Intent];
        if all.into_iter().all(|kind| known.contains(&kind) || !is_possible(kind)) {
            return Ok(Vec::new());
        }
        let (answer, is_whole) =
            self.answer(cuts, step, scope, known, (&Effort::new(Limits::NONE), most_blocks));
        let mut kinds: Vec<_> = answer.topics.into_keys().map(|topic| topic.0).collect();
        kinds.dedup();
        kinds.retain(|kind| !known.contains(kind));
        if is_whole { Ok(kinds) } else { Err(kinds) }
    }

    /// The answer may lack `known` kinds. Also says whether `most_blocks` covered all of `scope`.
    fn answer(
        &self,
        cuts: [&Cut; 2],
        step: &Step,
        scope: &Scope,
        known: &[Kind],
        (effort, most_blocks): (&Effort, usize),
    ) -> (Answer, bool) {
        let (mut touched, bounds) = blocks::touched(cuts[0], cuts[1], step);
        let mut is_whole = true;
        if let Some(downstream) =
            Downstream::new(cuts, step, known).filter(|_| self.looks_downstream)
        {
            // An outer header may lie outside the scope of the headers under it.
            let outermost = if cuts[1].rewrites.any { &touched } else { scope };
            let blocks = self.blocks(cuts[1], [outermost, &touched], bounds);
            let doubts = AtomicUsize::new(0);
            let is_over = || doubts.load(Ordering::Relaxed) > most_blocks || effort.has_given_up();
            let unclear = effort.each_part(cuts, blocks, is_over, |sets, exact| {
                let doubt = downstream.doubt(sets, exact);
                doubts.fetch_add(usize::from(doubt.is_some()), Ordering::Relaxed);
                Some((sets.block.range, doubt?))
            });
            is_whole = !is_over();
            // If there are too many, a wrong answer most likely shows at the doubts themselves.
            let range =
                |(all, key)| if is_whole { all } else { KeyRange { first: key, last: key } };
            touched = unclear.into_iter().flatten().map(range).collect();
        }
        let (touched, bounds) = blocks::with_sources(cuts[1], touched, bounds);
        let blocks = self.blocks(cuts[1], [scope, &touched], bounds);
        let (question, begun) = (Question::new(Some(cuts[0]), cuts[1]), AtomicUsize::new(0));
        let expect: Vec<_> = step.expectations().collect();
        let forged = cuts[1].forged(&cuts[0].intents);
        // The hosts behind a tunnel end are scattered, so each is a block, and a cheap one.
        let room = most_blocks.saturating_mul(ADDRESSES_PER_BLOCK);
        let is_over = || begun.load(Ordering::Relaxed) > room || effort.has_given_up();
        let answers = effort.each_part(cuts, blocks, is_over, |sets, exact| {
            let cost = if sets.block.is_one_address() { 1 } else { ADDRESSES_PER_BLOCK };
            let has_room = begun.fetch_add(cost, Ordering::Relaxed) + cost <= room;
            has_room.then(|| question.answer(sets, exact, &expect, &forged))
        });
        let answer = answers.into_iter().flatten().fold(Answer::default(), Answer::merge);
        (answer, is_whole && !is_over())
    }

    /// Checks, before a step is applied, that each witness is made of true paths on the cut after it,
    /// and shows a new finding. It doesn't look at `seq` or at the texts for people.
    pub fn confirm(&self, step: &Step, witnesses: &[Violation]) -> Result<(), FalseWitness> {
        let after = &self.after(step);
        let (question, known) = (Question::new(Some(&self.cut), after), &mut HashMap::default());
        witnesses.iter().try_for_each(|it| confirm::confirm(question, it, known).map(drop))
    }

    /// Checks that a witness is made of true paths now, and returns the standing findings it shows.
    pub fn confirm_standing(&self, witness: &Violation) -> Result<Vec<Finding>, FalseWitness> {
        confirm::confirm(self.now(), witness, &mut HashMap::default())
    }

    /// The findings that a step, not yet applied, brings for one header.
    pub fn new_findings_of(&self, step: &Step, header: &Header) -> Vec<Finding> {
        Question::new(Some(&self.cut), &self.after(step)).for_header(header)
    }

    /// The findings that stand for one header, with its black holes even if nothing delivers it.
    pub fn all_findings_of(&self, header: &Header) -> Vec<Finding> {
        self.now().all_for_header(header)
    }

    /// Likewise, as far as the starts of these switches have them. It looks only downstream of those.
    /// `None` if that is too complex.
    pub fn findings_from(&self, header: &Header, switches: &[SwitchId]) -> Option<Vec<Finding>> {
        self.downstream(header, switches, |graph, sets| {
            let intents = self.now().intents(sets.block.range);
            let found = findings::findings(graph, sets, &intents, false);
            found.all.into_iter().map(|(finding, _)| finding).collect()
        })
    }

    /// Where and how the header's paths from the starts of these switches end. Empty if that is too complex.
    pub fn ends_from(&self, header: &Header, switches: &[SwitchId]) -> Vec<(SwitchId, End)> {
        let ends = self.downstream(header, switches, |graph, _| {
            let ends = graph.nodes.iter().flat_map(|node| {
                let taken = node.moves.iter().filter(|it| !it.when.is_empty());
                taken.filter_map(|it| Some((node.state.switch, it.to.err()?)))
            });
            ends.collect()
        });
        ends.unwrap_or_default()
    }

    /// The prefix of a switch's longest route for the header.
    pub fn route_of(&self, switch: SwitchId, header: &Header) -> Option<Prefix> {
        let host = Prefix::host(header.family, header.dst);
        Some(self.cut.table(switch).routes.longest(header.vrf, host)?.0)
    }

    fn downstream<T>(
        &self,
        header: &Header,
        switches: &[SwitchId],
        look: impl FnOnce(&graph::Graph, &mut Sets) -> T,
    ) -> Option<T> {
        let meter = Meter::new(Limits::ONE_HEADER);
        let sets = &mut Sets::of_one(header).on(&meter);
        let graph = graph::Graph::of_switches(
            &self.cut,
            sets,
            [hop::Layer::constant(header)].into(),
            |it| switches.contains(&it),
            hop::MOST_NESTED_MOVES,
        );
        let found = look(&graph, sets);
        (!meter.has_run_out()).then_some(found)
    }

    /// The findings in `scope` that an audit counts and `keep` accepts, each with one of its headers.
    pub fn standing(
        &self,
        scope: &Scope,
        keep: impl Fn(&Finding) -> bool + Sync,
    ) -> BTreeMap<Finding, Header> {
        self.standing_with(&Effort::new(Limits::NONE), scope, keep)
    }

    fn standing_with(
        &self,
        effort: &Effort,
        scope: &Scope,
        keep: impl Fn(&Finding) -> bool + Sync,
    ) -> BTreeMap<Finding, Header> {
        let blocks = self.blocks(&self.cut, [scope, scope], Match::ANY);
        let list = |sets: &mut Sets, exact: &mut Exact| self.now().list(sets, exact, &keep);
        // Of several headers the last is kept, and the least is wanted.
        effort
            .each_part([&self.cut; 2], blocks, || false, list)
            .into_iter()
            .rev()
            .flatten()
            .collect()
    }

    /// The `cause` of each line of the engine's audit, apart from those of intents. Each comes with a
    /// destination for which it stands from every range between the `cuts` that has one.
    pub fn causes(&self, cuts: &BTreeSet<Key>) -> BTreeMap<String, BTreeSet<Key>> {
        let blocks = self.blocks(&self.cut, [&Scope::everything(); 2], Match::ANY);
        let list = |sets: &mut Sets, exact: &mut Exact| {
            let graph = graph::Graph::new(&self.cut, sets, hop::Layer::first(&sets.block));
            let all = causes::causes(&graph, sets).into_iter();
            Vec::from_iter(all.map(|(cause, set)| (cause, sets.destinations(set, cuts, exact))))
        };
        let parts = Effort::new(Limits::NONE).each_part([&self.cut; 2], blocks, || false, list);
        let mut causes = BTreeMap::<_, BTreeSet<_>>::new();
        for (cause, keys) in parts.into_iter().flatten().filter(|it| !it.1.is_empty()) {
            causes.entry(cause).or_default().extend(keys);
        }
        causes
    }

    /// Every prefix that some switch has a route for.
    pub fn routed_prefixes(&self) -> BTreeSet<(VrfId, Prefix)> {
        self.cut.tables.iter().flat_map(|it| it.routes.iter()).map(|it| (it.0, it.1)).collect()
    }

    /// One standing fault for each switch that is on a loop or loses packets, and one each for dead
    /// ends, inconsistency and every broken intent.
    pub fn audit(&self) -> Vec<Fault> {
        self.audit_with(&Effort::new(Limits::NONE))
    }

    /// The same within the limits, and the prefixes that may have other faults, each with its VRF.
    pub fn audit_as_far_as_possible(&self) -> (Vec<Fault>, BTreeSet<(VrfId, Prefix)>) {
        let effort = Effort::new(self.limits);
        let faults = self.audit_with(&effort);
        let around = |KeyRange { first, last }| {
            let length = (first.dst ^ last.dst).leading_zeros().min(first.family.width().into());
            (first.vrf, Prefix::new(first.family, first.dst, length as u8))
        };
        (faults, effort.into_unfinished().into_iter().map(around).collect())
    }

    fn audit_with(&self, effort: &Effort) -> Vec<Fault> {
        let forged = self.cut.forged(&self.cut.intents);
        let is_cause = |it: &Finding| {
            !matches!((it.kind, it.row), (Kind::Loop | Kind::BlackHole, Row::From | Row::CutsOff))
                && it.intent.as_ref().is_none_or(|id| !forged.contains(id))
        };
        let mut causes = BTreeMap::new();
        for (finding, header) in self.standing_with(effort, &Scope::everything(), is_cause) {
            causes.entry(self.cause(&finding)).or_insert((finding, header));
        }
        let faults = causes.into_par_iter().filter_map(|(cause, (finding, header))| {
            let witness = effort.witness([&self.cut; 2], &finding, &header)?;
            Some(Fault::new(witness, cause))
        });
        Fault::merge(faults.collect::<Vec<_>>())
    }

    fn cause(&self, finding: &Finding) -> String {
        let name = |switch: &SwitchId| self.cut.network.switch_name(*switch);
        match (&finding.intent, &finding.site) {
            (Some(id), _) => format!("the intent {id} is broken"),
            (_, Site::Step(switch, _)) => format!("a loop runs through {}", name(switch)),
            (_, Site::Switch(switch)) => format!("{} loses packets", name(switch)),
            (_, Site::Anywhere) => "packets are sent into a dead end".to_owned(),
            _ => "some paths deliver what others deny".to_owned(),
        }
    }

    fn blocks(&self, cut: &Cut, scopes: [&Scope; 2], bounds: Match) -> Vec<Block> {
        blocks::split(cut, scopes, bounds, self.routes_per_block)
    }

    fn now(&self) -> Question<'_> {
        Question::new(None, &self.cut)
    }

    fn after(&self, step: &Step) -> Cut {
        let mut after = self.cut.clone();
        after.apply(step);
        after
    }
}
