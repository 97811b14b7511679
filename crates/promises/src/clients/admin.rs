//! The client that edits the topology, declares intents and grants waivers. It does one thing at a
//! time, so its steps, which have no `seq`, are known in the history by their order.

use super::copies::Call;
use super::{Actor, insist};
use crate::record::{Event, Id, Mode, Way};
use crate::world::{self, LEAVES, Mix, SPINES};
use hopcheck_api::{Change, EditRequest, Grant, IntentsRequest, WaiversRequest};
use hopcheck_client::Error;
use rand::prelude::*;
use serde_json::{Value, json};

/// These waivers outlast the run, and many would leave nothing unexpected.
const WAIVERS: usize = 3;

impl Actor<'_> {
    pub(super) async fn administer(mut self) -> Result<(), Error> {
        let mut waivers = 0;
        while self.rest(50..300).await {
            match self.rng.random_range(0..10) {
                0..3 if self.stage.mix != Mix::Plain => self.declare_intents().await?,
                3 if waivers < WAIVERS => {
                    waivers += 1;
                    self.grant_waiver().await?;
                }
                _ => self.edit_and_restore().await?,
            }
        }
        Ok(())
    }

    async fn edit_and_restore(&mut self) -> Result<(), Error> {
        let (leaf, spine) = (self.rng.random_range(0..LEAVES), self.rng.random_range(0..SPINES));
        let link = |op| json!([{"op": op, "link": world::uplink(leaf, spine)}]);
        let port = |op| json!([{"op": op, "switch": format!("spine{spine}"), "port": "side"}]);
        let vrf = |op| json!([{"op": op, "vrf": "spare"}]);
        let (edits, restoring) = match self.rng.random_range(0..5) {
            0 => (port("add_edge_port"), port("remove_edge_port")),
            1 => (vrf("add_vrf"), vrf("remove_vrf")),
            2 => (
                json!([{"op": "add_switch", "switch": "spare", "transit": true},
                    {"op": "add_link", "link": ["spare", "x", format!("spine{spine}"), "side"]}]),
                json!([{"op": "remove_switch", "switch": "spare"}]),
            ),
            _ => (link("remove_link"), link("add_link")),
        };
        let mode =
            [Mode::Plain, Mode::Plain, Mode::Gated, Mode::DryRun][self.rng.random_range(0..4)];
        if self.edit(mode, edits).await? {
            self.rest(0..40).await;
            self.edit(Mode::Plain, restoring).await?;
        }
        Ok(())
    }

    /// Whether it was recorded.
    pub(super) async fn edit(&self, mode: Mode, edits: Value) -> Result<bool, Error> {
        let (id, mut lines) = self.begin(Way::Edit(mode), vec![json!({"edits": edits})]);
        let lines = vec![Change { id: 1, json: lines.remove(0).into() }];
        let (dry_run, if_safe) = (mode == Mode::DryRun, mode == Mode::Gated);
        // The client keeps its `attempt` to itself, so only the other half can be copied.
        let verdict = if dry_run || id % 2 == 0 {
            self.client.edit(lines, dry_run, if_safe).await?
        } else {
            let call = Call::Edit(EditRequest { lines, dry_run, if_safe, attempt: rand::random() });
            let verdicts: Result<[_; 1], _> = call.make(&self.client).await?.try_into();
            let [verdict] =
                verdicts.map_err(|it| Error::Rejected(format!("an edit got {it:?}")))?;
            self.leave_for_copying(id, call);
            verdict
        };
        let is_recorded = !verdict.leaves_gap();
        self.stage.note(Event::Answered(id, 0, verdict.into()));
        Ok(is_recorded)
    }

    async fn declare_intents(&mut self) -> Result<(), Error> {
        let intents = world::intents(&mut self.rng);
        let (id, lines) = self.begin(Way::Intents, intents);
        let file = Some(lines.join("\n").into());
        let request = IntentsRequest { file, attempt: self.rng.random(), allow_empty: true };
        let call = || self.client.lines(async |mut stub| stub.intents(request.clone()).await);
        self.stage.note(Event::Replied(id, insist(call).await?));
        self.leave_for_copying(id, Call::Intents(request));
        Ok(())
    }

    async fn grant_waiver(&mut self) -> Result<(), Error> {
        let kind = ["loop", "black_hole"][self.rng.random_range(0..2)];
        let dst = format!("10.{}.0.0/16", self.rng.random_range(1..LEAVES));
        self.grant(Way::Waiver, kind, &dst).await.map(drop)
    }

    /// Waives a kind for the whole fabric, a moment at a time.
    pub(super) async fn waive_briefly(mut self) -> Result<(), Error> {
        while self.rest(300..900).await {
            let kind = ["loop", "black_hole", "inconsistent"][self.rng.random_range(0..3)];
            let waiver: Value = self.grant(Way::BriefWaiver, kind, "10.0.0.0/12").await?.parse()?;
            self.rest(0..150).await;
            let withdraw = waiver["id"].as_str().unwrap_or_default().into();
            let (id, _) = self.begin(Way::Withdrawal, Vec::new());
            self.call_waivers(id, WaiversRequest { withdraw, ..<_>::default() }).await?;
        }
        Ok(())
    }

    async fn grant(&mut self, way: Way, kind: &str, dst: &str) -> Result<String, Error> {
        let (id, mut lines) = self.begin(way, vec![json!({"kind": kind, "match": {"dst": dst}})]);
        let (expect, reason) = (lines.remove(0), "a test".into());
        let grant = Some(Grant {
            expect,
            reason,
            seconds: 30 * 86_400,
            attempt: self.rng.random(),
            switches: Vec::new(),
        });
        let request = WaiversRequest { grant, ..<_>::default() };
        let reply = self.call_waivers(id, request.clone()).await?;
        self.leave_for_copying(id, Call::Grant(request));
        Ok(reply)
    }

    async fn call_waivers(&self, id: Id, request: WaiversRequest) -> Result<String, Error> {
        let call = || self.client.lines(async |mut stub| stub.waivers(request.clone()).await);
        let reply = insist(call).await?.concat();
        self.stage.note(Event::Replied(id, vec![reply.clone()]));
        Ok(reply)
    }
}
