//! Passes on the calls about intents, faults, waivers and past cuts.

use std::sync::Arc;

use futures::stream::BoxStream;
use hopcheck_api::trust_request::Term;
use hopcheck_api::{self as api, BATCH_BYTES, TablesResponse};
use hopcheck_messages::TraceOf;
use hopcheck_messages::{AlertSettings, Destination, Inquiry, Reply, Request, WaiverOrder};
use hopcheck_messages::{TrustOrder, TrustTerm};
use hopcheck_model::json::Json;
use hopcheck_model::limits::INTENTS_BYTES;
use hopcheck_model::{Change, Name, Network, Op, Position, Seq, SwitchId};
use tonic::Status;

use crate::questions::{Broken, Lines, Questions, json, network_line};

const DEFAULT_PATHS: u32 = 1000;
const OPS_PER_LINE: usize = 1000;
/// Room for the names of a hundred thousand switches.
pub(crate) const REQUEST_BYTES: usize = 4 << 20;

impl Questions {
    pub async fn inquire(&self, inquiry: Inquiry) -> Lines {
        self.lines(Request::Inquire(inquiry)).await
    }

    pub async fn intents(&self, request: api::IntentsRequest) -> Lines {
        if request.file.as_ref().is_some_and(|it| it.len() > INTENTS_BYTES) {
            let problem =
                format!("the intents are over {} MiB; declare fewer", INTENTS_BYTES >> 20);
            return Err(Status::out_of_range(problem));
        }
        let attempt = self.attempt(request.attempt).await?;
        self.inquire(request.file.map_or(Inquiry::Intents, |file| Inquiry::Declare {
            attempt,
            allow_empty: request.allow_empty,
            file,
            sender: self.sender(),
        }))
        .await
    }

    pub async fn trace(&self, request: api::TraceRequest) -> Lines {
        check_size(&request)?;
        let of = match [request.position, request.turned_down, request.late_finding]
            .map(|it| it.map(Position))
        {
            [at, None, None] => at.map(TraceOf::Cut),
            [None, number, None] => number.map(TraceOf::TurnedDown),
            [None, None, Some(at)] => Some(match request.late_index {
                Some(index) => TraceOf::NthLateFinding(at, index),
                None => TraceOf::LateFinding(at),
            }),
            _ => {
                let problem = "give only one of `position`, `turned_down` and `late_finding`";
                return Err(Status::invalid_argument(problem));
            }
        };
        self.inquire(Inquiry::Trace {
            of,
            switch: request.switch.into(),
            port: name(request.port),
            header: request.header,
            most_paths: if request.most_paths == 0 { DEFAULT_PATHS } else { request.most_paths },
        })
        .await
    }

    pub async fn plan(&self, api::PlanRequest { changes, effort }: api::PlanRequest) -> Lines {
        let changes = changes.into_iter().map(|line| (line.id, line.json)).collect();
        self.inquire(Inquiry::Plan { changes, effort }).await
    }

    pub async fn diff(&self, request: api::DiffRequest) -> Lines {
        self.inquire(Inquiry::Diff {
            from: request.from.map(Position),
            to: request.to.map(Position),
            proposed: request.proposed.into_iter().map(|line| (line.id, line.json)).collect(),
            within: destinations(request.within),
        })
        .await
    }

    pub async fn interfaces(&self, request: api::InterfacesRequest) -> Lines {
        self.inquire(Inquiry::Interfaces { after: request.after }).await
    }

    pub async fn faults(&self, request: api::FaultsRequest) -> Lines {
        self.inquire(Inquiry::Faults { cleared: request.cleared, quick: request.quick }).await
    }

    pub async fn waivers(&self, request: api::WaiversRequest) -> Lines {
        check_size(&request)?;
        let attempt = self.attempt(request.grant.as_ref().map_or(0, |it| it.attempt)).await?;
        let grant =
            request.grant.map(|api::Grant { expect, switches, reason, seconds, .. }| {
                WaiverOrder::Grant {
                    attempt,
                    expect,
                    switches,
                    reason,
                    seconds,
                    sender: self.sender(),
                }
            });
        let withdrawal = name(request.withdraw).map(|id| WaiverOrder::Withdraw(id, self.sender()));
        match grant.or(withdrawal) {
            None if request.expected => self.inquire(Inquiry::Excuses).await,
            order => self.inquire(Inquiry::Waivers(order)).await,
        }
    }

    pub async fn trust(&self, request: api::TrustRequest) -> Lines {
        check_size(&request)?;
        let term = match request.term {
            Some(Term::Retire(true)) => TrustTerm::Retired,
            Some(Term::Seconds(seconds)) => TrustTerm::Seconds(seconds),
            Some(Term::Agentless(true)) => TrustTerm::Agentless,
            Some(Term::Withdraw(true)) => TrustTerm::Withdrawn,
            _ => {
                return Err(Status::invalid_argument(
                    "give one of `retire`, `seconds`, `agentless` and `withdraw`",
                ));
            }
        };
        let switches = request.switches.into_iter().map(Name::from).collect();
        self.inquire(Inquiry::Trust(TrustOrder {
            attempt: self.attempt(request.attempt).await?,
            switches,
            term,
            reason: request.reason,
            sender: self.sender(),
        }))
        .await
    }

    pub async fn alerts(&self, request: api::AlertsRequest) -> Lines {
        check_size(&request)?;
        let api::AlertsRequest { webhook, after_ms, more_webhooks, attempt, test } = request;
        if webhook.is_none() && !more_webhooks.is_empty() {
            return Err(Status::invalid_argument("`more_webhooks` needs `webhook`"));
        }
        match (test, &webhook) {
            (true, Some(_)) => {
                return Err(Status::invalid_argument("set `webhook` first, and then `test`"));
            }
            (true, None) => return self.inquire(Inquiry::TestAlerts).await,
            (false, _) => {}
        }
        let settings = webhook.map(|webhook| AlertSettings { webhook, after_ms, more_webhooks });
        let attempt = self.attempt(attempt).await?;
        self.inquire(Inquiry::Alerts(settings.map(|it| (it, attempt)))).await
    }

    /// If the leader changes, this fails, and the client starts again.
    pub fn tables(
        &self,
        request: api::TablesRequest,
    ) -> BoxStream<'static, Result<TablesResponse, Status>> {
        let (switch, at) = (name(request.switch), request.position.map(Position));
        let (with_removed, is_excerpt) = (request.with_removed, !request.within.is_empty());
        let request = Request::Tables { switch, at, within: destinations(request.within) };
        let questions = self.clone();
        self.stream(async move |sender| {
            let mut replies = questions.open(&request).await;
            let (mut response, mut network, mut bytes) =
                (TablesResponse::default(), Arc::default(), 0);
            loop {
                match replies.next().await {
                    Ok(Some(Reply::Tables { position, network: own, intents })) => {
                        network = own;
                        response.position = Some(position.0);
                        response.network = network_line(&network, with_removed);
                        let is_present = |vrf| network.has_vrf(vrf);
                        let intents = intents
                            .iter()
                            .filter(|it| with_removed || it.matching.vrf.is_none_or(is_present));
                        let line = |it| hopcheck_model::json::held_intent_line(&network, it);
                        response.intents = intents.map(line).collect();
                    }
                    Ok(Some(Reply::Cut { seqs, .. })) => {
                        let named = |(id, seq): (SwitchId, Seq)| {
                            (network.switch_name(id).to_string(), seq.0)
                        };
                        response.seqs = seqs.into_iter().map(named).collect();
                    }
                    Ok(Some(Reply::Rules(mut rules))) => {
                        for (switch, ops) in rules.iter_mut().filter(|_| !with_removed) {
                            ops.retain(|op| is_in_force(&network, *switch, op));
                        }
                        for line in rules
                            .into_iter()
                            .flat_map(|(switch, ops)| base_lines(&network, switch, ops, is_excerpt))
                        {
                            bytes += line.len();
                            response.base.push(line);
                            if bytes >= BATCH_BYTES {
                                bytes = 0;
                                drop(sender.send(Ok(std::mem::take(&mut response))).await);
                            }
                        }
                    }
                    Ok(Some(_)) => {}
                    Ok(None) => {
                        response.complete = true;
                        drop(sender.send(Ok(response)).await);
                        return Ok(());
                    }
                    Err(Broken::Final(status)) => return Err(status),
                    Err(Broken::Link(_)) => {
                        return Err(Status::unavailable("the leader has changed"));
                    }
                }
            }
        })
    }
}

/// Whether the rule's switch and VRF are present.
fn is_in_force(network: &Network, switch: SwitchId, op: &Op) -> bool {
    let vrf = match op {
        Op::SetFilter(filter) => filter.matching.vrf,
        Op::SetUnmodelled(rule) => rule.matching.vrf,
        op => op.route().map(|(vrf, _)| vrf),
    };
    network.has_switch(switch) && vrf.is_none_or(|vrf| network.has_vrf(vrf))
}

/// An excerpt is what a proposal is made from. Its premises have lines of their own, so a reader that can't parse
/// a new sort of them still gets the rules.
fn base_lines(network: &Network, switch: SwitchId, ops: Vec<Op>, is_excerpt: bool) -> Vec<String> {
    let line = |ops: &[Op]| json(&Json(network, &Change::new(switch, Seq(0), ops.to_vec())));
    let (premises, rules): (Vec<_>, Vec<_>) =
        ops.into_iter().partition(|op| is_excerpt && op.is_of_a_premise());
    rules.chunks(OPS_PER_LINE).chain(premises.chunks(OPS_PER_LINE)).map(line).collect()
}

fn destinations(within: Vec<api::Destination>) -> Vec<Destination> {
    within.into_iter().map(|it| Destination { vrf: it.vrf.into(), prefix: it.prefix }).collect()
}

/// For a request that has no file in it. The leader reads it whole.
pub(crate) fn check_size(request: &impl prost::Message) -> Result<(), Status> {
    if request.encoded_len() > REQUEST_BYTES {
        return Err(Status::out_of_range(format!(
            "the request is over {} MiB",
            REQUEST_BYTES >> 20
        )));
    }
    Ok(())
}

pub(crate) fn name(text: String) -> Option<Name> {
    (!text.is_empty()).then(|| text.into())
}

#[cfg(test)]
mod tests {
    use hopcheck_model::json::{parse_base_line, parse_network};

    use super::*;

    #[test]
    fn no_rule_of_an_excerpt_shares_a_line_with_a_premise() {
        let network = parse_network(br#"{"switches": [{"name": "a"}], "links": []}"#).unwrap();
        let line = br#"{"switch": "a", "ops": [
            {"op": "set_premise", "id": "p", "port": "up1", "state": "up", "why": "dumped"},
            {"op": "set_filter", "id": "f", "stage": "in", "priority": 1, "match": {}, "action": "deny"}]}"#;
        let Change { switch, ops, .. } = parse_base_line(&network, line).unwrap();
        let lines = base_lines(&network, switch, ops.clone(), true);
        let read = lines.iter().map(|it| parse_base_line(&network, it.as_bytes()).unwrap().ops);
        assert_eq!(Vec::from_iter(read), [&ops[1..], &ops[..1]]);
    }
}
