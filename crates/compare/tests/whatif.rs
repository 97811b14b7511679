//! What-if against the from-scratch checker, which has each failure's ports really shut.

use hopcheck_compare::{Case, Features, Way, random_case};
use hopcheck_engine::{Engine, Harms, Settings};
use hopcheck_model::{
    Action, Change, Consequence, End, Failure, Failures, Header, KeyRange, Local,
};
use hopcheck_model::{
    Name, Network, Op, Parts, Path, Port, Prefix, Scope, Seq, Step, Survival, SwitchId, Tables,
    Targets,
};
use hopcheck_oracle::Oracle;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::collections::BTreeSet;

type Entry = (SwitchId, Option<Name>);

/// A random network after its steps, so that it has dead ports and faults.
struct Scene {
    case: Case,
    oracle: Oracle,
    tables: Vec<Tables>,
    entries: Vec<Entry>,
}

impl Scene {
    fn new(seed: u64, features: Features) -> Self {
        let mut case = random_case(seed, Features { no_intents: true, no_edits: true, ..features });
        let turns = std::mem::take(&mut case.turns).into_iter().filter(|it| it.way != Way::DryRun);
        case.base.extend(turns.take(seed as usize % 8).flat_map(|it| it.step.changes));
        case.base.extend(narrower_routes(&case, seed));
        let mut tables = vec![Tables::default(); case.network.switch_slots()];
        for line in &mut case.base {
            line.ops.retain(|it| !matches!(it, Op::SetLocal(_) | Op::SetUnmodelled(_)));
            line.ops.iter().for_each(|op| tables[line.switch.index()].apply(op));
        }
        let entries = case.network.switches().flat_map(|(id, it)| {
            let ports = it.edge_ports().cloned().map(Some);
            (!it.transit).then_some(None).into_iter().chain(ports).map(move |port| (id, port))
        });
        Self { entries: entries.collect(), oracle: case.oracle(), tables, case }
    }

    fn ops(&self) -> impl Iterator<Item = &Op> {
        self.case.base.iter().flat_map(|it| &it.ops)
    }

    fn answer(&self, failures: &Failures, shards: usize, settings: Settings) -> Vec<Consequence> {
        let mut targets = Targets::default();
        targets.note(self.ops());
        let load = |scope| {
            let mut engine = Engine::with_settings(self.case.network.clone(), scope, settings);
            engine.mirror(&targets);
            self.case.base.iter().for_each(|line| engine.load(line.switch, &line.ops));
            engine.finish_load();
            engine
        };
        let mut all = Harms::default();
        for range in KeyRange::cut_at(load(Scope::everything()).split_keys(shards)) {
            let (mut engine, mut harms) = (load(range.into()), Harms::default());
            let what_if = engine.what_if(failures, &[]);
            (0..what_if.pieces()).for_each(|it| what_if.work_on(it, &mut engine, &mut harms));
            all.merge(harms);
        }
        all.into_consequences(&self.case.network, failures)
    }

    /// Both ends of each route, by themselves and as each of some filters would have them.
    fn headers(&self) -> BTreeSet<Header> {
        let routes = self.oracle.routed_prefixes().into_iter();
        let plain = Vec::from_iter(routes.flat_map(|(vrf, it)| {
            [it.bits(), it.last()].map(|dst| Header::to(vrf, it.family(), dst))
        }));
        let filters = self
            .ops()
            .filter_map(|it| if let Op::SetFilter(own) = it { Some(own.matching) } else { None });
        let cubes = BTreeSet::from_iter(filters.filter_map(|it| hopcheck_tables::Cube::of(&it)));
        let filtered = cubes.iter().flat_map(|cube| {
            let routed = self
                .oracle
                .routed_prefixes()
                .into_iter()
                .map(|(vrf, prefix)| hopcheck_tables::Dest { vrf, prefix });
            routed.filter_map(|it| cube.and(&it.into())).map(|it| it.least())
        });
        let step = (plain.len() * cubes.len()).div_ceil(150).max(1);
        let all = plain
            .iter()
            .copied()
            .step_by(plain.len().div_ceil(60).max(1))
            .chain(filtered.step_by(step));
        all.filter(|it| self.case.network.has_vrf(it.vrf))
            .map(|it| Header { dst: Prefix::host(it.family, it.dst).bits(), ..it })
            .collect()
    }

    /// How a switch's route delivers a header: as its own, or on to other networks.
    fn owns_by_route(&self, id: SwitchId, header: &Header) -> Option<bool> {
        let (route, tables) = (self.oracle.route_of(id, header)?, &self.tables[id.index()]);
        let ops = tables.to_ops();
        let group = |name: &Name| {
            ops.iter().find_map(|it| match it {
                Op::SetGroup { id, ports } if id == name => Some(ports),
                _ => None,
            })
        };
        let ports = ops.iter().find_map(|it| match it {
            Op::SetRoute { vrf, dst, action } if (*vrf, *dst) == (header.vrf, route) => {
                Some(action)
            }
            _ => None,
        });
        let ports = match ports? {
            Action::Deliver => return Some(route.length() > 0),
            Action::Ports(ports) => ports,
            Action::Group(name) => group(name)?,
            _ => return None,
        };
        let is_edge = |it: &Name| ports.contains(it) && !self.is_down(id, it);
        self.case.network.switch(id).edge_ports().any(is_edge).then(|| !Local::is_summary(route))
    }

    fn is_down(&self, id: SwitchId, port: &Name) -> bool {
        let own = self.case.base.iter().filter(|it| it.switch == id).flat_map(|it| &it.ops);
        let mut states = own.filter_map(|it| match it {
            Op::SetPort { port: own, up } if own == port => Some(!up),
            _ => None,
        });
        states.next_back().unwrap_or(false)
    }
}

/// For a few addresses, routes that keep only some of the next hops of others around them.
fn narrower_routes(case: &Case, seed: u64) -> Vec<Change> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let ops = case.base.iter().flat_map(|line| line.ops.iter().map(|op| (line.switch, op)));
    let wide = Vec::from_iter(ops.filter_map(|(id, op)| match op {
        Op::SetRoute { vrf, dst, action: Action::Ports(ports) } if ports.iter().count() > 1 => {
            Some((id, *vrf, *dst, ports))
        }
        _ => None,
    }));
    let mut all = Vec::new();
    for _ in 0..seed % 4 {
        let Some(&(_, vrf, around, _)) = wide.choose(&mut rng) else { break };
        let dst = Prefix::host(around.family(), around.last());
        let covering = wide.iter().filter(|it| it.1 == vrf && it.2.covers(dst));
        for &(id, _, _, ports) in covering.choose_multiple(&mut rng, 3) {
            let action = Action::Ports(ports.iter().filter(|_| rng.random_bool(0.6)).collect());
            all.push(Change::new(id, Seq(0), vec![Op::SetRoute { vrf, dst, action }]));
        }
    }
    all
}

fn paths(oracle: &Oracle, header: &Header, entry: &Entry) -> Vec<Path> {
    oracle.trace(header, entry.clone(), 1).0.paths
}

fn ends(network: &Network, paths: &[Path], end: End) -> BTreeSet<SwitchId> {
    let last = paths.iter().filter(|it| it.end == end).filter_map(|it| it.hops.last());
    last.filter_map(|it| network.switch_id(&it.switch)).collect()
}

/// One failure, carried out.
struct Failed<'a> {
    scene: &'a Scene,
    switches: BTreeSet<SwitchId>,
    after: Oracle,
    parts: Parts,
}

impl<'a> Failed<'a> {
    fn new(scene: &'a Scene, failure: &Failure) -> Self {
        let network = &scene.case.network;
        let id = |name: &Name| network.switch_id(name).unwrap();
        let (switches, mut shut) = match failure {
            Failure::Link([switch, port, ..]) => {
                (BTreeSet::new(), vec![(id(switch), port.clone())])
            }
            Failure::Switch(name) => ([id(name)].into(), Vec::new()),
            Failure::Switches(all) => (all.iter().map(id).collect(), Vec::new()),
        };
        for &switch in &switches {
            let links = network.switch(switch).ports.iter().filter(|it| *it.1 != Port::Edge);
            shut.extend(links.map(|it| (switch, it.0.clone())));
        }
        let is_live = |(id, port): &(SwitchId, &Name)| {
            !scene.is_down(*id, port) && !shut.contains(&(*id, (*port).clone()))
        };
        let live = network.links().filter(|ends| ends.iter().all(is_live));
        let parts = Parts::of(network.switch_slots(), live.map(|ends| ends.map(|it| it.0.index())));
        let change = |(id, port)| Change::new(id, Seq(1), vec![Op::SetPort { port, up: false }]);
        let mut after = scene.oracle.clone();
        after.apply(&Step { changes: shut.into_iter().map(change).collect(), ..Step::default() });
        Self { scene, switches, after, parts }
    }

    /// The outcome for one header, whose paths from each entry were these, and whether it loses packets for a while.
    fn outcome(&self, header: &Header, before: &[Vec<Path>]) -> (Survival, bool) {
        let Scene { case: Case { network, .. }, entries, .. } = self.scene;
        let deliverers =
            BTreeSet::from_iter(before.iter().flat_map(|it| ends(network, it, End::Delivered)));
        let by_route = |id| self.scene.owns_by_route(id, header);
        let owners = BTreeSet::from_iter(
            deliverers.iter().copied().filter(|&it| by_route(it) != Some(false)),
        );
        if self.switches.iter().any(|it| owners.contains(it) || by_route(*it) == Some(true)) {
            return (Survival::Survives, false);
        }
        let wanted = if owners.is_empty() { &deliverers } else { &owners };
        let (mut worst, mut is_lossy) = (Survival::Survives, false);
        for (entry, before) in
            entries.iter().zip(before).filter(|it| !self.switches.contains(&it.0.0))
        {
            if ends(network, before, End::Delivered).is_empty() {
                continue;
            }
            let after = paths(&self.after, header, entry);
            // Where all paths were delivered, any that is lost now has come to a switch with no port left.
            is_lossy |= before.iter().all(|it| it.end == End::Delivered)
                && after.iter().any(|it| it.end == End::NoLivePort);
            if ends(network, &after, End::Delivered).is_empty() {
                let is_joined = wanted
                    .iter()
                    .any(|it| self.parts.part(it.index()) == self.parts.part(entry.0.index()));
                worst =
                    worst.max(if is_joined { Survival::NeedsNewRoutes } else { Survival::CutsOff });
            }
        }
        (worst, is_lossy)
    }
}

/// Each witness must show its outcome, and no other header a graver one. Returns how many survive, and how many don't.
fn check(seed: u64, features: Features) -> [usize; 2] {
    let scene = Scene::new(seed, features);
    let network = &scene.case.network;
    let trace = |header: Header| {
        (header, Vec::from_iter(scene.entries.iter().map(|it| paths(&scene.oracle, &header, it))))
    };
    let samples = Vec::from_iter(scene.headers().into_iter().map(trace));
    let drained = network.switches().map(|it| it.0).filter(|it| (seed >> (it.0 % 6)) & 3 == 1);
    let mut counts = [0; 2];
    for failures in
        [Failures::Each { link: true, switch: true }, Failures::Drain(drained.take(3).collect())]
    {
        let all = scene.answer(&failures, 1, Settings::default());
        let brief = |all: &[Consequence]| {
            BTreeSet::from_iter(
                all.iter().map(|it| (it.fails.to_string(), it.outcome, it.loses_packets)),
            )
        };
        assert_eq!(
            brief(&scene.answer(&failures, 3, Settings::tiny())),
            brief(&all),
            "seed {seed}"
        );
        for it in all.iter().step_by(all.len().div_ceil(24).max(1)) {
            let failed = Failed::new(&scene, &it.fails);
            if let Some(witness) = &it.witness {
                let (header, before) = trace(witness.header.resolve(network).unwrap());
                assert_eq!(failed.outcome(&header, &before).0, it.outcome, "seed {seed}: {it:#?}");
                let start = &witness.paths[0].hops[0];
                let entry = (network.switch_id(&start.switch).unwrap(), start.arrival.clone());
                let delivers = |oracle| {
                    paths(oracle, &header, &entry).iter().any(|it| it.end == End::Delivered)
                };
                assert!(
                    delivers(&scene.oracle) && !delivers(&failed.after),
                    "seed {seed}: {it:#?}"
                );
            }
            assert_eq!(
                it.witness.is_none(),
                it.outcome == Survival::Survives,
                "seed {seed}: {it:#?}"
            );
            for (header, before) in &samples {
                let (outcome, is_lossy) = failed.outcome(header, before);
                let is_within =
                    outcome <= it.outcome && !(is_lossy && it.loses_packets == Some(false));
                assert!(
                    is_within,
                    "{}seed {seed}: {outcome:?} for {:?}, but {it:?}",
                    scene.case,
                    header.named(network)
                );
            }
            counts[usize::from(it.outcome != Survival::Survives)] += 1;
        }
    }
    counts
}

fn check_seeds(count: u64, features: Features) {
    let first = std::env::var("HOPCHECK_FIRST_SEED").map_or(0, |it| it.parse().unwrap());
    let all = (first..first + count).into_par_iter().map(|seed| check(seed, features));
    let counts = all.reduce(|| [0; 2], |a, b| [a[0] + b[0], a[1] + b[1]]);
    assert!(counts.iter().all(|&it| it as u64 > count / 4), "{counts:?}");
}

#[test]
fn every_outcome_is_what_shutting_the_ports_does() {
    check_seeds(300, Features::default());
    check_seeds(100, Features { few_u_turns: true, no_rewrites: true, ..Features::default() });
}

#[test]
fn likewise_on_networks_that_nearly_work() {
    let plain = Features { no_rewrites: true, ..Features::default() };
    check_seeds(60, Features { probing: true, ..plain });
    check_seeds(30, Features { tiers: true, ..plain });
    check_seeds(60, Features { rollouts: true, ..plain });
}
