//! Brings the charts in line with a step that has just been opened, and finds what they can't clear.
//!
//! A changed switch is *steady* if no defect lies below it on either side and no tail changed there.
//! Its states then have the outcomes that they had, or are entries without a fault. Otherwise a new
//! finding is had from somewhere upstream of it, and needs a defect of its kind below that.

use hopcheck_model::SwitchId;
use smallvec::SmallVec;

use super::Charts;
use super::fit::Fitting;
use super::harm::{Harm, Reach, Risk};
use super::heads::ChartId;
use super::longer::Fit;
use super::marks::{Chart, Ending};
use super::sheet::BROAD_MISS;
use super::tolls::Toll;
use super::touch::{Touch, What};
use crate::Hits;
use crate::judge::Area;
use crate::sketch::Sketcher;
use crate::store::{ClassId, Dest, Plane, Rule, Side};
use crate::walk::Fans;

impl Charts {
    /// Call it after [`Sketcher::open`], in the shard's whole scope.
    pub fn open(
        &mut self,
        plane: &Plane,
        fans: &mut Fans,
        sketcher: &mut Sketcher,
        hits: &mut Hits,
    ) {
        let delta = &plane.delta;
        self.keeps_all_ends = false;
        if !plane.settings.shortcuts {
            return;
        }
        if delta.edited
            || !delta.refiltered.is_empty()
                && (sketcher.fence() != self.fence || self.tolls.is_overgrown(&plane.settings))
        {
            self.start_afresh(plane, sketcher);
            self.open = self
                .heads
                .all()
                .map(|id| (self.heads.dest(id), id, Risk::of(Harm::ALL_KINDS)))
                .collect();
            return;
        }
        self.follow_heads(plane);
        self.touch_routes(plane);
        if !delta.refiltered.is_empty() {
            let areas = delta.matches.iter().flat_map(|matching| Area::of(plane, matching));
            let mut areas: Vec<Dest> = areas.map(|area| area.dest).collect();
            areas.sort_unstable();
            areas.dedup_by(|inside, around| around.contains(*inside));
            for &switch in delta.refiltered.iter().filter(|it| plane.network().has_switch(**it)) {
                let denies_otherwise = self.touch_filters(plane, sketcher, switch, &areas);
                hits.veil_followed += u64::from(self.follow_veils(plane, sketcher, switch));
                sketcher.stirred += u64::from(denies_otherwise && !sketcher.step.is_empty());
            }
        }
        self.keeps_all_ends =
            delta.routes.is_empty() && delta.refiltered.is_empty() && delta.everywhere;
        for place in (0..sketcher.step.switch_count()).filter(|_| delta.everywhere) {
            let switch = sketcher.step.switch(place);
            if delta.is_replugged(switch) && plane.network().has_switch(switch) {
                self.keeps_all_ends &= self.touch_ports(plane, fans, switch);
            }
        }

        let mut touches = std::mem::take(&mut self.touches);
        if let Some(scope) = &plane.detour {
            touches.retain(|it| scope.within(self.heads.dest(it.chart).range()).next().is_some());
        }
        if !plane.mirrored.is_empty() {
            touches.retain(|it| {
                plane.scope.within(self.heads.dest(it.chart).range()).next().is_some()
            });
        }
        touches.sort_by_key(|touch| touch.chart);
        let is_broad = touches.first().map(|it| it.chart) != touches.last().map(|it| it.chart)
            || delta.everywhere
            || delta.routes.first().is_some_and(|edit| edit.dest.is_root());
        let cost = if is_broad { BROAD_MISS } else { 1 };
        for touches in touches.chunk_by(|a, b| a.chart == b.chart) {
            let id = touches[0].chart;
            let (risk, is_stirred) = self.follow(plane, fans, id, touches, hits);
            sketcher.stirred += u64::from(is_stirred);
            let (head, sheet) = (self.heads.dest(id), &mut self.sheets[id]);
            let chart = sheet.chart.as_ref();
            let is_open =
                risk.in_all.is_harmful() || chart.is_some_and(|it| !it.misfits.is_empty());
            if risk.anywhere.is_harmful() || chart.is_some_and(Chart::has_many_misfits) {
                self.due.extend(sheet.miss(plane, head, cost).then_some(head));
                self.credit += if sheet.is_due { cost } else { 0 };
            } else if sheet.has_missed() && !sheet.is_due {
                sheet.is_as_drawn();
            }
            self.open.extend(is_open.then_some((head, id, risk)));
        }
        self.open.sort_unstable_by_key(|open| open.0);
        touches.clear();
        self.touches = touches;
    }

    /// Returns what bears on the step in one chart, and whether an outcome may change with no sketch
    /// to see it.
    fn follow(
        &mut self,
        plane: &Plane,
        fans: &mut Fans,
        id: ChartId,
        touches: &[Touch],
        hits: &mut Hits,
    ) -> (Risk, bool) {
        let (mut mended, keeps_all_ends) = (std::mem::take(&mut self.mended), self.keeps_all_ends);
        let (mut fitting, sheet, distances) = self.fitting(plane, fans, id);
        sheet.is_bare &= !touches.iter().any(|touch| matches!(touch.what, What::Edit(_)));
        let (mut risk, mut is_stirred) = (Risk::of(Harm::ALL_KINDS), false);
        if let Some(chart) = sheet.chart.as_mut().filter(|_| fitting.trunk.is_some()) {
            let mut reach = Reach::new(fitting.view, distances);
            let mut belows: SmallVec<[(SwitchId, Risk); 2]> = SmallVec::new();
            for &Touch { switch, .. } in touches {
                if belows.last().is_none_or(|last| last.0 != switch) {
                    belows.push((switch, reach.below(chart, switch)));
                }
            }
            let had_stray_delivery = chart.has_stray_delivery;
            let mut keeps_tails = true;
            for touch in touches {
                keeps_tails &= fitting.follow(chart, touch, &mut mended, hits);
            }
            // Once anything delivers a class, it matters where each path ends, and whether it is denied.
            let is_wanted =
                chart.ending == Ending::Nowhere && (had_stray_delivery || chart.has_stray_delivery);
            risk = Risk::of((Harm::LOSS | Harm::MIXED | Harm::DELIVERS).when(is_wanted));
            for (switch, mut below) in belows {
                // Its states past a link that no path takes may have lost their only port.
                is_stirred |= !fitting.view.config(switch).u_turns;
                below.join(&reach.below(chart, switch));
                if below.in_all.is_some() || !keeps_tails {
                    if keeps_tails && !below.anywhere.is_some() {
                        // It is steady for all other headers.
                        let in_all = reach.among(&below.within).around(chart, switch).in_all;
                        is_stirred |= !in_all.is_harmful();
                        risk.join(&Risk { anywhere: Harm::empty(), in_all, ..below });
                    } else {
                        let around = reach.around(chart, switch);
                        is_stirred |= !around.anywhere.is_harmful();
                        risk.join(&around);
                    }
                }
            }
            if keeps_all_ends
                && risk.in_all.contains(Harm::LOOP)
                && !touches.iter().any(|touch| reach.may_be_on_a_cycle(chart, touch.switch))
            {
                hits.charted_off_the_cycles += 1;
                (risk, is_stirred) = (Risk::NONE, true);
            }
            hits.charted_steady += u64::from(!risk.in_all.is_some() && !is_stirred);
            hits.charted_harmless += u64::from(!risk.in_all.is_harmful() && is_stirred);
            hits.charted_retolled += u64::from(
                risk.in_all.contains(Harm::RETOLLED) && !risk.in_all.contains(Harm::MIXED),
            );
            hits.charted_within_matches += u64::from(risk.anywhere.kinds() != risk.in_all.kinds());
            hits.charted_kinds +=
                u64::from(risk.anywhere.is_harmful() && !risk.anywhere.contains(Harm::ALL_KINDS));
        }
        if sheet.chart.as_ref().is_some_and(|it| it.is_overrun() || fitting.trunk.is_none()) {
            sheet.abandon();
            risk = Risk::of(Harm::ALL_KINDS);
        }
        self.mended = mended;
        (risk, is_stirred)
    }
}

type Mended = Vec<(ChartId, Dest)>;

impl Fitting<'_> {
    /// Says whether every class that fitted keeps its tail.
    fn follow(
        &mut self,
        chart: &mut Chart,
        touch: &Touch,
        mended: &mut Mended,
        hits: &mut Hits,
    ) -> bool {
        let (plane, switch) = (self.view.plane, touch.switch);
        let (style, is_own) = (*chart.style(switch), chart.is_on_own_path(switch));
        match touch.what {
            What::Steps | What::Route => {
                if touch.what == What::Route {
                    self.follow_route(chart, touch, mended, hits);
                }
                if chart.has_defect(switch) && !self.booths.is_plain(switch) {
                    // Which of its `out` filters count may depend on the route's live ports.
                    let defect = self.filter_defect(chart, switch);
                    chart.note(defect);
                }
                touch.what == What::Steps || !style.is_end
            }
            What::Filters { denies_otherwise } => {
                self.follow_route(chart, touch, mended, hits);
                let defect = self.filter_defect(chart, switch);
                chart.note(defect);
                if denies_otherwise {
                    let is_veiled = |dest: &Dest| self.booths.get(switch).veils(self.fence, *dest);
                    let veiled = chart.unfenced.extract_if(.., is_veiled);
                    chart.misfits.extend(veiled);
                }
                !style.is_end && !(denies_otherwise && (is_own || style.arriving == Toll::UNTOLD))
            }
            What::Class(class) => {
                self.refit_changed(chart, class, false, mended, hits);
                false
            }
            What::Edit(place) => {
                let edit = plane.delta.routes[place as usize];
                chart.note_longer_route(switch);
                let mut fits = |side: Side, route: Option<_>| {
                    route.is_none_or(|action| {
                        self.fits(plane.view(side), chart, Rule { switch, action })
                    })
                };
                // Off every leaf's own paths, one route that fits may stand in for another.
                let is_plain = fits(Side::After, edit.after)
                    && !is_own
                    && !chart.has_wide_own_paths
                    && (chart.unfenced.is_empty() || !chart.unfenced.contains(&edit.dest))
                    && (chart.misfits.is_empty() || !chart.misfits.contains(&edit.dest));
                if is_plain {
                    return !style.is_end;
                }
                let (class, trunk) = plane.routes.class_over(edit.dest);
                if chart.has_wide_own_paths && edit.before.is_none() {
                    // The prefix around it may have been a leaf until now.
                    let routes = &plane.routes;
                    let around = routes.outward(Some(trunk));
                    for id in around.take_while(|&id| Some(id) != self.trunk).collect::<Vec<_>>() {
                        self.refit(chart, ClassId::Trunk(id), mended, hits);
                    }
                }
                let fitted = edit.before.is_none_or(|action| {
                    self.fits(plane.view(Side::Before), chart, Rule { switch, action })
                });
                self.refit_changed(chart, class, fitted, mended, hits) && !style.is_end
            }
        }
    }

    fn follow_route(
        &mut self,
        chart: &mut Chart,
        touch: &Touch,
        mended: &mut Mended,
        hits: &mut Hits,
    ) {
        let (plane, switch) = (self.view.plane, touch.switch);
        let fan = self.fans.of_route(self.view, switch, self.head_route(switch));
        let defect = self.route_defect(chart, switch, fan);
        chart.note(defect);
        if plane.delta.everywhere && !chart.misfits.is_empty() {
            // An action that has only dropped ports may fit again.
            for misfit in chart.misfits.iter().copied().collect::<Vec<_>>() {
                let class = plane.routes.class_over(misfit).0;
                let (dest, rules) = plane.routes.dest_and_rules(class);
                if dest == misfit && rules.get(switch).is_some() {
                    self.refit(chart, class, mended, hits);
                }
            }
        }
    }

    /// Says whether the prefix followed the chart on both sides. `fitted` is for its changed route.
    fn refit_changed(
        &mut self,
        chart: &mut Chart,
        class: ClassId,
        fitted: bool,
        mended: &mut Mended,
        hits: &mut Hits,
    ) -> bool {
        let is_plain = self.refit(chart, class, mended, hits) == Fit::Plain;
        if is_plain && !fitted && chart.ending == Ending::Nowhere {
            // Its own paths may have delivered it, and then its losses count for this step.
            let (dest, _) = self.view.plane.routes.dest_and_rules(class);
            chart.misfits.insert(dest);
            mended.push((self.id, dest));
        }
        is_plain && fitted
    }

    fn refit(
        &mut self,
        chart: &mut Chart,
        class: ClassId,
        mended: &mut Mended,
        hits: &mut Hits,
    ) -> Fit {
        let (dest, _) = self.view.plane.routes.dest_and_rules(class);
        let fit = self.prefix(chart, class);
        hits.charted_own_paths += u64::from(fit == Fit::ByOwnPaths);
        hits.charted_unfenced += u64::from(fit == Fit::Unfenced);
        if fit == Fit::Misfit {
            hits.chart_misfit += 1;
            chart.misfits.insert(dest);
        } else if chart.misfits.contains(&dest) {
            mended.push((self.id, dest));
        }
        fit
    }
}
