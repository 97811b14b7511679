//! Times work by CPU time, so that a busy machine doesn't lengthen it.

use nix::time::{ClockId, clock_gettime};
use std::time::{Duration, Instant};

/// Reading CPU time takes a system call, which costs as much as a quick step. Work shorter than this
/// hardly has time to be put off the core, and goes by the wall clock.
const BRIEF: Duration = Duration::from_micros(100);

pub struct Stopwatch {
    clock: ClockId,
    /// The last reading, and when it was taken.
    read: (Duration, Instant),
}

#[derive(Clone, Copy)]
pub struct Start {
    clock: ClockId,
    cpu: Duration,
    wall: Instant,
}

impl Stopwatch {
    /// For when other threads are busy with other things. Only this thread may ask what has elapsed.
    pub fn of_thread() -> Stopwatch {
        Stopwatch::new(ClockId::CLOCK_THREAD_CPUTIME_ID)
    }

    /// Counts the threads that the work may call on, too.
    pub fn of_process() -> Stopwatch {
        Stopwatch::new(ClockId::CLOCK_PROCESS_CPUTIME_ID)
    }

    fn new(clock: ClockId) -> Stopwatch {
        Stopwatch { clock, read: (cpu_time(clock), Instant::now()) }
    }

    pub fn start(&mut self) -> Start {
        let mut wall = Instant::now();
        if wall - self.read.1 > BRIEF {
            *self = Stopwatch::new(self.clock);
            wall = self.read.1;
        }
        Start { clock: self.clock, cpu: self.read.0 + (wall - self.read.1), wall }
    }
}

impl Start {
    pub fn elapsed(&self) -> Duration {
        let wall = self.wall.elapsed();
        if wall <= BRIEF { wall } else { cpu_time(self.clock).saturating_sub(self.cpu) }
    }
}

fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).expect("a process can read its own CPU time").into()
}
