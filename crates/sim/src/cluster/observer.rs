//! Loads the base, follows `watch`, and keeps asking for cuts, audits and the status.
//! Now and then it has every replica moved off a verifier.
//!
//! No partition cuts it off, so it also reaches a leader that has been cut off from its peers.

use anyhow::{Result, bail, ensure};
use hopcheck_cluster::message::{
    GATEWAY_SERVICE, Load, REQUEST_SERVICE, Reply, Request, ToGateway, ToLeader,
};
use hopcheck_ledger::Rules;
use hopcheck_model::Position;
use hopcheck_model::json::parse_base_line;
use hopcheck_net::Transport;
use hopcheck_uplink::{Directory, Event, Uplink};

use super::{ClusterRun, VERIFIERS, workload};
use crate::Bug;
use crate::world::{Dice, Environment};

pub async fn observe(run: ClusterRun, environment: Environment) -> Result<()> {
    let config = run.logs.config.lock().clone();
    let transport = Transport::new(&config, &environment.name)?;
    let mut uplink = Uplink::<ToLeader, ToGateway>::open(transport, &config, GATEWAY_SERVICE);
    let directory = uplink.directory();
    tokio::spawn(async move {
        // Dropping the way to the leader would close the link.
        let mut _to_leader;
        loop {
            if let Event::Lead(sender) = uplink.next().await {
                _to_leader = sender;
            }
        }
    });
    while !load(&run, &directory).await? {}
    run.record.lock().is_loaded = true;
    let dice = &environment.dice;
    tokio::try_join!(
        watch(&run, &directory),
        ask(&run, &directory, dice),
        retire(&run, &directory, dice)
    )
    .map(drop)
}

/// One line a chunk. Returns false if the leader changed meanwhile.
async fn load(run: &ClusterRun, directory: &Directory) -> Result<bool> {
    let mut exchange = directory.ask(REQUEST_SERVICE, &Request::Load { id: 1 }).await;
    let lines = workload::base(run.has_tunnels);
    for (index, line) in (0..).zip(&lines) {
        let change = parse_base_line(&run.network, line.to_string().as_bytes())?;
        let mut rules = Rules::default();
        let lost = usize::from(index == 0 && run.bug == Some(Bug::RuleLostInLoad));
        change.ops.iter().skip(lost).for_each(|op| rules.push(change.switch, op));
        let rules = postcard::to_stdvec(&rules)?.into();
        _ = exchange.send(&Load::Chunk { index, rules, is_whole: true }).await;
    }
    _ = exchange.send(&Load::Finish { chunks: lines.len() as u64 }).await;
    while let Ok(reply) = exchange.recv().await {
        match reply {
            Reply::Done => return Ok(true),
            Reply::Failed(why) => bail!("the load failed: {why}"),
            _ => {}
        }
    }
    Ok(false)
}

async fn watch(run: &ClusterRun, directory: &Directory) -> Result<()> {
    loop {
        // More may have been settled at the last position since.
        let from = run.record.lock().watched.last().map_or(Position(0), |last| last.position);
        let request = Request::Watch { from: Some(from), until: None };
        let mut exchange = directory.ask(REQUEST_SERVICE, &request).await;
        while let Ok(reply) = exchange.recv().await {
            match reply {
                Reply::Verdicts(lines) => run
                    .record
                    .lock()
                    .watched
                    .extend(lines.into_iter().filter(|it| it.position > from)),
                Reply::Settled(stands_at, lines) => run.record.lock().settle(stands_at, lines)?,
                Reply::Late(_) => run.record.lock().notices += 1,
                Reply::Failed(why) => bail!("watch failed: {why}"),
                _ => {}
            }
        }
    }
}

/// The leader may well refuse, or lose office halfway.
async fn retire(run: &ClusterRun, directory: &Directory, dice: &Dice) -> Result<()> {
    let mut attempt = 0;
    loop {
        attempt += 1;
        dice.sleep_ms(500, 8000).await;
        let request = Request::Retire { verifier: dice.pick(&VERIFIERS).into(), attempt };
        let mut exchange = directory.ask(REQUEST_SERVICE, &request).await;
        while let Ok(reply) = exchange.recv().await {
            run.record.lock().retirements += u64::from(matches!(reply, Reply::Done));
        }
    }
}

async fn ask(run: &ClusterRun, directory: &Directory, dice: &Dice) -> Result<()> {
    loop {
        dice.sleep_ms(10, 200).await;
        let known = run.record.lock().last_position;
        let past = Request::Cut(Some(Position(dice.within(0, known.0))));
        let request = dice.pick(&[Request::Cut(None), past, Request::Audit, Request::Status]);
        let floor = if matches!(request, Request::Cut(Some(_))) { Position(0) } else { known };
        let mut exchange = directory.ask(REQUEST_SERVICE, &request).await;
        while let Ok(reply) = exchange.recv().await {
            let mut record = run.record.lock();
            match reply {
                Reply::Cut { position, seqs } => {
                    ensure!(position >= floor, "the latest cut was {position}, after {floor}");
                    let first = record.cuts.entry(position).or_insert(seqs.clone());
                    ensure!(*first == seqs, "the cut at {position} has changed");
                }
                Reply::Faults { position, faults } => {
                    ensure!(position >= floor, "an audit was at {position}, after {floor}");
                    record
                        .audits
                        .insert(position, faults.into_iter().map(|it| it.witness).collect());
                }
                Reply::Status(status) => {
                    record.redundant_at = status.redundant.then_some(status.position)
                }
                Reply::Failed(why) => bail!("{request:?} failed: {why}"),
                Reply::Done => break,
                _ => {}
            }
        }
    }
}
