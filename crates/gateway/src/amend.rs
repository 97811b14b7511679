//! Passes on edits of the network, and requests about one switch's recorded changes.

use hopcheck_api::{
    AgentClaim, ChangesRequest, ChangesResponse, EditRequest, InverseRequest, InverseResponse,
    JsonLines, MOST_REPLY_BYTES, UndoRequest,
};
use hopcheck_messages::{EditFile, GateMode, Reply, Request, Undo, Watched};
use hopcheck_model::json::Json;
use hopcheck_model::{Name, Seq, Verdict};
use prost::Message;
use tonic::Status;

use crate::oversize::Reporters;
use crate::questions::{Lines, Questions, json};
use crate::server::Peer;

/// The leader parses an edit itself, so a large one would hold up every change.
const EDIT_BYTES: usize = 2 << 20;

impl Questions {
    pub async fn edit(&self, request: EditRequest, peer: &Peer) -> Lines {
        if request.lines.iter().map(|line| line.json.len()).sum::<usize>() > EDIT_BYTES {
            let problem =
                format!("an edit may have {} MiB; submit its rules apart", EDIT_BYTES >> 20);
            if !request.dry_run && !request.if_safe {
                Reporters::of_file(request.lines, None, peer).await.make_blind(peer).await?;
            }
            return Err(Status::out_of_range(problem));
        }
        let gated = request.if_safe.then_some(GateMode::IfSafe);
        let mode = request.dry_run.then_some(GateMode::DryRun).or(gated);
        let attempt = self.attempt(if request.dry_run { 0 } else { request.attempt }).await?;
        let lines = request.lines.into_iter().map(|line| (line.id, line.json)).collect();
        let verdict = move |reply| match reply {
            Reply::NotRecorded(verdict) => {
                Some(Verdict { recorded: mode.and(Some(false)), ..*verdict })
            }
            Reply::Verdicts(lines) => lines.into_iter().next().map(|line| Verdict {
                recorded: mode.and(Some(true)),
                ..Verdict::of_step(
                    line.position,
                    line.judgement.as_deref().cloned().unwrap_or_default(),
                )
            }),
            _ => None,
        };
        let request =
            Request::Edit(EditFile { mode, attempt, lines, sender: self.sender(), intents: None });
        self.ask(request, move |_, all| {
            let undoing = all.iter().find_map(|reply| match reply {
                Reply::Undone(detail) => Some(detail.clone()),
                _ => None,
            });
            let noted = |it: Verdict| match undoing.clone() {
                None => it,
                detail => Verdict { undone: true, detail, ..it },
            };
            all.into_iter().filter_map(verdict).map(|it| json(&noted(it))).collect()
        })
        .await
    }

    pub async fn undo(&self, request: UndoRequest) -> Lines {
        let attempt = self.attempt(request.attempt).await?;
        let (switch, seq) = (Name::from(request.switch), Seq(request.seq));
        let undo = Undo { switch: switch.clone(), seq, attempt, sender: self.sender() };
        let verdict = move |reply| {
            let verdict = match reply {
                Reply::NotRecorded(verdict) => Verdict { recorded: None, ..*verdict },
                Reply::Verdicts(lines) => {
                    let Watched { position, change, meta, judgement, .. } =
                        lines.into_iter().next()?;
                    let judgement = judgement.as_deref().cloned().unwrap_or_default();
                    Verdict {
                        seq: change.map(|it| it.1),
                        meta,
                        ..Verdict::of_step(position, judgement)
                    }
                }
                _ => return None,
            };
            Some(json(&Verdict { switch: Some(switch.clone()), ..verdict }))
        };
        let request = self.undo_request(undo, request.not_installed, request.will_confirm);
        self.ask(request, move |_, all| all.into_iter().filter_map(&verdict).collect()).await
    }

    pub async fn changes(&self, request: ChangesRequest) -> Result<ChangesResponse, Status> {
        let request =
            Request::Changes { switch: request.switch.into(), after: request.after.map(Seq) };
        let response = self.ask(request, |network, replies| {
            let (mut awaited, mut rollbacks, mut rewritten_into) = (Vec::new(), Vec::new(), false);
            replies.into_iter().find_map(|reply| {
                match &reply {
                    Reply::Awaited(seqs) => awaited.extend(seqs.iter().map(|it| it.0)),
                    Reply::Rollbacks(seqs) => rollbacks.extend(seqs.iter().map(|it| it.0)),
                    Reply::RewrittenInto => rewritten_into = true,
                    _ => {}
                }
                let Reply::Changes { last, changes, claim } = reply else { return None };
                let lines =
                    changes.map(|all| all.iter().map(|it| json(&Json(network, it))).collect());
                Some(ChangesResponse {
                    last_seq: last.0,
                    awaited: std::mem::take(&mut awaited),
                    rollbacks: std::mem::take(&mut rollbacks),
                    rewritten_into,
                    changes: lines
                        .map(|lines| JsonLines { lines, continues: false })
                        .filter(|it| it.encoded_len() <= MOST_REPLY_BYTES),
                    claim: claim.map(|(seq, agent)| AgentClaim {
                        seq: seq.0,
                        agent: agent.unwrap_or_default().to_string(),
                    }),
                })
            })
        });
        response.await?.ok_or_else(|| Status::internal("the leader sent no changes"))
    }

    pub async fn inverse(&self, request: InverseRequest) -> Result<InverseResponse, Status> {
        let request = Request::Inverse { switch: request.switch.into(), seq: Seq(request.seq) };
        let response = self.ask(request, |network, replies| {
            replies.into_iter().find_map(|reply| {
                let Reply::Inverse { change, overtaken } = reply else { return None };
                Some(InverseResponse { change: json(&Json(network, &*change)), overtaken })
            })
        });
        response.await?.ok_or_else(|| Status::internal("the leader sent no inverse"))
    }
}
