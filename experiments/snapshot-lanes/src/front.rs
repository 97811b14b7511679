//! Threads that each take one step, name its suspects and try a short search.
//!
//! Naming suspects can't be paused, so there are more threads than cores, and the system shares them out.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::Thread;

use hopcheck_core::Core;
use parking_lot::Mutex;

use crate::subject::thread_ns;

const NICENESS: i32 = 5;

type Errand = Box<dyn FnOnce(&mut Core) + Send>;

#[derive(Default)]
pub struct Front {
    /// The thread that was last at work is woken first.
    state: Mutex<(VecDeque<Errand>, Vec<Thread>)>,
    pub cpu_ns: AtomicU64,
}

impl Front {
    pub fn start(threads: usize) -> Arc<Self> {
        let front = Arc::new(Self::default());
        for _ in 0..threads {
            let (front, thread) = (front.clone(), std::thread::Builder::new().stack_size(64 << 20));
            thread.spawn(move || front.work()).unwrap();
        }
        front
    }

    pub fn add(&self, errand: impl FnOnce(&mut Core) + Send + 'static) {
        let mut state = self.state.lock();
        state.0.push_back(Box::new(errand));
        let idle = state.1.pop();
        drop(state);
        idle.inspect(|it| it.unpark());
    }

    fn work(&self) {
        rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS).unwrap();
        let (mut core, own) = (Core::default(), std::thread::current());
        loop {
            let mut state = self.state.lock();
            state.1.retain(|it| it.id() != own.id());
            let Some(errand) = state.0.pop_front() else {
                state.1.push(own.clone());
                drop(state);
                std::thread::park();
                continue;
            };
            drop(state);
            let begun = thread_ns();
            errand(&mut core);
            self.cpu_ns.fetch_add(thread_ns() - begun, Relaxed);
        }
    }
}
