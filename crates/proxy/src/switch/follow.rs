//! Reads a switch's tables whenever the mirror may be wrong, and brings the record up to date.

use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use hopcheck_model::Seq;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status};

use super::staging::STAGED;
use super::{PATIENCE, Switch, Turn, too_slow};
use crate::grpc::{Method, decode, encode};
use crate::mapping::TableKind;
use crate::mirror::{EntryWrite, Mirror};
use crate::names::Names;
use crate::p4::{
    self, Entity, GetPipelineRequest, GetPipelineResponse, ReadRequest, ReadResponse, TableEntry,
    Update,
};
use crate::pipeline::Pipeline;
use crate::profiles;
use crate::record::UNREAD;

/// Finds what was written past the proxy.
const COMPARE_EVERY: Duration = Duration::from_secs(300);
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// A switch may drop one call, and answer the next.
const PROBE_AGAIN_AFTER: Duration = Duration::from_secs(10);
const PAUSES: std::ops::Range<Duration> = Duration::from_millis(20)..Duration::from_secs(4);

impl Switch {
    /// Call this before any write is taken.
    pub fn follow(self: Arc<Self>) -> impl Future<Output = ()> {
        let earlier_writes = self.record.lapse();
        async move {
            // This also keeps thousands of switches from being dialled at once.
            let is_first_proxy = self.record.settle().await.is_ok_and(|last| last == Seq(0));
            // An earlier proxy may have died with writes that it had yet to report, whatever this one's mode.
            if !is_first_proxy {
                self.record.note_missed();
            }
            let outlast_earlier_writes = async {
                if !is_first_proxy {
                    sleep(self.shared.config.late_write()).await;
                }
                earlier_writes.end_in_doubt();
            };
            tokio::join!(outlast_earlier_writes, self.watch_connection(), self.keep_reading());
        }
    }

    async fn keep_reading(&self) {
        let mut pause = PAUSES.start;
        loop {
            let is_settled = self.settle().await.is_ok();
            // The cluster's refusal of a resync comes after the reading.
            let has_worked = is_settled
                && self.turn().await.read_again().await.is_ok()
                && self.record.is_accepted().await;
            self.note_if_recorded().await;
            if has_worked {
                let compare_after = COMPARE_EVERY.mul_f64(rand::random_range(0.5..1.0));
                drop(timeout(compare_after, self.record.reading_needed()).await);
            }
            // A switch or a cluster that keeps failing isn't pestered.
            pause = if has_worked { PAUSES.start } else { PAUSES.end.min(2 * pause) };
            sleep(pause).await;
        }
    }

    /// Waits until a reading could be reported.
    pub(super) async fn settle(&self) -> Result<Seq, hopcheck_client::Error> {
        drop(self.staging.subscribe().wait_for(Option::is_some).await);
        self.record.settle().await
    }

    /// A switch with no connection may restart unseen.
    async fn watch_connection(&self) {
        let mut pause = PAUSES.start;
        loop {
            let began = Instant::now();
            tokio::select! {
                _ = self.disconnected() => {}
                () = self.probe() => {}
            }
            let unwatched = self.record.lapse();
            self.record.note_doubt();
            let has_lasted = began.elapsed() > PAUSES.end;
            pause = if has_lasted { PAUSES.start } else { PAUSES.end.min(2 * pause) };
            sleep(pause).await;
            unwatched.end_in_doubt();
        }
    }

    /// A switch that loses power closes no connection. Any answer will do.
    async fn probe(&self) {
        let request = encode(&p4::AnyRequest { device_id: self.device_id });
        let call =
            || self.connection.call(Method::Capabilities, Default::default(), request.clone());
        loop {
            sleep(PROBE_EVERY).await;
            let mut asked = pin!(call());
            if timeout(PROBE_EVERY, &mut asked).await.is_err() {
                let _silent = self.record.lapse();
                while timeout(PROBE_AGAIN_AFTER, &mut asked).await.is_err() {
                    asked.set(call());
                }
            }
        }
    }

    /// A stream that never arbitrates takes no part in elections, and ends when the switch restarts.
    async fn disconnected(&self) -> Result<(), Status> {
        let mut responses =
            self.connection.listen(Method::StreamChannel, Default::default(), None).await?;
        while responses.try_next().await?.is_some() {}
        Ok(())
    }

    async fn read(&self) -> Result<Mirror, Status> {
        let pipeline = self.read_pipeline().await?;
        let _turn = self.shared.reads.acquire().await;
        let mut entries = Vec::new();
        if !pipeline.tables.is_empty() {
            let mut entities = self.read_entries(&pipeline).await?;
            if !pipeline.profiles.is_empty() {
                entities.extend(self.read_profiles(&entities).await?);
            }
            let write = |it| EntryWrite::of(Update { entity: Some(it), ..Update::default() });
            entries.extend(entities.into_iter().filter_map(write));
        }
        let (network, vrfs) = (self.record.cluster.network(), self.shared.config.vrfs.clone());
        Ok(Mirror::new(pipeline, Names { network, vrfs, ports: self.ports.clone() }, entries))
    }

    /// Some switches have no default entries at all. They will do if only unmodelled tables could have one.
    async fn read_entries(&self, pipeline: &Pipeline) -> Result<Vec<Entity>, Status> {
        let default =
            |table_id| TableEntry { table_id, is_default_action: true, ..Default::default() };
        let open = Vec::from_iter(pipeline.with_open_defaults());
        let are_optional = !open.is_empty()
            && open.iter().all(|it| pipeline.tables[it].kind == Some(TableKind::Unmodelled));
        let wanted = open.into_iter().map(default).chain([TableEntry::default()]);
        match self.read_entities(wanted.map(Entity::from).collect()).await {
            Err(failure) if failure.code() == Code::Unimplemented && are_optional => {
                self.read_entities(vec![TableEntry::default().into()]).await
            }
            read => read,
        }
    }

    async fn read_entities(&self, entities: Vec<Entity>) -> Result<Vec<Entity>, Status> {
        let request = encode(&ReadRequest { device_id: self.device_id, entities });
        let response = self.connection.call(Method::Read, Default::default(), request).await?;
        Ok(decode::<ReadResponse>(&response)?.entities)
    }

    /// A switch needn't support members and groups, but it does if one of its `entries` names any.
    async fn read_profiles(&self, entries: &[Entity]) -> Result<Vec<Entity>, Status> {
        let members = Entity { profile_member: Some(Default::default()), ..Entity::default() };
        let groups = Entity { profile_group: Some(Default::default()), ..Entity::default() };
        let mut actions = entries.iter().flat_map(|it| &it.table_entry).flat_map(|it| &it.action);
        let are_named = actions.any(|it| profiles::named_by(it).is_some());
        let read = self.read_entities(vec![members, groups]).await;
        read.or_else(|failure| if are_named { Err(failure) } else { Ok(Vec::new()) })
    }

    /// It is empty if the switch has no pipeline yet.
    pub(super) async fn read_p4info(&self) -> Result<Bytes, Status> {
        let request =
            GetPipelineRequest { device_id: self.device_id, response_type: p4::P4INFO_AND_COOKIE };
        match self.connection.call(Method::GetPipeline, Default::default(), encode(&request)).await
        {
            Err(failure) if failure.code() == Code::FailedPrecondition => Ok(Bytes::new()),
            response => {
                Ok(decode::<GetPipelineResponse>(&response?)?.config.unwrap_or_default().p4info)
            }
        }
    }

    async fn read_pipeline(&self) -> Result<Arc<Pipeline>, Status> {
        let info = self.read_p4info().await?;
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
        if self.known.mirror.is_none() || self.switch.record.needs_reading() {
            self.read_again().await?;
        }
        Ok(())
    }

    async fn read_again(&mut self) -> Result<(), Status> {
        let record = &self.switch.record;
        let last = self.known.mirror.take();
        let staging = *self.switch.staging.borrow();
        let Some((reading, staging)) = record.begin_reading().zip(staging) else {
            return Err(Status::unavailable("hopcheck's cluster doesn't answer"));
        };
        let read = match staging.is_staged {
            true => Err(Status::unavailable(staging.why())),
            false => {
                timeout(PATIENCE, self.switch.read()).await.unwrap_or_else(|_| Err(too_slow()))
            }
        };
        match &read {
            Ok(mirror) => {
                let is_same = last.is_some_and(|it| it.rules().eq(mirror.rules()));
                record.finish_reading(reading, &mirror.names.network, mirror.rules(), is_same);
            }
            Err(failure) => {
                let (id, why) = match staging.is_staged {
                    true => (STAGED, staging.why()),
                    false => {
                        (UNREAD, format!("the proxy can't read the switch ({:?})", failure.code()))
                    }
                };
                if record.fail_reading(reading, id, why) {
                    tracing::warn!(switch = %record.switch, problem = failure.message(), "can't read the switch");
                }
            }
        }
        self.known.mirror = Some(read?);
        Ok(())
    }
}
