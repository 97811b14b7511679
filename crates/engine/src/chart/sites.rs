//! Where the charts leave room for root causes that aren't known yet.
//!
//! A path that meets no defect has no fault, so a cause is had only from the entries upstream of a
//! defect of its kind. Most defects can be just one cause, and are passed over once that is known.

use hopcheck_model::{End, Kind, Match, SwitchId};

use super::Charts;
use super::booths::steering;
use super::fit::Fitting;
use super::harm::Harm;
use super::heads::ChartId;
use super::marks::{Chart, Defect, Ending, Part};
use super::upstream::upstream_through;
use super::within::Within;
use crate::audit::{Cause, Quest, Site};
use crate::kinds::{ByKind, KINDS, Kinds};
use crate::store::{Dest, Plane, Side, View};
use crate::walk::{Class, Fans, Spoke, Target};

/// A climb that may come to more switches than this is taken to close any cycle.
const MOST_NEAR_A_CLIMB: usize = 256;

/// The causes of one kind that are sought, and that a defect may be behind. `None` if they can't be told.
type Room = Option<Vec<Cause>>;

const NO_ROOM: Room = Some(Vec::new());
const NO_ROOMS: ByKind<Room> = ByKind([NO_ROOM; 3]);

/// A defect, with its room for loops, black holes and inconsistencies.
struct Lead<'a> {
    defect: &'a Defect,
    rooms: ByKind<Room>,
}

impl Charts {
    /// The parts of a prefix outside which it has none of the causes that are sought.
    pub fn sites(
        &mut self,
        plane: &Plane,
        fans: &mut Fans,
        area: Dest,
        quest: &Quest,
    ) -> Vec<Site> {
        let ids = [self.heads.over(area)].into_iter().chain(self.heads.inside(area));
        let is_sound = |id: &ChartId| {
            let chart = self.sheets[*id].chart.as_ref();
            chart.is_some_and(|it| it.defects.is_empty() && it.misfits.is_empty())
        };
        let mut sites = Vec::new();
        for id in ids.filter(|id| !is_sound(id)).collect::<Vec<_>>() {
            let dest = area.max(self.heads.dest(id));
            if !plane.scope.touches(dest.vrf, dest.prefix) {
                continue;
            }
            let (fitting, sheet, _) = self.fitting(plane, fans, id);
            let misfits =
                sheet.chart.as_ref().and_then(|it| Some((it, it.few_misfits(plane, dest)?)));
            let Some((chart, misfits)) = misfits else {
                sites.extend(Site::whole(plane, dest, quest));
                continue;
            };
            let mut finder = Finder { fitting, chart, quest, sites: &mut sites };
            if misfits != [dest] {
                finder.region(dest);
            }
            misfits.into_iter().for_each(|misfit| finder.misfit(misfit));
        }
        sites
    }
}

struct Finder<'a, 'b> {
    fitting: Fitting<'a>,
    chart: &'a Chart,
    quest: &'a Quest<'a>,
    sites: &'b mut Vec<Site>,
}

impl Finder<'_, '_> {
    fn region(&mut self, dest: Dest) {
        let chart = self.chart;
        let defects: Vec<&Defect> =
            chart.defects.iter().filter(|it| it.within.may_name(dest)).collect();
        let leads: Vec<Lead> = defects.iter().map(|it| self.lead(it, None, &defects)).collect();
        let is_wide = |lead: &&Lead| lead.defect.within == Within::Anywhere;
        self.add(dest, None, &leads.iter().filter(is_wide).collect::<Vec<_>>());
        // A defect for a few headers may lead to one for all, as it climbs or changes the colour.
        let climbs = defects.iter().any(|it| !it.climbs.is_empty());
        let mut named: Vec<Match> = Vec::new();
        for lead in leads.iter().filter(|it| climbs || it.rooms != NO_ROOMS) {
            let Within::Matches(matches) = &lead.defect.within else { continue };
            for matching in matches.iter().filter(|it| dest.is_named_by(it)) {
                if !named.contains(matching) {
                    named.push(*matching);
                    let meets = |it: &&Lead| it.defect.within.overlaps(&[*matching]);
                    self.add(
                        dest,
                        Some(*matching),
                        &leads.iter().filter(meets).collect::<Vec<_>>(),
                    );
                }
            }
        }
    }

    /// With its own unfit routes taken as defects, the chart's claims hold for one address too.
    fn misfit(&mut self, dest: Dest) {
        let (chart, view) = (self.chart, self.fitting.view);
        if !dest.is_host() {
            return self.sites.extend(Site::whole(view.plane, dest, self.quest));
        }
        let class = Class::over(view.plane, dest);
        let mut own = self.fitting.unfit_routes(chart, &class.levels);
        // The address may be wanted, and then the null routes at the ends count.
        for &end in chart.ends.iter().filter(|_| chart.ending == Ending::Nowhere) {
            let fan = self.fitting.fans.of_route(view, end, class.action(Side::After, end));
            let discards = fan.end() == Some(End::Discard);
            own.extend(discards.then(|| Defect::new(end, Part::Route, Harm::LOSS)));
            let is_steered = steering(view.config(end), dest).next().is_some();
            own.extend(is_steered.then(|| Defect::new(end, Part::Filters, Harm::LOSS)));
        }
        let shared = chart.defects.iter().filter(|it| it.within.may_name(dest));
        let defects: Vec<&Defect> = shared.chain(&own).collect();
        let leads: Vec<Lead> =
            defects.iter().map(|it| self.lead(it, Some(&class), &defects)).collect();
        self.add(dest, None, &leads.iter().collect::<Vec<_>>());
    }

    /// `host` is the address, if it is a misfit's. `all` are the defects that it may meet.
    fn lead<'d>(&mut self, defect: &'d Defect, host: Option<&Class>, all: &[&Defect]) -> Lead<'d> {
        let (chart, quest, Defect { switch, harm, .. }) = (self.chart, self.quest, defect);
        let is_climbed_into = || all.iter().any(|it| it.climbs.contains(switch));
        // Nothing comes to a switch that is out of service.
        if chart.style(*switch).is_origin
            && self.fitting.view.config(*switch).entries.is_empty()
            && !(harm.contains(Harm::LOOP) || self.makes_wanted(defect))
            && !(chart.is_on_own_path(*switch) || is_climbed_into())
        {
            return Lead { defect, rooms: NO_ROOMS };
        }
        let is_entered = || {
            host.is_some()
                || chart.is_on_own_path(*switch)
                || harm.contains(Harm::BY_HEAD_ALONE) && chart.has_longer_route(*switch)
                || is_climbed_into()
        };
        let is_mixed = harm.contains(Harm::MIXED)
            || harm.contains(Harm::RETOLLED) && is_entered()
            // A leaf may have another colour there than the chart.
            || defect.climbs.iter().any(|&it| chart.is_on_own_path(it));
        let climbs = defect.climbs.iter().filter(|_| quest.kinds.contains(Kinds::LOOP));
        let cycles = climbs.map(|&to| sole_cycle(self.fitting.view, chart, all, *switch, to));
        let cycles = cycles.collect::<Option<Vec<_>>>().map(|cycles| {
            let causes = cycles.into_iter().filter(|it| !it.is_empty()).map(Cause::Cycle);
            causes.filter(|it| (quest.is_sought)(it)).collect::<Vec<_>>()
        });
        let losses = match quest.kinds.contains(Kinds::BLACK_HOLE) {
            true if host.is_none() && self.makes_wanted(defect) => None,
            true if harm.contains(Harm::LOSS) => self.losses(defect, host),
            _ => NO_ROOM,
        };
        let denies =
            if is_mixed && quest.kinds.contains(Kinds::INCONSISTENT) { None } else { NO_ROOM };
        Lead { defect, rooms: ByKind([cycles, losses, denies]) }
    }

    /// Whether the null routes at the chart's ends count for what it delivers.
    fn makes_wanted(&self, defect: &Defect) -> bool {
        self.chart.ending == Ending::Nowhere && defect.harm.contains(Harm::DELIVERS)
    }

    fn losses(&mut self, defect: &Defect, host: Option<&Class>) -> Room {
        let (view, switch) = (self.fitting.view, defect.switch);
        if defect.part != Part::Route || !defect.climbs.is_empty() || !view.config(switch).u_turns {
            return None;
        }
        let (action, prefix) = match host {
            Some(class) => class.route(Side::After, switch).map(|it| (it.0, it.1.dest)).unzip(),
            None => self.fitting.head_route_and_prefix(switch).unzip(),
        };
        let fan = self.fitting.fans.of_route(view, switch, action);
        let is_unlinked = |it: Spoke| matches!(it.to, Target::Unlinked(_));
        let unlinked = self.fitting.fans.spokes(fan).any(is_unlinked).then_some(End::UnlinkedPort);
        let end = fan.end().or(unlinked).filter(|end| end.is_lost());
        let cause = end.map(|end| Cause::Loss(switch, end, prefix.filter(|_| end == End::Discard)));
        Some(cause.into_iter().filter(|it| (self.quest.is_sought)(it)).collect())
    }

    /// Adds a site for each kind that the leads have room for.
    fn add(&mut self, dest: Dest, named: Option<Match>, leads: &[&Lead]) {
        let (chart, view, touch) = (self.chart, self.fitting.view, self.quest.touch);
        if leads.iter().all(|it| it.rooms == NO_ROOMS) {
            return;
        }
        let changed = touch.map(|it| it.switches_in(view.plane, dest));
        if changed.as_ref().is_some_and(|it| it.is_empty()) {
            return;
        }
        let all = leads.iter().map(|it| it.defect);
        for kind in KINDS {
            let open: Vec<_> = leads.iter().filter(|it| it.rooms[kind] != NO_ROOM).collect();
            if open.is_empty() {
                continue;
            }
            // Any switch may lead to a leaf's own paths, which meet no defect but that of a list.
            let is_anywhere = open.iter().any(|Lead { defect, .. }| match kind {
                Kind::Loop => false,
                Kind::BlackHole => self.makes_wanted(defect),
                _ => defect.part != Part::Route && chart.is_on_own_path(defect.switch),
            });
            let faulty = open.iter().map(|it| it.defect.switch);
            let from =
                if is_anywhere { None } else { upstream_through(view, chart, all.clone(), faulty) };
            let only = open.iter().map(|it| it.rooms[kind].clone()).collect::<Option<Vec<_>>>();
            let mut site = Site {
                dest,
                named,
                kinds: Kinds::only(kind),
                only: only.map(|it| it.concat()),
                from,
                changed: changed.clone().filter(|_| touch.is_some_and(|it| it.is_behind(kind))),
            };
            let near = site
                .changed
                .as_ref()
                .and_then(|it| upstream_through(view, chart, all.clone(), it.iter().copied()));
            if let Some(near) = near.filter(|it| !it.iter().any(|&it| chart.is_on_own_path(it))) {
                site.narrow_to(near);
            }
            self.sites.extend(site.from.as_ref().is_none_or(|it| !it.is_empty()).then_some(site));
        }
    }
}

/// The sorted switches of the one cycle that a climb can be on, or none if it can be on no cycle.
/// `None` if there may be several.
fn sole_cycle(
    view: View,
    chart: &Chart,
    defects: &[&Defect],
    from: SwitchId,
    to: SwitchId,
) -> Option<Vec<SwitchId>> {
    let climbers = || defects.iter().filter(|it| !it.climbs.is_empty());
    // From a lower rank, no path comes to a climb.
    let lowest = climbers().map(|it| chart.style(it.switch).rank).min()?;
    let (mut found, mut links, mut next) = (vec![to], Vec::new(), 0);
    while let Some(&switch) = found.get(next).filter(|_| found.len() <= MOST_NEAR_A_CLIMB) {
        next += 1;
        let ranks = lowest..chart.style(switch).rank;
        let fits = |it: &&SwitchId| ranks.contains(&chart.style(**it).rank);
        let peers = view.config(switch).peers.iter().take_while(|_| !ranks.is_empty());
        let climbs = climbers().filter(|it| it.switch == switch).flat_map(|it| &it.climbs);
        for &peer in peers.filter(fits).filter(|it| !chart.style(**it).is_origin).chain(climbs) {
            links.push((switch, peer));
            found.extend((!found.contains(&peer)).then_some(peer));
        }
    }
    (next == found.len()).then_some(())?;
    let mut cycle = Vec::from_iter(found.contains(&from).then_some(from));
    while let Some(&(switch, _)) =
        links.iter().find(|(near, far)| cycle.contains(far) && !cycle.contains(near))
    {
        cycle.push(switch);
        (cycle.len() <= 2).then_some(())?;
    }
    cycle.sort_unstable();
    (cycle.len() < 2 || !cycle.iter().any(|&it| links.contains(&(it, it)))).then_some(cycle)
}
