//! The designs. Each returns when every step had its answer.

use std::io::{Read, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hopcheck_engine::Engine;
use hopcheck_model::{Judgement, Step};

/// The most snapshots that are judged at once.
const SNAPSHOTS: usize = 3;

pub struct Due {
    pub at_us: u64,
    pub step: Step,
}

#[derive(Clone, Copy)]
pub struct Given {
    pub at_us: u64,
    pub is_safe: bool,
}

#[derive(Clone, Copy)]
struct Clock(Instant);

impl Clock {
    fn wait_for(self, due: &Due) {
        std::thread::sleep(Duration::from_micros(due.at_us).saturating_sub(self.0.elapsed()));
    }

    fn give(self, judgement: Judgement) -> Given {
        Given { at_us: self.0.elapsed().as_micros() as u64, is_safe: judgement.is_safe() }
    }
}

pub fn in_order(mut engine: Engine, steps: &[Due]) -> Vec<Given> {
    let clock = Clock(Instant::now());
    let judge = |due: &Due| {
        clock.wait_for(due);
        clock.give(engine.judge(&due.step))
    };
    steps.iter().map(judge).collect()
}

/// Both judge the quick steps, and a slow one falls to the first that gets to it.
pub fn replicas(engines: [Engine; 2], steps: &[Due]) -> Vec<Given> {
    let taken: Vec<_> = steps.iter().map(|_| AtomicBool::new(false)).collect();
    let clock = Clock(Instant::now());
    let run = |mut engine: Engine| -> Vec<Option<Given>> {
        let judge = |(due, taken): (&Due, &AtomicBool)| {
            clock.wait_for(due);
            let judgement = match taken.swap(true, Relaxed) {
                false => Some(engine.judge(&due.step)),
                true => (engine.inverse(&due.step), engine.judge_if_quick(&due.step)).1,
            };
            judgement.map(|it| clock.give(it))
        };
        steps.iter().zip(&taken).map(judge).collect()
    };
    let [first, second] = std::thread::scope(|threads| {
        engines.map(|engine| threads.spawn(|| run(engine))).map(|it| it.join().unwrap())
    });
    let earlier = |(a, b): (Option<Given>, _)| a.into_iter().chain(b).min_by_key(|it| it.at_us);
    first.into_iter().zip(second).map(|both| earlier(both).unwrap()).collect()
}

/// A step that isn't quick is taken back and judged in a fork, while the engine goes on.
pub fn snapshots(mut engine: Engine, steps: &[Due]) -> Vec<Given> {
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    let (mut given, mut forks_us, mut running) = (vec![None; steps.len()], Vec::new(), 0);
    let mut collect = |given: &mut [Option<Given>]| {
        let mut words = [[0; 8]; 3];
        reader.read_exact(words.as_flattened_mut()).unwrap();
        let [index, at_us, is_safe] = words.map(u64::from_ne_bytes);
        given[index as usize] = Some(Given { at_us, is_safe: is_safe == 1 });
        // SAFETY: no pointer is written through.
        while unsafe { libc::waitpid(-1, std::ptr::null_mut(), libc::WNOHANG) } > 0 {}
    };
    let clock = Clock(Instant::now());
    for (index, due) in steps.iter().enumerate() {
        clock.wait_for(due);
        let undo = engine.inverse(&due.step);
        given[index] = engine.judge_if_quick(&due.step).map(|it| clock.give(it));
        if given[index].is_some() {
            continue;
        }
        if running == SNAPSHOTS {
            collect(&mut given);
            running -= 1;
        }
        let before = Instant::now();
        fork(|| {
            engine.apply(&undo);
            let Given { at_us, is_safe } = clock.give(engine.judge(&due.step));
            let words = [index as u64, at_us, is_safe.into()].map(u64::to_ne_bytes);
            writer.write_all(words.as_flattened()).unwrap();
        });
        forks_us.push(before.elapsed().as_micros() as u64);
        running += 1;
    }
    (0..running).for_each(|_| collect(&mut given));
    println!(
        "  {} forks, each stopping the engine for {}",
        forks_us.len(),
        crate::spread(forks_us)
    );
    given.into_iter().map(Option::unwrap).collect()
}

fn fork(work: impl FnOnce()) {
    // SAFETY: the caller is the process's only thread.
    let child = unsafe { libc::fork() };
    assert!(child >= 0, "{}", std::io::Error::last_os_error());
    if child == 0 {
        work();
        // SAFETY: nothing is left to flush.
        unsafe { libc::_exit(0) }
    }
}
