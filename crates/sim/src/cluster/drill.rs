//! One outage, played by script on a cluster under load, to find how long it keeps changes waiting.
//!
//! The time is the simulation's, so a seed gives the same figure on any machine.

use std::collections::BTreeMap;

use super::record::Key;
use super::{ClusterRun, GATEWAYS, VERIFIERS, workload};
use crate::logs::log_nodes;
use crate::world::World;

const WARM_UP_MS: u64 = 3000;
const OUTAGE_MS: u64 = 4000;
/// Half the round trip between two sites.
const SITE_DELAY_MS: u64 = 15;

/// No outage is undone, so the cluster has to get round it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Drill {
    /// Of five log nodes, the leader is gone for good, and then its successor restarts
    RestartWithOneGone,
    /// All five log nodes lose power. The leader stays off, and another returns on an old disk
    PowerCutWithOneGone,
    /// The leader is cut off from everything
    LeaderCutOff,
    /// The leader and the gateways are cut apart, in one direction or both
    LeaderCutFromGateways,
    /// Likewise the leader and the verifiers
    LeaderCutFromVerifiers,
    /// The nodes are in three sites 30 ms apart, and the leader loses power
    LeaderLostAcrossSites,
}

use Drill::*;

/// Returns the longest that any change waited once the outage had begun, in milliseconds. Every
/// answer is checked as in any other run.
pub fn run(drill: Drill, seed: u64) -> Result<u64, String> {
    let mut world = World::new(seed);
    let log_nodes = match drill {
        RestartWithOneGone | PowerCutWithOneGone => 5,
        LeaderLostAcrossSites => log_nodes(seed),
        _ => 3,
    };
    let run =
        ClusterRun { has_gate: false, is_timed: false, ..ClusterRun::new(&world, None, log_nodes) };
    run.logs.config.lock().replicas = 2;
    if drill == LeaderCutOff {
        // A shard that the last steps didn't touch has to catch up when the leader changes.
        run.logs.config.lock().shards = Some(12);
    }
    let logs = run.logs.listed();
    if drill == LeaderLostAcrossSites {
        let sites =
            [logs.iter().map(String::as_str).collect(), VERIFIERS.to_vec(), GATEWAYS.to_vec()];
        let sites = sites
            .into_iter()
            .flat_map(|names| names.into_iter().map(String::from).zip((0..3).cycle()));
        world.network.set_sites(sites.collect(), SITE_DELAY_MS);
    }
    run.start_all(&mut world);
    let mut waits = Waits::default();
    waits.play(&mut world, &run, WARM_UP_MS)?;
    logs.iter().for_each(|name| world.disk(name).take_copy());
    let more_ms = world.dice.within(500, 1000);
    waits.play(&mut world, &run, more_ms)?;
    waits.longest_ms = 0;

    let leader = || run.logs.leader().ok_or("there is no leader");
    let first = leader()?;
    let cut = |world: &World, peers: &[&str], ways: [bool; 2]| {
        for peer in peers {
            world.network.set_blocked(&first, peer, ways[0]);
            world.network.set_blocked(peer, &first, ways[1]);
        }
    };
    let ways = [[true, true], [true, false], [false, true]][seed as usize % 3];
    match drill {
        RestartWithOneGone => {
            world.cut_power(&first);
            waits.play(&mut world, &run, 1000)?;
            let second = leader()?;
            world.kill(&second);
            world.start(&second);
            waits.play(&mut world, &run, 1000)?;
            // The restarted node must by now stand in for a third.
            let third = logs.iter().find(|it| ![&first, &second].contains(it));
            world.cut_power(third.expect("there are five"));
        }
        PowerCutWithOneGone => {
            logs.iter().for_each(|name| world.cut_power(name));
            let rest: Vec<_> =
                logs.iter().map(String::as_str).filter(|name| *name != first).collect();
            world.disk(world.dice.pick(&rest)).replace(true);
            rest.iter().for_each(|name| world.start(name));
        }
        LeaderCutOff => {
            let logs: Vec<_> = logs.iter().map(String::as_str).collect();
            cut(&world, &[&logs[..], &VERIFIERS, &GATEWAYS].concat(), [true; 2]);
        }
        LeaderCutFromGateways => cut(&world, &GATEWAYS, ways),
        LeaderCutFromVerifiers => cut(&world, &VERIFIERS, ways),
        LeaderLostAcrossSites => world.cut_power(&first),
    }
    tracing::warn!(ms = world.now_ms, ?drill, first, "outage");
    waits.play(&mut world, &run, OUTAGE_MS)?;
    run.record.lock().is_closed = true;
    while !run.record.lock().is_answered() {
        waits.play(&mut world, &run, 100)?;
        if world.now_ms > 30_000 {
            return Err(format!("changes are still unanswered{}", run.logs.describe()));
        }
    }
    let checked = run.record.lock().check(&run.network, &workload::base(false), false);
    checked.map(|()| waits.longest_ms).map_err(|error| format!("{error:#}"))
}

#[derive(Default)]
struct Waits {
    sent_at_ms: BTreeMap<Key, u64>,
    longest_ms: u64,
}

impl Waits {
    fn play(&mut self, world: &mut World, run: &ClusterRun, length_ms: u64) -> Result<(), String> {
        for _ in 0..length_ms {
            world.step();
            run.failures.check(world.now_ms)?;
            if world.now_ms.is_multiple_of(5) {
                let record = run.record.lock();
                for (key, _) in record.sent.iter().filter(|(_, sent)| sent.verdicts.is_empty()) {
                    let since_ms = *self.sent_at_ms.entry(*key).or_insert(world.now_ms);
                    self.longest_ms = self.longest_ms.max(world.now_ms - since_ms);
                }
            }
        }
        Ok(())
    }
}
