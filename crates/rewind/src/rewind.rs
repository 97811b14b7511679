//! Judges the past again: in time order for late reports, and in every order that the clocks allow.

use std::collections::BTreeMap;
use std::ops::Range;

use hopcheck_engine::Engine;
use hopcheck_model::{Judgement, KeyRange, Position, Scope};
use hopcheck_order::review::{Found, Review};

use crate::gather::gather;
use crate::history::{History, Record};
use crate::inert::Mix;
use crate::plan::{Ground, Job, Planner};
use crate::replay::{Order, Replay, keep_switch_order};
use crate::window::Window;
use crate::{reach, verdict};

const RECENT_US: u64 = 500_000;

impl History {
    pub(crate) fn rewind_for_reports(
        &self,
        engine: &mut Engine,
        review: &Review,
        late: &[Position],
        again: &[Position],
    ) -> Vec<Found> {
        let late = late.iter().map(|&position| (position, Ground::Late));
        let named = late.chain(again.iter().map(|&position| (position, Ground::Suspected)));
        let named = named.filter_map(|(position, ground)| Some((self.get(position)?, ground)));
        let named: Vec<_> = named.filter(|(record, _)| record.hull.is_some()).collect();
        let scope = reach::scope_of(named.iter().map(|(record, _)| record.unpack()), engine);
        self.rewind(engine, review, &named, &scope)
    }

    /// It is a rewind of its own, since it may be wide but never goes far back.
    pub(crate) fn rewind_for_close_steps(
        &self,
        engine: &mut Engine,
        review: &Review,
        fresh: &Range<Position>,
    ) -> Vec<Found> {
        // Thousands of steps can be close, so only the longest range from each key is kept.
        let (mut named, mut lasts) = (Vec::new(), BTreeMap::new());
        for own in self.between(fresh).filter(|own| own.is_timed) {
            let others = self.around(own.at_us, review.near_us);
            let shared = others.filter(|other| other.position != own.position);
            let mut is_shared = false;
            for range in shared.filter_map(|other| other.hull?.intersection(&own.hull?)) {
                let last = lasts.entry(range.first).or_insert(range.last);
                (*last, is_shared) = (range.last.max(*last), true);
                if own.hull == Some(range) {
                    break;
                }
            }
            named.extend(is_shared.then_some((own, Ground::Fresh)));
        }
        let ranges = lasts.into_iter().map(|(first, last)| KeyRange { first, last });
        let scope = ranges.flat_map(|range| engine.scope().within(range)).collect();
        self.rewind(engine, review, &named, &scope)
    }

    /// `scope` holds all the headers for which the `named` steps are in question.
    fn rewind(
        &self,
        engine: &mut Engine,
        review: &Review,
        named: &[(&Record, Ground)],
        scope: &Scope,
    ) -> Vec<Found> {
        let jobs = self.plan(engine, review, named, scope);
        let left_out = jobs.iter().filter(|(_, job)| job.is_crowded);
        let mut found: Vec<Found> = left_out.map(|(&position, _)| crowded(position)).collect();
        // Many recent steps and a few old ones mustn't take each other's headers far back.
        let at_us = |position| self.get(position).map_or(0, |record| record.at_us);
        let latest_us = jobs.keys().map(|&position| at_us(position)).max().unwrap_or(0);
        let (recent, old) = jobs.into_iter().partition(|it| at_us(it.0) + RECENT_US >= latest_us);
        found.extend([old, recent].iter().flat_map(|jobs| self.carry_out(engine, review, jobs)));
        found
    }

    fn carry_out(
        &self,
        engine: &mut Engine,
        review: &Review,
        jobs: &BTreeMap<Position, Job>,
    ) -> Vec<Found> {
        let mut found = Vec::new();
        let scopes = |job: &Job| {
            let all = job.rivalries.iter().map(|it| &it.scope).chain([&job.by_clocks]);
            all.flat_map(|scope| scope.ranges().iter().copied()).collect::<Vec<_>>()
        };
        let scope: Scope = jobs.values().flat_map(scopes).collect();
        let times = jobs.keys().filter_map(|&position| Some(self.get(position)?.at_us));
        let Some(earliest_us) = times.min() else { return found };
        let (records, has_job) = (self.since(earliest_us, review), |it| jobs.contains_key(&it));
        let mut replay = Replay::new(records, &scope, Order::Time, review, has_job, engine);
        while let Some(index) = replay.upcoming() {
            let Some(job) = jobs.get(&replay.steps[index].position) else {
                replay.pass();
                continue;
            };
            let (mut known, mut is_idle) = (Vec::new(), false);
            if job.by_clocks.ranges().is_empty() {
                replay.pass();
            } else {
                let stirs = replay.engine().0.stirs();
                let own = verdict::judge(&mut replay, &job.by_clocks, None);
                is_idle = stirs.is_some() && stirs == replay.engine().0.stirs();
                known.extend(own.iter().flat_map(|it| &it.judgement.violations).cloned());
                found.extend(own);
            }
            let mut rivalries =
                job.rivalries.iter().filter(|it| it.is_below || !is_idle).peekable();
            if rivalries.peek().is_some() {
                let (engine, steps) = replay.engine();
                let is_crowded = rivalries.clone().any(|it| !it.is_thorough);
                found.extend(is_crowded.then(|| crowded(steps[index].position)));
                for rivalry in rivalries {
                    let mut window = Window::new(engine, steps, index, &rivalry.scope, review);
                    found.extend(window.try_rivalry(rivalry, &mut known));
                }
            }
        }
        found
    }

    fn plan(
        &self,
        engine: &Engine,
        review: &Review,
        named: &[(&Record, Ground)],
        scope: &Scope,
    ) -> BTreeMap<Position, Job> {
        let Some(earliest_us) = named.iter().map(|(record, _)| record.at_us).min() else {
            return BTreeMap::new();
        };
        let records = self.since(earliest_us.saturating_sub(review.look_ahead_us()), review);
        let mut steps = gather(records.collect(), scope);
        keep_switch_order(&mut steps);
        steps.sort_by_key(|past| past.stamp.at_us);
        let places: BTreeMap<_, _> = steps.iter().map(|past| (past.position, past)).collect();
        let mut mix = Mix::new(engine, &steps);
        mix.stirred = self.stirred.take();
        let mut planner = Planner::new(engine, &mut mix, review);
        for (record, ground) in named {
            places.get(&record.position).into_iter().for_each(|past| planner.ask(past, *ground));
        }
        let jobs = planner.jobs();
        self.stirred.replace(mix.stirred);
        jobs
    }
}

fn crowded(position: Position) -> Found {
    Found { is_crowded: true, ..Found::new(position, Judgement::default()) }
}
