//! Dates the late findings that come after a wave's span. Until then the next step dates each one,
//! but among the last stalled reports steps are seconds apart. A watch of the whole wave would slow it.

use super::rig::status;
use foldhash::HashMap;
use hopcheck_client::{Client, Watched};
use hopcheck_model::{Notice, Position};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// Late findings, each with the microseconds from the wave's start until a watch showed it.
#[derive(Default)]
pub struct Heard(HashMap<Position, Vec<(Notice, u64)>>);

impl Heard {
    pub fn at_us(&self, notice: &Notice) -> Option<u64> {
        self.0.get(&notice.position)?.iter().find(|it| it.0 == *notice).map(|it| it.1)
    }
}

/// Watches until it is dropped.
pub struct Listener {
    heard: Arc<Mutex<Heard>>,
    _stop: oneshot::Sender<()>,
}

impl Listener {
    pub fn start(client: Client, runtime: Handle, start: Instant, span: Duration) -> Self {
        let (heard, (_stop, stopped)) = (Arc::<Mutex<Heard>>::default(), oneshot::channel());
        let shared = heard.clone();
        let note = move |entries| {
            let at_us = start.elapsed().as_micros() as u64;
            for entry in entries {
                if let Watched::Notice(notice @ Notice { late: true, .. }) = entry {
                    shared.lock().0.entry(notice.position).or_default().push((notice, at_us));
                }
            }
            Ok(())
        };
        std::thread::spawn(move || {
            let listen = async {
                tokio::time::sleep_until((start + span).into()).await;
                let from = status(&client).await?.position;
                anyhow::Ok(client.watch(Some(from), None, note).await?)
            };
            // If it fails, findings are dated by the next step, which is only stricter.
            runtime.block_on(async {
                tokio::select! { _ = listen => {}, _ = stopped => {} }
            });
        });
        Self { heard, _stop }
    }

    pub fn finish(self) -> Heard {
        std::mem::take(&mut self.heard.lock())
    }
}
