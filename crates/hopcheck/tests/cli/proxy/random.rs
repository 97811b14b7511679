//! Random writes to switches that delay, reorder and fail them, while the proxy and the leader are killed.

use std::sync::Arc;
use std::time::Duration;

use hopcheck_model::{Change, Op, Outcome, Seq, SwitchId};
use hopcheck_oracle::Oracle;
use hopcheck_proxy::p4::{Atomicity, TableEntry, UpdateKind};
use hopcheck_proxy::simulated::{Flaws, Switches};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::lab::{Controller, Lab, network, ports_of};
use super::{ENFORCE, sai};

const FLAWS: Flaws = Flaws { delay: Duration::from_millis(20), failures: 0.08, lost_answers: 0.03 };

/// The from-scratch checker on the states that the switches really had.
struct Truth {
    oracle: Oracle,
    steps: usize,
    faults: Vec<String>,
}

fn draw(device: u64, switches: &Switches, rng: &mut StdRng) -> (UpdateKind, TableEntry) {
    let ports = ports_of(device);
    let [port, other] = [(); 2].map(|()| *ports.choose(rng).unwrap());
    let entry = match rng.random_range(0..12) {
        0 => return (UpdateKind::Modify, sai::uplinks(&[port, other])),
        1 => return (UpdateKind::Modify, sai::next_hop(port, other)),
        2 => return (UpdateKind::Modify, sai::interface(port, other)),
        3 | 4 => {
            let table = ["acl_ingress_table", "acl_ingress_security_table"].choose(rng).unwrap();
            let service = sai::SERVICES.choose(rng).filter(|_| rng.random_bool(0.8));
            // Those that overlap never tie.
            let priority = 2 * rng.random_range(1..3) + i32::from(service.is_some());
            let action = ["acl_drop", "acl_forward"].choose(rng).unwrap();
            sai::acl(table, priority, service.map(|&it| (1, it)), action)
        }
        _ => {
            let dsts = [
                "0.0.0.0/0",
                "10.1.0.0/16",
                "10.1.1.0/24",
                "10.1.2.0/24",
                "10.1.2.0/25",
                "10.1.2.128/25",
            ];
            sai::route(
                dsts.choose(rng).unwrap(),
                [port, other, port, "uplinks", "drop"].choose(rng).unwrap(),
            )
        }
    };
    let key = |it: &TableEntry| TableEntry { action: None, ..it.clone() };
    let exists = switches.entries(device).iter().any(|it| key(it) == key(&entry));
    let kind = match exists ^ rng.random_bool(0.05) {
        true => *[UpdateKind::Modify, UpdateKind::Modify, UpdateKind::Delete].choose(rng).unwrap(),
        false => UpdateKind::Insert,
    };
    (kind, entry)
}

fn write_at_random(controller: &Controller, device: u64, switches: &Switches, mut rng: StdRng) {
    for _ in 0..15 {
        let count = rng.random_range(1..5);
        let updates = Vec::from_iter((0..count).map(|_| draw(device, switches, &mut rng)));
        drop(controller.write(device, &updates));
    }
}

fn play(seed: u64, settings: &str) -> (usize, Vec<String>) {
    let truth = Arc::new(Mutex::new(Truth {
        oracle: Oracle::new(network()),
        steps: 0,
        faults: Vec::new(),
    }));
    let judge = truth.clone();
    let on_change = move |device: u64, entries: &mut dyn Iterator<Item = &TableEntry>| {
        let ops = [vec![Op::Clear], sai::meaning(&Vec::from_iter(entries.cloned()))].concat();
        let truth = &mut *judge.lock();
        let found = truth.oracle.judge(&Change::new(SwitchId(device as u32), Seq(1), ops).into());
        truth.steps += 1;
        truth
            .faults
            .extend((found.outcome() != Outcome::Safe).then(|| format!("{device}: {found:?}")));
    };
    let (mut lab, mut controller) = Lab::programmed(settings, Box::new(on_change));
    let (mut rng, switches) = (StdRng::seed_from_u64(seed), lab.switches.clone());
    truth.lock().steps = 0;
    switches.set_flaws(FLAWS);
    for round in 0..6 {
        controller.atomicity = match round {
            3 => Atomicity::DataplaneAtomic,
            4 => Atomicity::RollbackOnError,
            _ => Atomicity::ContinueOnError,
        };
        let steps = truth.lock().steps + rng.random_range(1..10);
        std::thread::scope(|scope| {
            let (controller, switches) = (&controller, &switches);
            let writers = [0, 1, 2, 3].map(|device| {
                let rng = StdRng::from_rng(&mut rng);
                scope.spawn(move || write_at_random(controller, device, switches, rng))
            });
            while truth.lock().steps < steps && !writers.iter().all(|it| it.is_finished()) {
                std::thread::yield_now();
            }
            match round {
                1 => lab.cluster.change_leader(),
                2 => lab.start_proxy(&format!("{settings}\nlate_write_ms = 3000")),
                _ => {}
            }
        });
        controller = lab.controller(11 + round);
        lab.agrees();
        lab.await_trust();
    }
    let truth = truth.lock();
    (truth.steps, truth.faults.clone())
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("HOPCHECK_SEEDS").map_or(2, |it| it.parse().unwrap())
}

#[test]
fn the_record_ends_up_with_what_observed_switches_have() {
    for seed in seeds() {
        let (steps, faults) = play(seed, "");
        println!("seed {seed}: {} of {steps} installs made a fault", faults.len());
        assert!(faults.len() > 10, "these writes are harmless anyway");
    }
}

#[test]
fn enforced_switches_never_have_a_new_fault() {
    for seed in seeds() {
        let (steps, faults) = play(seed, ENFORCE);
        println!("seed {seed}: {steps} installs");
        assert_eq!(faults.first(), None, "seed {seed}");
        assert!(steps > 100, "only {steps} updates were installed");
    }
}
