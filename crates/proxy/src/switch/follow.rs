//! Reads a switch's tables whenever the mirror may be wrong, and brings the record up to date.

use std::sync::{Arc, Weak};
use std::time::Duration;

use hopcheck_model::{Match, Op, Unmodelled};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Code, Status};

use super::{PATIENCE, Switch, Turn, too_slow};
use crate::grpc::{Method, decode, encode};
use crate::mirror::{EntryWrite, Mirror, Names};
use crate::p4::{
    self, Entity, GetPipelineRequest, GetPipelineResponse, ReadRequest, ReadResponse, TableEntry,
    Update,
};
use crate::pipeline::Pipeline;

/// Finds what was written past the proxy.
const COMPARE_EVERY: Duration = Duration::from_secs(300);
/// A write that got no answer, or an earlier proxy's, may still land after the first reading.
const COMPARE_AFTER_DOUBT: Duration = Duration::from_secs(10);
const PAUSES: std::ops::Range<Duration> = Duration::from_millis(20)..Duration::from_secs(4);

impl Switch {
    pub async fn follow(self: Arc<Self>) {
        let mut pause = PAUSES.start;
        let mut compare_after = COMPARE_AFTER_DOUBT;
        loop {
            // This also keeps thousands of switches from being dialled at once.
            let is_settled = self.record.settle().await.is_ok();
            let switch = self.clone();
            let disconnected =
                AbortOnDropHandle::new(tokio::spawn(async move { switch.disconnected().await }));
            let began = Instant::now();
            if is_settled && self.turn().await.read_again().await.is_ok() {
                compare_after = tokio::select! {
                                   _ = disconnected => {
                                       self.turn().await.known.mirror = None;
                                       COMPARE_AFTER_DOUBT
                                   }
                                   () = self.doubted.notified() => {
                pause = Duration::ZERO;
                COMPARE_AFTER_DOUBT }
                                   () = self.record.outdated() => COMPARE_EVERY,
                                   () = sleep(compare_after.mul_f64(rand::random_range(0.5..1.0))) => COMPARE_EVERY,
                               };
            }
            // A switch or a cluster that keeps failing isn't pestered.
            pause = if began.elapsed() > PAUSES.end { Duration::ZERO } else { 2 * pause };
            pause = pause.clamp(PAUSES.start, PAUSES.end);
            sleep(pause).await;
        }
    }

    /// A stream that never arbitrates takes no part in elections, and ends when the switch restarts.
    async fn disconnected(&self) -> Result<(), Status> {
        let silence = futures::stream::pending();
        let mut responses =
            self.connection.open(Method::StreamChannel, Default::default(), silence).await?;
        while responses.message().await?.is_some() {}
        Ok(())
    }

    async fn read(&self) -> Result<Mirror, Status> {
        let pipeline = self.read_pipeline().await?;
        let _turn = self.shared.reads.acquire().await;
        let mut entries = Vec::new();
        if !pipeline.tables.is_empty() {
            let default =
                |table_id| TableEntry { table_id, is_default_action: true, ..Default::default() };
            let wanted = pipeline.with_open_defaults().map(default).chain([TableEntry::default()]);
            let entities = wanted.map(|it| Entity { table_entry: Some(it) }).collect();
            let request = encode(&ReadRequest { device_id: self.device_id, entities });
            let response: ReadResponse =
                decode(&self.connection.call(Method::Read, Default::default(), request).await?)?;
            let write = |it| EntryWrite::of(Update { entity: Some(it), ..Update::default() });
            entries.extend(response.entities.into_iter().filter_map(write));
        }
        let (network, vrfs) = (self.record.cluster.network(), self.shared.config.vrfs.clone());
        Ok(Mirror::new(pipeline, Names { network, vrfs, ports: self.ports.clone() }, entries))
    }

    /// A switch that has none yet gets one with no tables.
    async fn read_pipeline(&self) -> Result<Arc<Pipeline>, Status> {
        let request =
            GetPipelineRequest { device_id: self.device_id, response_type: p4::P4INFO_AND_COOKIE };
        let info = match self
            .connection
            .call(Method::GetPipeline, Default::default(), encode(&request))
            .await
        {
            Err(failure) if failure.code() == Code::FailedPrecondition => Default::default(),
            response => {
                decode::<GetPipelineResponse>(&response?)?.config.unwrap_or_default().p4info
            }
        };
        let mut known = self.shared.pipelines.lock();
        if let Some(pipeline) = known.get(&*info).and_then(Weak::upgrade) {
            return Ok(pipeline);
        }
        let pipeline = Arc::new(Pipeline::new(decode(&info)?, &self.shared.config.mapping));
        for table in pipeline.tables.values().filter(|it| it.kind.is_none()) {
            tracing::warn!(
                table = table.name,
                "the mapping lacks this table, so its entries are unmodelled"
            );
        }
        known.retain(|_, it| it.strong_count() > 0);
        known.insert(info.to_vec(), Arc::downgrade(&pipeline));
        Ok(pipeline)
    }
}

impl Turn<'_> {
    /// Reads the switch if that is needed. It never waits for the cluster.
    pub(super) async fn catch_up(&mut self) -> Result<(), Status> {
        if self.known.mirror.is_none() || self.switch.record.is_outdated() {
            self.read_again().await?;
        }
        Ok(())
    }

    async fn read_again(&mut self) -> Result<(), Status> {
        let record = &self.switch.record;
        let last = self.known.mirror.take();
        if !record.can_report() {
            return Err(Status::unavailable("hopcheck's cluster doesn't answer"));
        }
        let read = match self.known.is_staged {
            true => Err(Status::unavailable("a pipeline is saved, and not yet committed")),
            false => {
                timeout(PATIENCE, self.switch.read()).await.unwrap_or_else(|_| Err(too_slow()))
            }
        };
        let was_unmodelled = std::mem::replace(&mut self.known.is_unmodelled, read.is_err());
        match &read {
            Ok(mirror)
                if record.is_outdated() || last.is_none_or(|it| !it.rules().eq(mirror.rules())) =>
            {
                record.resync(&mirror.names.network, mirror.rules().chain(&self.known.port_rules));
            }
            Err(failure) if record.is_outdated() || !was_unmodelled => {
                tracing::warn!(switch = %record.switch, problem = failure.message(), "can't read the switch");
                let why = format!("the proxy can't read the switch ({:?})", failure.code());
                let all = Unmodelled { id: "unread".into(), matching: Match::ANY, hook: None, why };
                record.resync(
                    &record.cluster.network(),
                    [Op::SetUnmodelled(all.into())].iter().chain(&self.known.port_rules),
                );
            }
            _ => {}
        }
        self.known.mirror = Some(read?);
        Ok(())
    }
}
