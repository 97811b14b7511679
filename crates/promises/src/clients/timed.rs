//! The ring's switches, whose clocks differ and whose reports are delayed and stalled.
//!
//! Each destination is moved from one way round the ring to the other and back, a switch at a time.
//! That is safe in the true order, and loops if two reports swap. Now and then it is really broken.

use super::{Actor, Stream};
use crate::record::{Event, Mode};
use crate::world::{CLOCK_ERROR_US, RING, Switch, ring_route};
use hopcheck_api::unix_us;
use hopcheck_client::{Error, Mark};
use hopcheck_model::Seq;
use rand::prelude::*;
use serde_json::{Value, json};
use std::collections::VecDeque;

struct TimedSource {
    name: String,
    stream: Stream,
    skew_us: i64,
    seq: u64,
    stalled_until_us: i64,
    /// Reports on their way, each with the time at which it arrives unless an earlier one is later.
    wire: VecDeque<(i64, TimedMessage)>,
}

enum TimedMessage {
    Change { change: Value, true_us: i64 },
    Progress(Mark),
}

impl TimedSource {
    fn progress(&self, now_us: i64, sign_off: bool) -> Mark {
        let (switch, seq) = (self.name.as_str().into(), Seq(self.seq));
        Mark { sign_off, ..Mark::new(switch, now_us + self.skew_us, seq) }
    }
}

/// How far one destination has been moved.
#[derive(Clone, Copy, Default)]
struct Migration {
    /// This many switches after the owner send it counterclockwise.
    turned: usize,
    broken: Option<usize>,
    /// Its last change: the switch's place in the ring, and the `seq`.
    last: Option<(usize, u64)>,
}

impl Migration {
    /// The next operation, and how far after the owner its switch is.
    fn step(&mut self, owner: usize, rng: &mut impl Rng) -> (usize, Value) {
        let place = if let Some(place) = self.broken.take() {
            place
        } else if rng.random_ratio(1, 5) {
            let place = *self.broken.insert(rng.random_range(1..RING));
            let wrong = if place <= self.turned { "cw" } else { "ccw" };
            return (
                place,
                ring_route(owner, if rng.random_bool(0.6) { wrong } else { "nowhere" }),
            );
        } else if self.turned == 0 || self.turned < RING - 1 && rng.random_bool(0.5) {
            self.turned += 1;
            self.turned
        } else {
            self.turned -= 1;
            self.turned + 1
        };
        (place, ring_route(owner, if place <= self.turned { "ccw" } else { "cw" }))
    }
}

impl Actor<'_> {
    pub(super) async fn report_in_time(mut self) -> Result<(), Error> {
        let mut sources = Vec::new();
        for n in 0..RING {
            self.client = self.stage.client(n);
            let error_us = CLOCK_ERROR_US as i64;
            let source = TimedSource {
                name: Switch::Ring(n).name(),
                stream: self.open(Mode::Plain, None),
                skew_us: self.rng.random_range(1 - error_us..error_us),
                seq: 0,
                stalled_until_us: 0,
                wire: VecDeque::new(),
            };
            source.stream.session.mark(source.progress(unix_us(), false));
            source.stream.session.sync().await;
            sources.push(source);
        }
        // The schedule has its own numbers, so that the seed decides it whatever the timing.
        let mut schedule = self.stage.fork_rng();
        let (mut migrations, mut next_us) = ([Migration::default(); RING], unix_us() + 10_000);
        while self.rest(4..8).await {
            let now_us = unix_us();
            if self.stage.is_wanting.get() && sources.iter().any(|it| it.stream.backlog() > 2) {
                next_us = next_us.max(now_us + 1);
            }
            while next_us <= now_us {
                install(&mut sources, &mut migrations, next_us, &mut schedule);
                let gaps_us = if schedule.random_ratio(1, 8) { 100..2000 } else { 2500..25_000 };
                next_us += schedule.random_range(gaps_us);
            }
            for source in &mut sources {
                source
                    .wire
                    .push_back((now_us, TimedMessage::Progress(source.progress(now_us, false))));
                if now_us >= source.stalled_until_us {
                    self.deliver(source, now_us);
                }
            }
        }
        let end_us = unix_us();
        for source in &mut sources {
            self.deliver(source, i64::MAX);
            source.stream.session.mark(source.progress(end_us, true));
        }
        let closing = sources.into_iter().map(|source| source.stream.close());
        futures::future::try_join_all(closing).await.map(drop)
    }

    fn deliver(&self, source: &mut TimedSource, now_us: i64) {
        while let Some((_, report)) = source.wire.pop_front_if(|(at_us, _)| *at_us <= now_us) {
            match report {
                TimedMessage::Progress(mark) => source.stream.session.mark(mark),
                TimedMessage::Change { change, true_us } => {
                    let id = self.send(&mut source.stream, change);
                    self.stage.note(Event::Installed(id, true_us as u64));
                }
            }
        }
    }
}

fn install(
    sources: &mut [TimedSource],
    migrations: &mut [Migration],
    true_us: i64,
    rng: &mut impl Rng,
) {
    let owner = rng.random_range(0..RING).min(rng.random_range(0..RING));
    let (place, op) = migrations[owner].step(owner, rng);
    let at = (owner + place) % RING;
    let source = &mut sources[at];
    source.seq += 1;
    let time_us = true_us + source.skew_us;
    let mut change =
        json!({"switch": source.name, "seq": source.seq, "time_us": time_us, "ops": [op]});
    if let Some((switch, seq)) = migrations[owner].last.replace((at, source.seq))
        && rng.random_ratio(1, 8)
    {
        change["after"] = json!({Switch::Ring(switch).name(): seq});
    }
    let arrival_us = true_us + rng.random_range(0..30_000);
    source.wire.push_back((arrival_us, TimedMessage::Change { change, true_us }));
    if rng.random_ratio(1, 100) {
        source.stalled_until_us = true_us + rng.random_range(100_000..900_000);
    }
}
