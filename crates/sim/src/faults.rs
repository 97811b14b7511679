//! Draws faults, lets them overlap, and undoes each after a while.
//!
//! Any number of processes may be down or cut off at once. The one limit is the log's own: a second
//! disk is not lost, rolled back or damaged until the first has been mended. Each seed leaves out
//! some kinds of fault, so that the rarer effects of the others get their turn.

use std::collections::BTreeMap;

use clap::ValueEnum;
use futures::FutureExt;
use hopcheck_log::Log;

use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Fault {
    Kill,
    /// A log node hands over leadership and stops, as on SIGTERM.
    Terminate,
    PowerLoss,
    PowerLossInAWrite,
    PowerLossOfAll,
    Pause,
    Isolate,
    Deafen,
    Mute,
    CutOneLink,
    ResetLinks,
    BadWeather,
    SlowDisk,
    FullDisk,
    EmptyDisk,
    OldDisk,
    DamagedDisk,
}

use Fault::*;

enum Undo {
    Start(String),
    Restart(String),
    Unblock(String, String),
    Weather,
    Disk(String),
}

/// Whom faults can strike just now.
pub struct Targets {
    pub logs: Vec<String>,
    pub others: Vec<String>,
    pub leader: Option<String>,
    pub handles: BTreeMap<String, Log>,
}

pub struct Faults {
    kinds: Vec<Fault>,
    most_gap_ms: u64,
    next_at_ms: u64,
    undos: Vec<(u64, Undo)>,
    /// The node whose disk may lack something that it had promised.
    pub unmended: Option<String>,
    pub counts: BTreeMap<Fault, u64>,
}

impl Faults {
    pub fn new(world: &World) -> Self {
        let dice = &world.dice;
        let all = Fault::value_variants().iter().copied();
        let kinds = all.filter(|kind| *kind == Kill || dice.percent(60)).collect();
        let (most_gap_ms, next_at_ms) = (dice.pick(&[400, 1000, 2500]), dice.within(0, 1000));
        Self {
            kinds,
            most_gap_ms,
            next_at_ms,
            undos: Vec::new(),
            unmended: None,
            counts: BTreeMap::new(),
        }
    }

    /// Runs one millisecond of the world, with new faults if there are `targets`.
    pub fn step(&mut self, world: &mut World, targets: Option<impl FnOnce() -> Targets>) {
        for name in world.step() {
            self.later(world, Undo::Start(name));
        }
        let now_ms = world.now_ms;
        let is_over = targets.is_none();
        for (_, undo) in self.undos.extract_if(.., |(at_ms, _)| *at_ms <= now_ms || is_over) {
            match undo {
                Undo::Start(name) => world.start(&name),
                Undo::Restart(name) => {
                    world.kill(&name);
                    world.start(&name);
                }
                Undo::Unblock(from, to) => world.network.set_blocked(&from, &to, false),
                Undo::Weather => world.network.set_weather(0, 0),
                Undo::Disk(name) => {
                    let Some(disk) = world.try_disk(&name) else { continue };
                    let mut disk = disk.state();
                    (disk.is_full, disk.most_sync_ms, disk.fuse) = (false, 2, None);
                }
            }
        }
        if let Some(targets) = targets.filter(|_| now_ms >= self.next_at_ms) {
            // Sometimes at once, since the worst cases need two faults close together.
            let most_ms = if world.dice.percent(30) { 30 } else { self.most_gap_ms };
            self.next_at_ms = now_ms + world.dice.within(1, most_ms);
            self.strike(world, &targets());
        }
    }

    /// Pauses or kills each of these, for some milliseconds.
    pub fn stop_for(&mut self, world: &mut World, names: &[&str], ms: std::ops::Range<u64>) {
        let at_ms = world.now_ms + world.dice.within(ms.start, ms.end);
        for &name in names {
            if world.dice.percent(50) {
                world.pause(name)
            } else {
                world.kill(name)
            }
            self.undos.push((at_ms, Undo::Start(name.into())));
        }
    }

    fn later(&mut self, world: &World, undo: Undo) {
        let at_ms = self.end_ms(world);
        self.undos.push((at_ms, undo));
    }

    fn end_ms(&self, world: &World) -> u64 {
        world.now_ms + world.dice.within(1, world.dice.pick(&[50, 400, 2000]))
    }

    fn strike(&mut self, world: &mut World, targets: &Targets) {
        let dice = world.dice.clone();
        let fault = dice.pick(&self.kinds);
        let everyone = [&targets.logs[..], &targets.others].concat();
        let needs_disk = fault >= SlowDisk || fault == PowerLossInAWrite;
        let name = match targets.leader.clone().filter(|leader| targets.logs.contains(leader)) {
            Some(leader) if dice.percent(35) => leader,
            _ => dice.pick(if needs_disk { &targets.logs } else { &everyone }),
        };
        if fault >= EmptyDisk && self.unmended.as_ref().is_some_and(|other| *other != name) {
            return;
        }
        tracing::warn!(ms = world.now_ms, ?fault, name, "fault");
        *self.counts.entry(fault).or_default() += 1;
        if dice.percent(30) {
            world.disk(&dice.pick(&targets.logs)).take_copy();
        }

        match fault {
            Kill => world.kill(&name),
            Terminate => {
                // Polling it once asks the log to stop.
                _ = targets.handles.get(&name).map(|log| log.shutdown().now_or_never());
                return self.later(world, Undo::Restart(name));
            }
            PowerLoss => world.cut_power(&name),
            Pause => world.pause(&name),
            PowerLossOfAll => {
                for name in everyone {
                    world.cut_power(&name);
                    self.later(world, Undo::Start(name));
                }
                return;
            }
            Isolate | Deafen | Mute | CutOneLink => {
                let peers = if fault == CutOneLink { vec![dice.pick(&everyone)] } else { everyone };
                return self.partition(world, fault, &name, peers);
            }
            ResetLinks => return world.network.reset(&name),
            BadWeather => {
                world.network.set_weather(dice.pick(&[2, 10, 80]), dice.pick(&[0, 1, 10]));
                return self.later(world, Undo::Weather);
            }
            PowerLossInAWrite | SlowDisk | FullDisk => {
                let mut disk = world.disk(&name).state();
                match fault {
                    SlowDisk => disk.most_sync_ms = dice.pick(&[20, 500]),
                    FullDisk => disk.is_full = true,
                    _ => disk.fuse = Some(dice.within(1, 30)),
                }
                return self.later(world, Undo::Disk(name));
            }
            EmptyDisk | OldDisk | DamagedDisk => {
                world.cut_power(&name);
                match fault {
                    DamagedDisk => world.disk(&name).damage(),
                    _ => world.disk(&name).replace(fault == OldDisk),
                }
                self.unmended = Some(name.clone());
            }
        }
        self.later(world, Undo::Start(name));
    }

    fn partition(&mut self, world: &World, fault: Fault, name: &str, peers: Vec<String>) {
        let at_ms = self.end_ms(world);
        for peer in peers.iter().filter(|peer| *peer != name) {
            let outward = (fault != Deafen).then_some((name, peer.as_str()));
            let inward = (fault != Mute).then_some((peer.as_str(), name));
            for (from, to) in outward.into_iter().chain(inward) {
                world.network.set_blocked(from, to, true);
                self.undos.push((at_ms, Undo::Unblock(from.into(), to.into())));
            }
        }
    }
}
