//! Calls to one gateway, with no client in between.

use super::{Ask, Number, Reply};
use crate::world::{self, Mix};
use hopcheck_api::hopcheck_client::HopcheckClient;
use hopcheck_api::trust_request::Term;
use hopcheck_api::{
    AlertsRequest, Change, EditRequest, Grant, IntentsRequest, JsonLines, LoadRequest,
    MAX_MESSAGE_BYTES, ProposeOptions, ProposeRequest, SubmitOptions, SubmitRequest,
    SubmitResponse, TrustRequest, UndoRequest, WaiversRequest,
};
use serde_json::{Value, json};
use std::time::Duration;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Response, Status, Streaming};

const DEADLINE_MS: u64 = 300;

type Answer<T> = Result<Response<Streaming<T>>, Status>;

#[derive(Clone)]
pub struct Wire(HopcheckClient<Channel>);

impl Wire {
    pub fn new(address: &str) -> anyhow::Result<Wire> {
        let channel = Endpoint::try_from(format!("http://{address}"))?.connect_lazy();
        Ok(Wire(HopcheckClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES)))
    }

    /// Makes the call again for as long as the gateway or the cluster is out of reach.
    pub async fn insist(mut self, number: Number, ask: Ask) -> Reply {
        loop {
            match self.call(number, ask.clone()).await {
                Ok(reply) => return reply,
                Err(status) if is_passing(&status) => {}
                Err(status) => return Reply::Rejected(status.message().into()),
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    async fn call(&mut self, number: Number, ask: Ask) -> Result<Reply, Status> {
        let (stub, attempt, sending) = (&mut self.0, number, number);
        let (key, reason) = (format!("call {number}"), String::from("a test"));
        let trust = |switch, term| TrustRequest {
            switches: vec![switch],
            reason: reason.clone(),
            term: Some(term),
            attempt,
        };
        match ask {
            Ask::Load => {
                let lines = world::base(Mix::Plain).join("\n").into();
                let empty = LoadRequest { load_id: number, ..LoadRequest::default() };
                let block = LoadRequest { lines, first_line: 1, ..empty.clone() };
                let requests = [block, LoadRequest { index: 1, finish: true, ..empty }];
                all(stub.load(futures::stream::iter(requests)).await).await?;
                Ok(Reply::Done(Vec::new()))
            }
            Ask::Submit { gated, deadline, lines } => {
                let options = Some(SubmitOptions {
                    if_safe: gated,
                    key: if gated { key } else { String::new() },
                    deadline_ms: deadline.then_some(DEADLINE_MS),
                    sending,
                    ..SubmitOptions::default()
                });
                let request =
                    SubmitRequest { options, changes: changes(&lines), ..SubmitRequest::default() };
                verdicts(stub.submit(futures::stream::iter([request])).await).await
            }
            Ask::Propose { dry_run, atomic, lines } => {
                let options =
                    Some(ProposeOptions { dry_run, atomic, key, sending, ..Default::default() });
                let request = ProposeRequest { options, changes: changes(&lines), complete: true };
                verdicts(stub.propose(futures::stream::iter([request])).await).await
            }
            Ask::Edit { gated, edits } => {
                let lines = changes(&[json!({"edits": edits})]);
                let request = EditRequest { lines, dry_run: false, if_safe: gated, attempt };
                verdict(stub.edit(request).await).await
            }
            Ask::Undo(switch, seq) => {
                verdict(
                    stub.undo(UndoRequest {
                        switch,
                        seq,
                        attempt,
                        not_installed: true,
                        will_confirm: false,
                    })
                    .await,
                )
                .await
            }
            Ask::Intents(intents) => {
                let lines: Vec<String> = intents.iter().map(Value::to_string).collect();
                let file = Some(lines.join("\n").into());
                done(stub.intents(IntentsRequest { file, attempt, allow_empty: true }).await).await
            }
            Ask::Grant(expect) => {
                let expect = expect.to_string();
                let grant =
                    Some(Grant { expect, reason, seconds: 86_400, attempt, switches: Vec::new() });
                done(stub.waivers(WaiversRequest { grant, ..<_>::default() }).await).await
            }
            Ask::Withdraw(withdraw) => {
                done(stub.waivers(WaiversRequest { withdraw, ..<_>::default() }).await).await
            }
            Ask::Vouch(switch) => {
                done(stub.trust(trust(switch, Term::Seconds(86_400))).await).await
            }
            Ask::Unvouch(switch) => {
                done(stub.trust(trust(switch, Term::Withdraw(true))).await).await
            }
            Ask::Webhook(url) => {
                let request = AlertsRequest { webhook: Some(url), attempt, ..Default::default() };
                done(stub.alerts(request).await).await
            }
        }
    }
}

fn is_passing(status: &Status) -> bool {
    status.code() == Code::Unavailable || std::error::Error::source(status).is_some()
}

fn changes(lines: &[Value]) -> Vec<Change> {
    (0..).zip(lines).map(|(id, line)| Change { id, json: line.to_string().into() }).collect()
}

async fn all<T>(answer: Answer<T>) -> Result<Vec<T>, Status> {
    futures::TryStreamExt::try_collect(answer?.into_inner()).await
}

async fn verdicts(answer: Answer<SubmitResponse>) -> Result<Reply, Status> {
    let messages = all(answer).await?.into_iter().flat_map(|it| it.verdicts);
    let verdicts = messages.map(|it| Ok((it.id as usize, it.decode_verdict()?)));
    verdicts.collect::<Result<_, _>>().map(Reply::Verdicts).map_err(garbled)
}

async fn lines(answer: Answer<JsonLines>) -> Result<Vec<String>, Status> {
    let mut whole = JsonLines::default();
    all(answer).await?.into_iter().for_each(|piece| whole.join(piece));
    Ok(whole.lines)
}

async fn verdict(answer: Answer<JsonLines>) -> Result<Reply, Status> {
    let verdicts = lines(answer).await?.into_iter().map(|it| Ok((0, serde_json::from_str(&it)?)));
    verdicts.collect::<Result<_, _>>().map(Reply::Verdicts).map_err(garbled)
}

async fn done(answer: Answer<JsonLines>) -> Result<Reply, Status> {
    lines(answer).await.map(Reply::Done)
}

fn garbled(error: serde_json::Error) -> Status {
    Status::internal(format!("a verdict can't be read: {error}"))
}
