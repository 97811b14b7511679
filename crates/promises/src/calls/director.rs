//! Makes the scenes' calls, their late copies and their faults, and notes what comes of them.

use super::wire::Wire;
use super::{AlterableState, Ask, DueOutcome, Number, Reply, SceneEntry, Since};
use crate::clients::{PATIENCE, Stage, insist};
use crate::faults::Local;
use crate::record::Event;
use anyhow::Context;
use hopcheck_api::{AlertsRequest, TablesRequest, TablesResponse, WaiversRequest};
use hopcheck_client::{Client, Error, Target, Watched};
use hopcheck_model::Position;
use hopcheck_net::Role;
use nix::sys::signal::Signal::{SIGCONT, SIGKILL};
use serde_json::{Value, json};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

pub struct Director<'a> {
    cluster: &'a mut Local,
    stage: &'a Stage,
    /// For questions, through the first gateway.
    client: Client,
    /// The gateway that takes the calls, and the one that is paused with their copies.
    gateways: [(usize, Wire); 2],
    last_number: Cell<Number>,
    /// The calls that have had a final answer for each line.
    settled: RefCell<BTreeMap<Number, Ask>>,
    /// The copies in the paused gateway, while it is paused.
    kept: RefCell<Option<JoinSet<(Number, Reply)>>>,
}

async fn in_time<T>(what: &str, work: impl Future<Output = T>) -> anyhow::Result<T> {
    timeout(PATIENCE, work).await.ok().with_context(|| format!("{what:.500} never ended"))
}

impl<'a> Director<'a> {
    pub fn new(cluster: &'a mut Local, stage: &'a Stage) -> anyhow::Result<Self> {
        let nodes = cluster.with_role(Role::Gateway);
        let address = |which: usize| &cluster.nodes[nodes[which]].address;
        let client = Client::new(&Target::new(address(0))?);
        let gateways = [(nodes[0], Wire::new(address(0))?), (nodes[1], Wire::new(address(1))?)];
        let (last_number, settled, kept) = Default::default();
        Ok(Director { cluster, stage, client, gateways, last_number, settled, kept })
    }

    fn note(&self, entry: SceneEntry) {
        self.stage.note(Event::Scene(entry));
    }

    pub fn number(&self) -> Number {
        self.last_number.update(|it| it + 1);
        self.last_number.get()
    }

    pub async fn call(&self, ask: Ask, due: &[DueOutcome]) -> anyhow::Result<Reply> {
        self.call_as(self.number(), ask, due).await
    }

    /// Under a number that was used before, it is a retry.
    pub async fn call_as(
        &self,
        number: Number,
        mut ask: Ask,
        due: &[DueOutcome],
    ) -> anyhow::Result<Reply> {
        mark(number, &mut ask);
        // A copy of any other call is a retry, which may well alter the state.
        let is_open =
            matches!(ask, Ask::Submit { deadline: true, .. } | Ask::Propose { dry_run: true, .. });
        if !is_open && !due.contains(&DueOutcome::Held) {
            self.settled.borrow_mut().insert(number, ask.clone());
            if let Some(kept) = self.kept.borrow_mut().as_mut() {
                let copy = self.gateways[1].1.clone().insist(number, ask.clone());
                kept.spawn(async move { (number, copy.await) });
            }
        }
        let reply = self.reply_to(number, &ask).await?;
        self.note(SceneEntry::Call { number, ask, due: due.to_vec(), reply: reply.clone() });
        Ok(reply)
    }

    async fn reply_to(&self, number: Number, ask: &Ask) -> anyhow::Result<Reply> {
        let call = self.gateways[0].1.clone().insist(number, ask.clone());
        in_time(&json!(ask).to_string(), call).await
    }

    /// A paused gateway gets a copy of each of the scene's calls, and delivers them all afterwards.
    pub async fn with_late_copies(
        &self,
        scene: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        self.cluster.pause(self.gateways[1].0).await?;
        self.kept.replace(Some(JoinSet::new()));
        scene.await?;
        self.look(Since::Calls).await?;
        self.cluster.signal(self.gateways[1].0, SIGCONT)?;
        let kept = self.kept.take().unwrap_or_default();
        for (number, reply) in in_time("a paused gateway's copy", kept.join_all()).await? {
            self.note(SceneEntry::Copy(number, reply));
        }
        self.look(Since::Copies).await
    }

    /// Makes every call so far again.
    pub async fn copy_all(&self) -> anyhow::Result<()> {
        self.look(Since::Calls).await?;
        let settled = self.settled.borrow().clone();
        for (number, ask) in settled {
            self.note(SceneEntry::Copy(number, self.reply_to(number, &ask).await?));
        }
        self.look(Since::Copies).await
    }

    pub async fn without_verifiers(
        &self,
        scene: impl Future<Output = anyhow::Result<Reply>>,
    ) -> anyhow::Result<()> {
        let verifiers = self.cluster.with_role(Role::Verifier);
        for &node in &verifiers {
            self.cluster.pause(node).await?;
        }
        scene.await?;
        verifiers.iter().try_for_each(|&node| self.cluster.signal(node, SIGCONT))
    }

    /// Makes a call to learn how many bytes its answers take, and then a like one, whose leader dies
    /// when the gateway has had only a part of them.
    pub async fn lose_leader_in_mid_answer(
        &mut self,
        ask: Ask,
        due: &[DueOutcome],
    ) -> anyhow::Result<()> {
        let mut limit = usize::MAX;
        loop {
            let status = in_time("status", self.status()).await??;
            let leader = self.cluster.nodes.iter().position(|it| status["leader"] == it.name);
            let Some(leader) = leader else { continue };
            let [from, to] =
                [leader, self.gateways[0].0].map(|it| self.cluster.nodes[it].name.clone());
            self.cluster.proxy.cut_after((from, to), limit);
            let (number, mut ask) = (self.number(), ask.clone());
            mark(number, &mut ask);
            let call = self.gateways[0].1.clone().insist(number, ask.clone());
            let mut call = std::pin::pin!(in_time("a large call", call));
            let (reply, was_cut) = loop {
                tokio::select! {
                    reply = &mut call => break (reply?, false),
                    () = sleep(Duration::from_millis(100)) => {}
                }
                if self.cluster.proxy.metered() > limit {
                    self.cluster.end(&[leader], SIGKILL, self.stage).await?;
                    self.cluster.proxy.heal(true);
                    self.cluster.start_the_dead()?;
                    let name = self.cluster.nodes[leader].name.clone();
                    self.stage.note(Event::Hurt("the leader dies in mid-answer".into(), name));
                    break (call.await?, true);
                }
            };
            limit = self.cluster.proxy.metered() / 4 * 3;
            self.cluster.proxy.heal(false);
            self.note(SceneEntry::Call { number, ask, due: due.to_vec(), reply });
            if was_cut {
                return Ok(());
            }
        }
    }

    pub async fn restart(&mut self) -> anyhow::Result<()> {
        self.look(Since::Calls).await?;
        self.cluster.restart_all(self.stage).await?;
        self.look(Since::Restart).await
    }

    pub async fn read_back(&self) -> anyhow::Result<()> {
        let (last, mut all) = (self.state().await?.position, Vec::new());
        let watch = self.client.watch(Some(Position(0)), Some(Position(last)), |entries| {
            for entry in entries {
                match entry {
                    Watched::Verdict(verdict) => all.push(verdict),
                    Watched::Settled(it) => {
                        let is_own = |owed: &&mut hopcheck_model::Verdict| {
                            (owed.position, &owed.switch, owed.seq)
                                == (it.position, &it.switch, it.seq)
                        };
                        if let Some(owed) = all.iter_mut().find(is_own) {
                            *owed = it;
                        }
                    }
                    Watched::Notice(_) => {}
                }
            }
            Ok(())
        });
        in_time("reading back", watch).await??;
        self.note(SceneEntry::History(all));
        Ok(())
    }

    pub async fn look(&self, since: Since) -> anyhow::Result<()> {
        self.note(SceneEntry::Look(self.state().await?.into(), since));
        Ok(())
    }

    async fn status(&self) -> Result<Value, Error> {
        Ok(insist(|| self.client.status()).await?.parse()?)
    }

    async fn state(&self) -> anyhow::Result<AlterableState> {
        Ok(in_time("a look at the state", insist(|| self.read_state())).await??)
    }

    async fn read_state(&self) -> Result<AlterableState, Error> {
        let (client, mut state) = (&self.client, AlterableState::default());
        let take = |TablesResponse { position, network, intents, base, .. }| {
            if let Some(position) = position {
                state = AlterableState { position, network, intents, ..AlterableState::default() };
            }
            state.tables.extend(base);
            Ok(())
        };
        client.tables(TablesRequest::default(), take).await?;
        state.tables.sort();
        state.waivers =
            client.lines(async |mut it| it.waivers(WaiversRequest::default()).await).await?;
        let alerts = client.lines(async |mut it| it.alerts(AlertsRequest::default()).await).await?;
        state.webhooks = alerts.concat().parse::<Value>()?["webhooks"].to_string();
        let status = self.status().await?;
        [state.trusted, state.blind_spots] = ["trusted", "blind_spots"].map(|list| {
            status[list]
                .as_array()
                .into_iter()
                .flatten()
                .map(|it| it["switch"].to_string())
                .collect()
        });
        Ok(state)
    }
}

fn mark(number: Number, ask: &mut Ask) {
    if let Ask::Submit { lines, .. } | Ask::Propose { lines, .. } = ask {
        lines.iter_mut().enumerate().for_each(|(index, it)| it["meta"] = json!([number, index]));
    }
}
