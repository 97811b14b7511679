//! A draw's prefixes, in the numbers that bring it to its size.

use super::addresses::{self, AGGREGATE_BITS, DrawnBlock, HOSTS, MOST_BLOCKS};
use super::draw::{DrawnAddresses, DrawnRoutes, Families};
use super::flood::Flood;
use super::graph::Graph;
use super::specifics::{self, Blend, Extent};
use crate::fabric::{Rng, Space};
use foldhash::HashSet;
use hopcheck_model::{Family, Prefix, VrfId};
use rand::Rng as _;
use rand::seq::IndexedRandom;

const FULL_TABLE: f64 = 1.1e6;
const FULL_TABLE_ROUTERS: f64 = 16.0;
/// How many are tried, to learn how many rules each takes.
const SAMPLES: usize = 200;

/// Prefixes that are routed alike.
pub struct Announced {
    pub flood: Flood,
    pub prefixes: Vec<(VrfId, Prefix)>,
    /// Whether their origin has a null route for them.
    pub aggregates: bool,
}

pub struct RoutingPlan {
    /// The first is the main space, which has most of the classes.
    pub spaces: Vec<Space>,
    /// The first has the default routes.
    pub announced: Vec<Announced>,
    /// Those of `announced` that lie outside the blocks: full tables, and anycast.
    pub public: Vec<usize>,
    pub blocks: Vec<DrawnBlock>,
    pub blend: Blend,
}

impl RoutingPlan {
    /// With about `rules` routes.
    pub fn new(
        graph: &Graph,
        routes: &DrawnRoutes,
        scale: f64,
        rules: f64,
        rng: &mut Rng,
    ) -> RoutingPlan {
        let switches = graph.nodes.len() as f64;
        let spaces = spaces(routes, routes.vrfs.min((0.2 * rules / switches) as usize + 2));
        let defaults = spaces.iter().map(|it| (it.vrf, Prefix::all(it.family))).collect();
        let flood = Flood::everywhere(graph.outside());
        let mut plan = RoutingPlan {
            announced: vec![Announced { flood, prefixes: defaults, aggregates: false }],
            spaces,
            public: Vec::new(),
            blocks: Vec::new(),
            blend: Blend { courses: routes.courses, all_the_way: 0.0, widely: 0.0, spread: 0.0 },
        };
        let mut left = rules - plan.spaces.len() as f64 * switches;
        if routes.full_tables {
            left -= plan.add_full_tables(graph, scale, 0.6 * left, rng);
        }
        let sites = plan.add_sites(graph, routes, rng);
        let specifics = (routes.specifics * scale).max(80.0);
        left -= specifics * plan.fit_blend(graph, routes, routes.budget * left / specifics, rng);
        plan.add_blocks(graph, routes, &sites, left, rng);
        plan.deal_specifics(routes, specifics as usize);
        plan
    }

    pub fn flood(&self, block: &DrawnBlock) -> &Flood {
        &self.announced[block.flood].flood
    }

    fn announce(&mut self, flood: Flood, aggregates: bool) -> usize {
        self.announced.push(Announced { flood, prefixes: Vec::new(), aggregates });
        self.announced.len() - 1
    }

    /// The borders and the routers nearest to them have the Internet's prefixes, each by way of one
    /// border. Returns the number of rules.
    fn add_full_tables(&mut self, graph: &Graph, scale: f64, most: f64, rng: &mut Rng) -> f64 {
        let routers = (FULL_TABLE_ROUTERS * scale.powf(0.25)) as usize + 2;
        let mut carriers = 0;
        for &border in &graph.borders {
            let flood = Flood::nearest(graph, border, Some(graph.outside()), routers);
            carriers += flood.carriers(graph);
            let number = self.announce(flood, false);
            self.public.push(number);
        }
        let each = carriers as f64 / graph.borders.len() as f64;
        let count = (FULL_TABLE * scale.powf(0.75)).min(most / each).max(40.0) as usize;
        let other = self.spaces.iter().rfind(|it| it.vrf == VrfId(0)).expect("the default VRF");
        let mut seen = HashSet::default();
        while seen.len() < count {
            let family = if rng.random_bool(0.82) { self.spaces[0].family } else { other.family };
            let prefix = addresses::public_prefix(family, rng);
            if seen.insert(prefix) {
                let by = *self.public.choose(rng).expect("a draw has borders");
                self.announced[by].prefixes.push((VrfId(0), prefix));
            }
        }
        count as f64 * each
    }

    /// Prefixes that every switch has, each by way of the nearest of a few sites. Where the borders lie
    /// apart they are those sites, and many prefixes share a set of them.
    pub fn add_anycast(&mut self, graph: &mut Graph, rules: f64, rng: &mut Rng) {
        let count = (rules / graph.nodes.len() as f64).ceil() as usize;
        let is_peering = graph.borders.len() > 8;
        let (sites, sets) =
            if is_peering { (&graph.borders, count.div_ceil(8)) } else { (&graph.sites, count) };
        let some = |_| {
            let size = rng.random_range(2..=12);
            sites.choose_multiple(rng, size).copied().collect()
        };
        let sets: Vec<_> = (0..sets).map(some).collect();
        let floods =
            graph.add_roots(&sets).map(|root| self.announce(Flood::everywhere(root), false));
        let (floods, main): (Vec<_>, _) = (floods.collect(), self.spaces[0]);
        for (number, &flood) in floods.iter().cycle().take(count).enumerate() {
            let address = addresses::outside_address(main.family, 2000 + number as u16);
            self.announced[flood].prefixes.push((main.vrf, address));
        }
        self.public.extend(floods);
    }

    /// Two floods for each site: under its area's aggregate if there are any, and under the default.
    /// They are sorted by area.
    fn add_sites(&mut self, graph: &Graph, routes: &DrawnRoutes, rng: &mut Rng) -> Vec<Site> {
        let count = (graph.nodes.len() as f64 * routes.carried).ceil() as usize;
        let areas = if routes.addresses == DrawnAddresses::Aggregated {
            graph.nodes.len().isqrt()
        } else {
            0
        };
        let hubs: Vec<_> = graph.relays.choose_multiple(rng, areas).copied().collect();
        let hubs: Vec<_> = hubs
            .into_iter()
            .map(|hub| (hub, self.announce(Flood::everywhere(hub), true)))
            .collect();
        let mut sites = Vec::new();
        for &site in &graph.sites {
            let flood = |cover| Flood::nearest(graph, site, Some(cover), count).past_neighbours();
            let nearness = |hub: usize| (graph.distances(site)[hub], super::graph::mix(site, hub));
            let area = hubs.iter().min_by_key(|hub| nearness(hub.0));
            let alone = self.announce(flood(graph.outside()), false);
            let in_area = area.map_or(alone, |hub| self.announce(flood(hub.0), false));
            sites.push(Site { area: area.map(|hub| hub.1), alone, in_area });
        }
        sites.sort_by_key(|site| site.area);
        sites
    }

    /// Takes as many long and widespread prefixes as `room` rules for each allow, and returns how
    /// many rules each then has.
    fn fit_blend(&mut self, graph: &Graph, routes: &DrawnRoutes, room: f64, rng: &mut Rng) -> f64 {
        let mut cost = |extent| {
            let one = |_| {
                let is_floating = rng.random_bool(routes.floating);
                let back = rng.random_range(1..=graph.sites.len());
                let number = if is_floating { 0 } else { self.announced.len() - back };
                let (flood, course) = (&self.announced[number].flood, self.blend.course(rng));
                specifics::rules(graph, flood, course, extent, rng).len()
            };
            (0..SAMPLES).map(one).sum::<usize>() as f64 / SAMPLES as f64
        };
        let local = cost(Extent::Local);
        let far = (cost(Extent::AllTheWay) - local).max(0.01);
        let wide = (cost(Extent::Spread(routes.spread)) - local).max(1.0);
        let spare = (room - local).max(0.5);
        let for_paths = if routes.spread > 0.0 { 0.7 * spare } else { spare };
        let all_the_way = routes.all_the_way.min(for_paths / far);
        let widely = if routes.spread > 0.0 { (spare - all_the_way * far) / wide } else { 0.0 };
        let widely = widely.min(0.25);
        let all_the_way = all_the_way.min(1.0 - widely);
        self.blend = Blend { all_the_way, widely, spread: routes.spread, ..self.blend };
        local + all_the_way * far + widely * wide
    }

    fn add_blocks(
        &mut self,
        graph: &Graph,
        routes: &DrawnRoutes,
        sites: &[Site],
        rules: f64,
        rng: &mut Rng,
    ) {
        let per_aggregate = 1 << AGGREGATE_BITS;
        // Half of the blocks are dealt among the other spaces, and tenants have no aggregates.
        let tenants = self.spaces.iter().filter(|space| space.vrf != VrfId(0)).count();
        let alone = 0.5 * tenants as f64 / (self.spaces.len() - 1).max(1) as f64;
        let cost = |site: &Site| {
            let carriers = |flood: usize| self.announced[flood].flood.carriers(graph);
            let aggregate = site.area.map_or(0, |_| graph.nodes.len() / per_aggregate);
            let in_area = (carriers(site.in_area) + aggregate) as f64;
            in_area + alone * (carriers(site.alone) as f64 - in_area)
        };
        let sample: Vec<_> = sites.choose_multiple(rng, SAMPLES).map(cost).collect();
        let each = sample.iter().sum::<f64>() / sample.len() as f64;
        let count = ((rules / each) as usize).clamp(12, MOST_BLOCKS * 3 / 4);
        // By space: the next block's number, and the area of the last.
        let mut next = vec![(0usize, None); self.spaces.len()];
        for number in 0..count {
            let site = &sites[number * sites.len() / count];
            let is_main = number % 2 == 0 || self.spaces.len() == 1;
            let index = if is_main { 0 } else { rng.random_range(1..self.spaces.len()) };
            let (space, (place, last_area)) = (self.spaces[index], &mut next[index]);
            let area = site.area.filter(|_| space.vrf == VrfId(0));
            if std::mem::replace(last_area, area) != area {
                *place = place.next_multiple_of(per_aggregate);
            }
            let prefix = addresses::block_prefix(routes, space, *place);
            if let Some(area) = area.filter(|_| *place % per_aggregate == 0) {
                let whole =
                    Prefix::new(space.family, prefix.bits(), prefix.length() - AGGREGATE_BITS);
                self.announced[area].prefixes.push((space.vrf, whole));
            }
            *place += 1;
            let flood = if area.is_some() { site.in_area } else { site.alone };
            self.announced[flood].prefixes.push((space.vrf, prefix));
            let (subnets, faulty) = (routes.subnets, number < 2 || rng.random_bool(0.25));
            self.blocks.push(DrawnBlock { space, prefix, flood, specifics: 0, subnets, faulty });
        }
    }

    /// The main space has five in six. Those that float, or find no room, get blocks with no route.
    fn deal_specifics(&mut self, routes: &DrawnRoutes, count: usize) {
        let main = self.spaces[0];
        let mut left = count;
        for (is_main, share) in [(false, 1.0 / 6.0), (true, 1.0 - routes.floating)] {
            let mut blocks: Vec<_> =
                self.blocks.iter_mut().filter(|it| (it.space == main) == is_main).collect();
            let (total, places) = ((left as f64 * share) as usize, blocks.len());
            for (number, block) in blocks.iter_mut().enumerate() {
                let dealt = (number + 1) * total / places - number * total / places;
                block.specifics = dealt.min(HOSTS.len()) as u32;
                left -= block.specifics as usize;
            }
        }
        for number in 0..left.div_ceil(HOSTS.len()) {
            self.blocks.push(DrawnBlock {
                space: main,
                prefix: addresses::block_prefix(routes, main, MOST_BLOCKS - 1 - number),
                flood: 0,
                specifics: (left - number * HOSTS.len()).min(HOSTS.len()) as u32,
                subnets: routes.subnets,
                faulty: false,
            });
        }
    }
}

/// Indexes into `announced`.
struct Site {
    area: Option<usize>,
    alone: usize,
    in_area: usize,
}

/// With both families, the default VRF has both and each other VRF has one.
fn spaces(routes: &DrawnRoutes, vrfs: usize) -> Vec<Space> {
    let families = |vrf: usize| match routes.families {
        Families::Ipv4 => &Family::ALL[..1],
        Families::Ipv6 => &Family::ALL[1..],
        Families::Dual if vrf == 0 => &Family::ALL[..],
        Families::Dual => &Family::ALL[vrf % 2..][..1],
    };
    let of =
        |vrf| families(vrf).iter().map(move |&family| Space { vrf: VrfId(vrf as u32), family });
    (0..vrfs).flat_map(of).collect()
}
