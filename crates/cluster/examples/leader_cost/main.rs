//! What a change costs the leader's thread and one ledger, on the wave of full-size `larkspur`.
//!
//! Arguments: changes a second, seconds, and any of `untimed`, `timed`, `agents` and `tied`. The wave
//! runs on a simulated clock, and the figures are CPU time, so a busy machine moves them little.

mod rig;

use std::collections::VecDeque;

use hopcheck_cluster::message::ToLeader;
use hopcheck_model::{Change, Op, Seq, SwitchId};
use hopcheck_order::Progress;
use hopcheck_workload::{Scenario, Shape, Spec, Timing, Workload};

use crate::rig::{ROUND_US, Rig};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROUNDS_A_REPORT: usize = 20;

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [rate, seconds] = [0, 1].map(|it| args[it].parse().expect("a rate and seconds"));
    let workload = Workload::new(Spec { shape: Shape::Larkspur, scale: 1.0, seed: 1 });
    println!("ns a change   leader   apply   files");
    for sort in &args[2..] {
        let scenario = Scenario {
            rate,
            broad: 20.0 / rate,
            timing: matches!(&**sort, "timed" | "agents").then(Timing::default),
            after: (sort == "tied").then_some(0.7),
            ..Scenario::wave(seconds)
        };
        let mut wave =
            Vec::from_iter(workload.wave().run(&scenario).into_iter().map(|it| it.change));
        let switches = workload.network().switch_slots();
        if sort == "agents" {
            wave.iter_mut().for_each(|it| it.seq = it.seq.next());
            wave.splice(..0, (0..switches as u32).map(SwitchId).map(agents_resync));
        }
        let mut rig = Rig::new(&workload);
        play(&mut rig, wave.into(), switches, (seconds * 1e6) as usize / ROUND_US as usize);
        let count = rig.answered;
        let [leader, apply, files] = rig.finish().map(|it| it.as_nanos() / count as u128);
        println!("{sort:11} {leader:8} {apply:7} {files:7}");
    }
}

fn agents_resync(switch: SwitchId) -> Change {
    let ops = vec![Op::Clear, Op::SetInterfaces(Default::default())];
    Change { resync: true, time_us: Some(0), at_us: Some(0), ..Change::new(switch, Seq(1), ops) }
}

/// Sends each change when it is due, with progress reports if they are timed.
fn play(rig: &mut Rig, mut wave: VecDeque<Change>, switches: usize, rounds: usize) {
    let (start_us, is_timed) = (rig.now_us(), wave[0].time_us.is_some());
    let (mut unsent_us, mut seqs) = (vec![VecDeque::new(); switches], vec![Seq(0); switches]);
    for change in &mut wave {
        change.time_us = change.time_us.map(|it| it + start_us as i64);
        unsent_us[change.switch.index()].extend(change.time_us);
    }
    let mut tickets = 0..;
    for round in 0..rounds {
        let mut due = Vec::new();
        while let Some(change) = wave.pop_front_if(|it| it.at_us <= Some(round as u64 * ROUND_US)) {
            seqs[change.switch.index()] = change.seq;
            unsent_us[change.switch.index()].pop_front();
            due.extend(tickets.next().map(|it| ((it, it), Change { at_us: None, ..change })));
        }
        let report = |index: usize| {
            let unsent_us = unsent_us[index].front().map_or(u64::MAX, |&it| it as u64 - 1);
            let plain =
                Progress::new(SwitchId(index as u32), unsent_us.min(rig.now_us()), seqs[index]);
            Progress { installed: Some(seqs[index]), ..plain }
        };
        let reporting = (round % ROUNDS_A_REPORT..switches).step_by(ROUNDS_A_REPORT);
        let reports = reporting.filter(|_| is_timed).map(report).collect();
        rig.run_round([ToLeader::Submit(due.into_iter().collect()), ToLeader::Progress(reports)]);
    }
}
