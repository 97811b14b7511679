//! The faults. They are dealt from a shuffled deck, so that even a short run has each kind.

mod local;
mod proxy;
mod upgrade;

pub use local::Local;
pub use upgrade::upgrade;

use crate::clients::{PATIENCE, Stage};
use crate::record::Event;
use hopcheck_client::Client;
use hopcheck_net::Role;
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP, SIGTERM};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use std::ops::Range;
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

#[derive(Clone, Copy, Debug)]
enum Whom {
    Leader,
    Follower,
    Verifier,
    Gateway,
    Anyone,
}

#[derive(Clone, Copy, Debug)]
enum Harm {
    Kill,
    /// With SIGTERM.
    Stop,
    Pause,
    CutOff,
    /// It hears nobody, but is heard.
    Deafen,
    /// It hears, but isn't heard.
    Mute,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    One(Harm, Whom),
    /// Three harms at random, overlapping, to any nodes.
    Several,
    /// The leader and one follower can't reach each other.
    SplitLink,
    EmptyDisk,
    /// One of the bare majority that has the latest changes forgets them, and the leader dies.
    OldDisk,
    KillVerifiers,
    /// Every verifier is paused or killed until verdicts are owed, and then the leader is harmed.
    Debts,
    /// They start again wanting another number of shards.
    KillAll,
    /// A verifier's ranges move away and back, and some node is harmed in the middle.
    MoveRanges,
}

fn deck() -> Vec<Fault> {
    use {Fault::*, Harm::*, Whom::*};
    let mut deck =
        vec![Several, SplitLink, EmptyDisk, OldDisk, KillVerifiers, Debts, KillAll, MoveRanges];
    deck.extend([Kill, Stop, Pause, CutOff, Deafen, Mute].map(|harm| One(harm, Leader)));
    for whom in [Follower, Verifier, Gateway] {
        deck.extend([Kill, Pause, CutOff].map(|harm| One(harm, whom)));
    }
    deck.extend([One(Deafen, Anyone), One(Mute, Anyone)]);
    deck
}

/// Leaves the cluster with every node running and every link whole.
pub async fn inflict(cluster: &mut Local, stage: &Stage, length: Duration) -> anyhow::Result<()> {
    let mut dealer =
        Dealer { cluster, stage, client: stage.client(0), rng: stage.fork_rng(), leader: 0 };
    let start = Instant::now();
    for round in 0.. {
        let mut faults = deck();
        faults.shuffle(&mut dealer.rng);
        for fault in faults {
            if !dealer.until_log_is_whole().await {
                return Ok(());
            }
            // A load that had to go on also ends with a fault, so that it leaves as much to settle.
            if round > 0 && start.elapsed() > length {
                let has_gone_on = stage.go_on_while_wanting().await;
                if !has_gone_on || !dealer.until_log_is_whole().await {
                    return Ok(());
                }
            }
            dealer.wait(100..500).await;
            let nodes = dealer.deal(fault).await?;
            stage.note(Event::Hurt(format!("{fault:?}"), dealer.names(&nodes).join(" ")));
            dealer.mend()?;
        }
    }
    Ok(())
}

struct Dealer<'a> {
    cluster: &'a mut Local,
    stage: &'a Stage,
    client: Client,
    rng: ChaCha8Rng,
    /// As of the last status.
    leader: usize,
}

impl Dealer<'_> {
    /// Returns the nodes that it has harmed.
    async fn deal(&mut self, fault: Fault) -> anyhow::Result<Vec<usize>> {
        let (leader, follower) = (self.leader, self.pick(Whom::Follower));
        let nodes = match fault {
            Fault::One(harm, whom) => vec![self.harm(harm, whom).await?],
            Fault::Several => {
                let mut nodes = vec![self.any_harm(Whom::Leader).await?];
                for _ in 0..2 {
                    self.wait(0..300).await;
                    nodes.push(self.any_harm(Whom::Anyone).await?);
                }
                nodes
            }
            Fault::SplitLink => {
                let [a, b] = [leader, follower].map(|node| self.cluster.nodes[node].name.clone());
                self.cluster.proxy.cut([(a.clone(), b.clone()), (b, a)]);
                vec![leader, follower]
            }
            Fault::EmptyDisk => {
                let node = if self.rng.random_bool(0.5) { leader } else { follower };
                self.cluster.end(&[node], SIGKILL, self.stage).await?;
                self.cluster.swap_disk(node, false)?;
                vec![node]
            }
            Fault::OldDisk => self.roll_back(follower).await?,
            Fault::KillVerifiers => {
                let verifiers = self.cluster.with_role(Role::Verifier);
                self.cluster.end(&verifiers, SIGKILL, self.stage).await?;
                verifiers
            }
            Fault::Debts => self.run_up_debts().await?,
            Fault::KillAll => {
                let all = Vec::from_iter(0..self.cluster.nodes.len());
                self.cluster.end(&all, SIGKILL, self.stage).await?;
                self.cluster.ask_for_shards(local::FIRST_SHARDS + self.rng.random_range(1..5))?;
                all
            }
            Fault::MoveRanges => self.move_ranges().await?,
        };
        self.wait(100..900).await;
        Ok(nodes)
    }

    async fn run_up_debts(&mut self) -> anyhow::Result<Vec<usize>> {
        let mut nodes = self.cluster.with_role(Role::Verifier);
        for &verifier in &nodes {
            match self.rng.random_bool(0.5) {
                true => self.cluster.signal(verifier, SIGSTOP)?,
                false => self.cluster.end(&[verifier], SIGKILL, self.stage).await?,
            }
        }
        self.wait(1500..2500).await;
        nodes.push(self.any_harm(Whom::Leader).await?);
        Ok(nodes)
    }

    async fn roll_back(&mut self, node: usize) -> anyhow::Result<Vec<usize>> {
        if self.rng.random_bool(0.5) {
            self.cluster.end(&[node], SIGKILL, self.stage).await?;
        }
        self.cluster.keep_disk(node)?;
        self.mend()?;
        self.until_log_is_whole().await;
        let mut others = self.cluster.with_role(Role::Log);
        others.retain(|&other| other != node);
        others.sort_by_key(|&other| other != self.leader);
        let (ahead, behind) = (others[0], &others[others.len() / 2..]);
        behind.iter().for_each(|&other| self.sever(other, true, true));
        self.wait(400..800).await;
        self.cluster.end(&[node], SIGKILL, self.stage).await?;
        self.cluster.swap_disk(node, true)?;
        self.mend_all_but(ahead).await?;
        self.wait(500..600).await;
        Ok([&[node, ahead], behind].concat())
    }

    async fn mend_all_but(&mut self, node: usize) -> anyhow::Result<()> {
        self.cluster.start_the_dead()?;
        self.cluster.end(&[node], SIGKILL, self.stage).await?;
        self.cluster.proxy.heal(true);
        Ok(())
    }

    async fn move_ranges(&mut self) -> anyhow::Result<Vec<usize>> {
        let verifier = self.pick(Whom::Verifier);
        let mut retiring = self.cluster.retire(verifier)?;
        self.wait(10..150).await;
        let whom = if self.rng.random_bool(0.5) { Whom::Leader } else { Whom::Verifier };
        let harmed = self.any_harm(whom).await?;
        self.wait(100..400).await;
        self.mend()?;
        if timeout(PATIENCE, retiring.wait()).await.is_err() {
            self.stage.note(Event::Trouble("a verifier never finished retiring".into()));
        }
        self.cluster.end(&[verifier], SIGKILL, self.stage).await?;
        // It is forgotten after 4 s, and may then join again.
        self.wait(4200..4300).await;
        Ok(vec![verifier, harmed])
    }

    async fn any_harm(&mut self, whom: Whom) -> anyhow::Result<usize> {
        let harms = [Harm::Kill, Harm::Pause, Harm::CutOff, Harm::Deafen, Harm::Mute];
        let harm = harms[self.rng.random_range(0..harms.len())];
        self.harm(harm, whom).await
    }

    async fn harm(&mut self, harm: Harm, whom: Whom) -> anyhow::Result<usize> {
        let node = self.pick(whom);
        match harm {
            Harm::Kill => self.cluster.end(&[node], SIGKILL, self.stage).await?,
            Harm::Stop => self.cluster.end(&[node], SIGTERM, self.stage).await?,
            Harm::Pause => self.cluster.signal(node, SIGSTOP)?,
            Harm::CutOff => self.sever(node, true, true),
            Harm::Deafen => self.sever(node, true, false),
            Harm::Mute => self.sever(node, false, true),
        }
        Ok(node)
    }

    /// Half of the time a gateway keeps its clients.
    fn sever(&mut self, node: usize, inward: bool, outward: bool) {
        let name = &self.cluster.nodes[node].name;
        let others = self.cluster.nodes.iter().map(|node| node.name.as_str());
        for other in others.chain(self.rng.random_bool(0.5).then_some(proxy::CLIENTS)) {
            self.cluster.proxy.cut(inward.then(|| (other.into(), name.clone())));
            self.cluster.proxy.cut(outward.then(|| (name.clone(), other.into())));
        }
    }

    fn mend(&mut self) -> anyhow::Result<()> {
        self.cluster.proxy.heal(self.rng.random_ratio(1, 3));
        self.cluster.note_deaths(self.stage);
        (0..self.cluster.nodes.len()).try_for_each(|node| self.cluster.signal(node, SIGCONT))?;
        self.cluster.start_the_dead()
    }

    /// Two disks that are both behind could lose data, and nothing promises otherwise.
    async fn until_log_is_whole(&mut self) -> bool {
        let (start, mut status) = (Instant::now(), Value::Null);
        while start.elapsed() < PATIENCE {
            // The leader needs a moment to notice that a node has lost entries.
            sleep(Duration::from_millis(100)).await;
            if let Ok(Ok(text)) = timeout(PATIENCE, self.client.status()).await {
                status = text.parse().unwrap_or_default();
                let nodes = status["nodes"].as_array().into_iter().flatten();
                let is_whole = |it: &&Value| it["up"] == true && it["caught_up"] == true;
                let whole = nodes.filter(|it| it["role"] == "log").filter(is_whole).count();
                let leader = self.cluster.nodes.iter().position(|it| status["leader"] == it.name);
                if let Some(leader) =
                    leader.filter(|_| whole == self.cluster.with_role(Role::Log).len())
                {
                    self.leader = leader;
                    return true;
                }
            }
            self.cluster.note_deaths(self.stage);
            _ = self.cluster.start_the_dead();
        }
        self.stage.note(Event::Trouble(format!("the log never got whole again: {status}")));
        false
    }

    fn pick(&mut self, whom: Whom) -> usize {
        let nodes = match whom {
            Whom::Leader => vec![self.leader],
            Whom::Follower => self
                .cluster
                .with_role(Role::Log)
                .into_iter()
                .filter(|&it| it != self.leader)
                .collect(),
            Whom::Verifier => self.cluster.with_role(Role::Verifier),
            Whom::Gateway => self.cluster.with_role(Role::Gateway),
            Whom::Anyone => (0..self.cluster.nodes.len()).collect(),
        };
        nodes[self.rng.random_range(0..nodes.len())]
    }

    fn names(&self, nodes: &[usize]) -> Vec<&str> {
        nodes.iter().map(|&node| self.cluster.nodes[node].name.as_str()).collect()
    }

    async fn wait(&mut self, ms: Range<u64>) {
        sleep(Duration::from_millis(self.rng.random_range(ms))).await;
    }
}
