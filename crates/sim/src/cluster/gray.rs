//! A cluster of five log nodes in three sites, 2 ms apart, in which nodes are slow without having failed.

use super::{ClusterRun, GATEWAYS, VERIFIERS};
use crate::Outcome;
use crate::faults::Faults;
use crate::logs::Logs;
use crate::world::World;

/// For how long a gray node may lead.
const LEFT_WITHIN_MS: u64 = 2000;
/// For how long each trouble lasts.
const TROUBLE_MS: u64 = 12_000;

type Story = (&'static str, fn(&mut Stage) -> Result<(), String>);

const STORIES: &[Story] = &[
    ("lossy_leaders", |stage| {
        stage.leave(|world, leader| world.network.set_lossy(leader, world.dice.within(5, 20)))
    }),
    ("slow_leaders", |stage| {
        stage.leave(|world, leader| slow_down(world, leader, world.dice.pick(&[200, 1000, 3000])))
    }),
    ("lossy_followers", |stage| {
        let leader = stage.leader()?;
        let follower = stage.names.iter().find(|it| **it != leader).cloned();
        stage.world.network.set_lossy(follower.as_slice(), 20);
        stage.hand_over_at_most(0, |_| {})
    }),
    ("lossy_networks", |stage| {
        stage.world.network.set_weather(0, stage.world.dice.pick(&[1, 2, 5, 10]));
        stage.hand_over_at_most(0, |_| {})
    }),
    ("slow_disks", |stage| {
        slow_down(&stage.world, &stage.names, stage.world.dice.pick(&[60, 300, 1000]));
        stage.hand_over_at_most(0, |_| {})
    }),
    ("busy_cores", |stage| {
        stage.hand_over_at_most(0, |Stage { world, names, .. }| {
            // Each stands still for a fifth of the time, and for 100 ms on average.
            for name in &*names {
                match world.dice.within(0, 399) {
                    0 => world.pause(name),
                    1..=4 => world.start(name),
                    _ => {}
                }
            }
        })
    }),
    ("lossy_offices", |stage| {
        stage.hand_over_at_most(2, |stage| {
            stage.world.network.set_lossy(stage.run.logs.leader().as_slice(), 5);
        })
    }),
];

struct Stage {
    world: World,
    run: ClusterRun,
    names: Vec<String>,
}

pub fn play(seed: u64) -> Result<Outcome, String> {
    let (name, story) = STORIES[seed as usize % STORIES.len()];
    let mut world = World::new(seed);
    let run = ClusterRun::new(&world, None, 5);
    let names = run.logs.listed();
    let everyone = names.iter().map(String::as_str).chain(VERIFIERS).chain(GATEWAYS);
    let sites = everyone.map(String::from).zip((0..3).cycle());
    for (name, site) in sites.clone() {
        let nodes = &mut run.logs.config.lock().nodes;
        nodes
            .iter_mut()
            .filter(|it| it.name == name)
            .for_each(|it| it.site = Some(site.to_string()));
    }
    world.network.set_sites(sites.collect(), 1);
    run.start_all(&mut world);
    let mut stage = Stage { world, run, names };
    (0..stage.world.dice.within(5000, 6000)).try_for_each(|_| stage.step())?;
    story(&mut stage).map_err(|error| format!("{name}: {error}"))?;

    let ended_ms = stage.world.now_ms;
    stage.world.network.set_weather(0, 0);
    afflict_the_leader(&stage.world, &stage.run.logs, false);
    stage.names.iter().for_each(|name| stage.world.start(name));
    while !stage.run.has_ended(&stage.world, ended_ms)? {
        stage.step()?;
    }
    stage.run.check()?;
    Ok(Outcome::new(&stage.world, &Faults::new(&stage.world), ended_ms, [(name, 1)]))
}

impl Stage {
    fn step(&mut self) -> Result<(), String> {
        self.world.step();
        self.run.failures.check(self.world.now_ms)
    }

    fn leader(&self) -> Result<String, String> {
        self.run.logs.leader().ok_or("there is no leader".into())
    }

    /// The leader must soon have an heir, who stays.
    fn leave(&mut self, afflict: fn(&World, &[String])) -> Result<(), String> {
        let gray = self.leader()?;
        afflict(&self.world, std::slice::from_ref(&gray));
        (0..LEFT_WITHIN_MS).try_for_each(|_| self.step())?;
        let heir = self.leader()?;
        if heir == gray {
            return Err(format!("{gray} still leads"));
        }
        (0..TROUBLE_MS).try_for_each(|_| {
            self.step()?;
            (self.leader()? == heir).then_some(()).ok_or(format!("{heir} hasn't stayed the leader"))
        })
    }

    fn hand_over_at_most(&mut self, most: u64, each_ms: fn(&mut Self)) -> Result<(), String> {
        for _ in 0..TROUBLE_MS {
            each_ms(self);
            self.step()?;
        }
        let count = handovers(&self.run.logs);
        (count <= most)
            .then_some(())
            .ok_or(format!("leaders took themselves for gray {count} times"))
    }
}

fn slow_down(world: &World, names: &[String], sync_ms: u64) {
    let disks = names.iter().filter_map(|name| world.try_disk(name));
    disks.for_each(|disk| disk.state().least_sync_ms = sync_ms);
}

/// Mends every gray node, and perhaps makes the leader one.
pub(super) fn afflict_the_leader(world: &World, logs: &Logs, is_wanted: bool) {
    world.network.set_lossy(&[], 0);
    slow_down(world, &logs.listed(), 0);
    let leader = logs.leader().filter(|_| is_wanted);
    match world.dice.percent(50) {
        true => world.network.set_lossy(leader.as_slice(), world.dice.within(5, 20)),
        false => slow_down(world, leader.as_slice(), world.dice.within(100, 1000)),
    }
}

/// By the log nodes that run now.
pub(super) fn handovers(logs: &Logs) -> u64 {
    logs.targets(Vec::new()).handles.values().map(|log| log.gray_handovers()).sum()
}
