//! The scenes, in the healthy fabric. Each has switches of its own, and leaves no fault behind.

use super::DueOutcome::{Done, Held, Overdue, Recorded, Refused, Safe, Undone, Unsafe};
use super::{Ask, Director, DueOutcome, Reply, Since};
use anyhow::Result;
use serde_json::{Value, json};

/// The leader sends 4,096 answers in a message.
const LARGE: usize = 13_000;

pub async fn play(director: &mut Director<'_>) -> Result<()> {
    // It takes connections and reads none, so alerts go nowhere.
    let receiver = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let webhook = format!("http://{}/", receiver.local_addr()?);
    director.with_late_copies(around_the_load(director)).await?;
    large_steps(director).await?;
    let it = &*director;
    deadlines(it).await?;
    turns(it).await?;
    it.with_late_copies(orders_that_are_taken_back(it, webhook)).await?;
    it.with_late_copies(a_switch_comes(it)).await?;
    it.with_late_copies(a_switch_goes(it)).await?;
    it.copy_all().await?;
    it.with_late_copies(a_switch_returns(it)).await?;
    it.with_late_copies(a_vrf_goes_and_returns(it)).await?;
    it.with_late_copies(seqs_that_are_taken(it)).await?;
    undoing(it).await?;
    director.restart().await?;
    director.copy_all().await?;
    behind_a_line_that_is_turned_down(director).await?;
    director.read_back().await
}

fn route(switch: &str, dst: &str, port: &str) -> Value {
    json!({"switch": switch, "ops": [{"op": "set_route", "dst": dst, "action": {"ports": [port]}}]})
}

/// A leaf sends one address of leaf0 by one spine, which is safe.
fn pin(leaf: &str, host: u8, spine: u8) -> Value {
    route(leaf, &format!("10.0.7.{host}"), &format!("up{spine}"))
}

fn looping() -> Value {
    route("spine0", "10.0.0.0/16", "l1")
}

fn harmless(switch: &str) -> Value {
    json!({"switch": switch, "ops": [{"op": "delete_group", "id": "unused"}]})
}

fn with(mut line: Value, field: &str, value: impl Into<Value>) -> Value {
    line[field] = value.into();
    line
}

fn gate(lines: impl Into<Vec<Value>>) -> Ask {
    Ask::Submit { gated: true, deadline: false, lines: lines.into() }
}

fn report(line: Value) -> Ask {
    Ask::Submit { gated: false, deadline: false, lines: vec![line] }
}

fn atomic(lines: impl Into<Vec<Value>>) -> Ask {
    Ask::Propose { dry_run: false, atomic: true, lines: lines.into() }
}

fn dry_run(lines: impl Into<Vec<Value>>) -> Ask {
    Ask::Propose { dry_run: true, atomic: false, lines: lines.into() }
}

fn edit(edit: Value) -> Ask {
    Ask::Edit { gated: false, edits: json!([edit]) }
}

fn add_spare() -> Value {
    json!({"op": "add_switch", "switch": "spare", "transit": true})
}

fn remove_spare() -> Value {
    json!({"op": "remove_switch", "switch": "spare"})
}

/// One intent, which holds, and has the switch's name.
fn avoid(switch: &str) -> Ask {
    Ask::Intents(vec![json!({"id": switch, "must": "avoid", "via": [{"switch": switch}],
        "from": [{"switch": "leaf*"}], "match": {"vrf": "default", "dst": "10.0.128.0/17"}})])
}

async fn each(it: &Director<'_>, calls: Vec<(Ask, &[DueOutcome])>) -> Result<()> {
    for (ask, due) in calls {
        it.call(ask, due).await?;
    }
    Ok(())
}

async fn around_the_load(it: &Director<'_>) -> Result<()> {
    let calls: Vec<(_, &[_])> = vec![
        (gate([pin("leaf1", 1, 0)]), &[Refused]),
        (avoid("near"), &[Done]),
        (Ask::Load, &[Done]),
        (avoid("far"), &[Done]),
        (gate([pin("leaf1", 2, 0), looping()]), &[Recorded, Unsafe]),
    ];
    each(it, calls).await
}

async fn orders_that_are_taken_back(it: &Director<'_>, webhook: String) -> Result<()> {
    let grant = Ask::Grant(json!({"kind": "loop", "match": {"dst": "10.9.0.0/16"}}));
    let Reply::Done(waiver) = it.call(grant, &[Done]).await? else { return Ok(()) };
    let id = waiver.concat().parse::<Value>()?["id"].as_str().unwrap_or_default().into();
    let calls: Vec<(_, &[_])> = vec![
        (Ask::Withdraw(id), &[Done]),
        (Ask::Vouch("far".into()), &[Done]),
        (Ask::Unvouch("far".into()), &[Done]),
        (Ask::Unvouch("near".into()), &[Done]),
        (Ask::Vouch("near".into()), &[Done]),
        (Ask::Webhook(webhook), &[Done]),
        (Ask::Webhook(String::new()), &[Done]),
    ];
    each(it, calls).await
}

/// Each call is refused on a ground that then passes.
async fn a_switch_comes(it: &Director<'_>) -> Result<()> {
    let link = json!([{"op": "add_link", "link": ["spare", "x", "spine0", "side"]}]);
    let calls: Vec<(_, &[_])> = vec![
        (gate([harmless("spare")]), &[Refused]),
        (atomic([harmless("leaf1"), harmless("spare")]), &[Refused; 2]),
        (Ask::Edit { gated: true, edits: link }, &[Refused]),
        (edit(remove_spare()), &[Refused]),
        (avoid("spare"), &[Refused]),
        (Ask::Grant(json!({"kind": "intent", "intent": "tardy"})), &[Refused]),
        (Ask::Vouch("spare".into()), &[Refused]),
        (edit(add_spare()), &[Recorded]),
        (avoid("tardy"), &[Done]),
    ];
    each(it, calls).await
}

/// Each call has its outcome while the switch is there.
async fn a_switch_goes(it: &Director<'_>) -> Result<()> {
    let calls: Vec<(_, &[_])> = vec![
        (gate([harmless("spare")]), &[Recorded]),
        (report(with(harmless("spare"), "seq", 2)), &[Recorded]),
        (atomic([harmless("spare"), looping()]), &[Unsafe; 2]),
        (avoid("spare"), &[Done]),
        (avoid("tardy"), &[Done]),
        (Ask::Edit { gated: true, edits: json!([remove_spare()]) }, &[Recorded]),
        (dry_run([harmless("leaf1"), harmless("spare"), looping()]), &[Safe, Refused, Unsafe]),
    ];
    each(it, calls).await
}

/// It has kept its `seq`.
async fn a_switch_returns(it: &Director<'_>) -> Result<()> {
    let calls: Vec<(_, &[_])> = vec![
        (gate([harmless("spare")]), &[Refused]),
        (edit(add_spare()), &[Recorded]),
        (Ask::Edit { gated: false, edits: json!([remove_spare(), add_spare()]) }, &[Recorded]),
        (gate([with(harmless("spare"), "seq", 3)]), &[Recorded]),
    ];
    each(it, calls).await
}

async fn a_vrf_goes_and_returns(it: &Director<'_>) -> Result<()> {
    let vrf = |op| edit(json!({"op": op, "vrf": "spare"}));
    let line =
        json!({"switch": "leaf2", "ops": [{"op": "delete_route", "vrf": "spare", "dst": "::/0"}]});
    let calls: Vec<(_, &[_])> = vec![
        (vrf("add_vrf"), &[Recorded]),
        (gate([line.clone()]), &[Recorded]),
        (vrf("remove_vrf"), &[Recorded]),
        (gate([line.clone()]), &[Refused]),
        (report(with(line.clone(), "seq", 2)), &[Refused]),
        (vrf("add_vrf"), &[Recorded]),
        (report(with(line, "seq", 2)), &[Recorded]),
    ];
    each(it, calls).await
}

async fn seqs_that_are_taken(it: &Director<'_>) -> Result<()> {
    let line = |seq: u8, spine| with(pin("leaf3", seq, spine), "seq", seq);
    let calls: Vec<(_, &[_])> = vec![
        // The gate would give it the very `seq` that it waits for.
        (gate([with(harmless("leaf3"), "after", json!({"leaf3": 1}))]), &[Refused]),
        (gate([line(1, 0), line(2, 0)]), &[Recorded; 2]),
        (atomic([line(1, 0), line(2, 1)]), &[Refused; 2]),
    ];
    each(it, calls).await
}

/// A switch's later line has its answer in time, and its earlier one hasn't.
async fn deadlines(it: &Director<'_>) -> Result<()> {
    for (gated, leaf) in [(true, "leaf4"), (false, "leaf5")] {
        let line = |seq: u8| with(pin(leaf, seq, 0), "seq", seq);
        let lines = vec![line(1), with(route(leaf, "nowhere", "up0"), "seq", 2)];
        let (number, ask) =
            (it.number(), |deadline| Ask::Submit { gated, deadline, lines: lines.clone() });
        it.without_verifiers(it.call_as(number, ask(true), &[Overdue, Refused])).await?;
        it.call_as(number, ask(false), &[Recorded, Refused]).await?;
        it.call(report(line(2)), &[Recorded]).await?;
    }
    Ok(())
}

/// Lines with no `seq` keep their order although the first is held when their call ends.
async fn turns(it: &Director<'_>) -> Result<()> {
    let lines = vec![with(pin("leaf6", 1, 0), "after", json!({"leaf7": 1})), pin("leaf6", 1, 1)];
    let (number, hurried) =
        (it.number(), Ask::Submit { gated: true, deadline: true, lines: lines.clone() });
    it.call_as(number, hurried, &[Overdue; 2]).await?;
    let awaited = it.call(gate([harmless("leaf7")]), &[Recorded]);
    tokio::try_join!(it.call_as(number, gate(lines), &[Recorded; 2]), awaited).map(drop)
}

/// Another controller deploys to the switch meanwhile, and the change is then made again.
async fn undoing(it: &Director<'_>) -> Result<()> {
    let undo = |seq| Ask::Undo("leaf8".into(), seq);
    let (number, changes) = (it.number(), gate([pin("leaf8", 1, 1), pin("leaf8", 1, 2)]));
    it.call(undo(1), &[Refused]).await?;
    it.look(Since::Calls).await?;
    it.call_as(number, changes.clone(), &[Recorded; 2]).await?;
    it.with_late_copies(async {
        for seq in [1, 2] {
            let others = it.call(gate(vec![harmless("leaf8"); 50]), &[Recorded; 50]);
            tokio::try_join!(others, it.call(undo(seq), &[Recorded]))?;
        }
        it.look(Since::Undoing).await?;
        it.call_as(number, changes, &[Undone; 2]).await?;
        it.call(gate([pin("leaf8", 1, 3)]), &[Recorded]).await.map(drop)
    })
    .await
}

async fn large_steps(it: &mut Director<'_>) -> Result<()> {
    let between = |ends: [Value; 2]| {
        let [first, last] = ends.map(|line| vec![line]);
        [first, vec![harmless("leaf9"); LARGE - 2], last].concat()
    };
    // Only with the first line does the last make a loop.
    let cycle =
        || between([route("leaf8", "10.0.9.0/24", "side"), route("leaf9", "10.0.9.0/24", "side")]);
    it.lose_leader_in_mid_answer(atomic(cycle()), &vec![Unsafe; LARGE]).await?;
    let due = [vec![Safe; LARGE - 1], vec![Unsafe]].concat();
    it.lose_leader_in_mid_answer(dry_run(cycle()), &due).await?;
    let safe = atomic(between([pin("leaf9", 1, 0), pin("leaf9", 2, 0)]));
    it.lose_leader_in_mid_answer(safe, &vec![Recorded; LARGE]).await
}

/// The call ends by itself, and leaves the switch free for others.
async fn behind_a_line_that_is_turned_down(it: &Director<'_>) -> Result<()> {
    let held = with(harmless("spine1"), "after", json!({"spine0": 1}));
    let calls: Vec<(_, &[_])> = vec![
        (gate([looping(), held, harmless("spine1")]), &[Unsafe, Held, Held]),
        (gate([harmless("spine1")]), &[Recorded]),
        (gate([harmless("spine0")]), &[Recorded]),
    ];
    each(it, calls).await
}
