//! Clients that only read.

use super::{Actor, insist};
use crate::check::split_off_beyond_audit;
use crate::record::{Event, Id, Mode, Search, Way};
use crate::world::{LEAVES, Switch, Switch::Leaf};
use hopcheck_api::{AuditRequest, FaultsRequest, HistoryRequest, TablesRequest, TablesResponse};
use hopcheck_client::{Error, Watched};
use hopcheck_model::{Fault, Outcome, Position};
use rand::prelude::*;
use serde_json::{Value, json};

fn parse_faults(lines: Vec<String>) -> Result<Vec<Fault>, Error> {
    lines.iter().map(|it| Ok(serde_json::from_str(it)?)).collect()
}

impl Actor<'_> {
    /// One watch, through every fault.
    pub(super) async fn follow(self) -> Result<(), Error> {
        let way = Way::Watch { from: Position(0), until: None };
        tokio::select! {
            ended = self.watch(way, Position(0), None) => ended,
            () = self.stage.until_over() => Ok(()),
        }
    }

    /// Asks for past verdicts, cuts and tables.
    pub(super) async fn look_back(mut self) -> Result<(), Error> {
        while self.rest(10..60).await {
            let latest = self.stage.recent_position().0;
            let reach = if self.rng.random_bool(0.5) { latest.min(3) } else { latest };
            let at = Position(latest - self.rng.random_range(0..=reach));
            match self.rng.random_range(0..4) {
                0 if at.0 > 0 => {
                    let from = Position(at.0.saturating_sub(self.rng.random_range(0..40)));
                    self.watch(Way::Watch { from, until: Some(at) }, from, Some(at)).await?;
                }
                1 => _ = self.tables(at).await,
                _ => _ = self.cut(at).await,
            }
        }
        Ok(())
    }

    /// Searches the history, by up to three conditions.
    pub(super) async fn search(mut self) -> Result<(), Error> {
        while self.rest(50..300).await {
            let (until, rng) = (self.stage.recent_position(), &mut self.rng);
            let from = Position(until.0.saturating_sub(rng.random_range(0..300)));
            let prefix = format!(
                "10.{}.0.0/{}",
                rng.random_range(0..LEAVES),
                [16, 22][rng.random_range(0..2)]
            );
            let search = Search {
                switch: Switch::fabric().choose(rng).filter(|_| rng.random()).map(Switch::name),
                prefix: rng.random_bool(0.5).then_some(prefix),
                result: [None, Some(Outcome::Safe), Some(Outcome::Unsafe)][rng.random_range(0..3)],
                positions: Some((from, until)),
                turned_down: false,
            };
            let page = rng.random_range(5..100);
            self.find(&search, page).await;
        }
        Ok(())
    }

    async fn find(&self, search: &Search, limit: u32) -> bool {
        let (id, _) = self.begin(Way::Search, vec![json!(search)]);
        let Search { switch, prefix, result, positions, turned_down } = search.clone();
        let (from, until) =
            positions.map(|(from, until)| (from.to_string(), until.to_string())).unzip();
        let [switch, prefix, result, from, until] =
            [switch, prefix, result.map(|it| it.to_string()), from, until]
                .map(Option::unwrap_or_default);
        let mut request = HistoryRequest {
            switch,
            prefix,
            result,
            from,
            until,
            turned_down,
            limit,
            ..HistoryRequest::default()
        };
        let pages = async {
            let mut lines = Vec::new();
            loop {
                lines.extend(
                    self.client.lines(async |mut stub| stub.history(request.clone()).await).await?,
                );
                let Some(last) = lines.pop_if(|line| line.starts_with(r#"{"next""#)) else {
                    return Ok(Event::Replied(id, lines));
                };
                let last: Value = last.parse()?;
                lines.extend(last.get("owed").map(|it| json!({"owed": it}).to_string()));
                request.cursor = last["next"].as_str().unwrap_or_default().into();
            }
        };
        self.end(id, pages.await)
    }

    pub(super) async fn audit(mut self) -> Result<(), Error> {
        while self.rest(30..200).await {
            match self.rng.random_ratio(1, 4) {
                true => self.list_faults(Way::Faults).await,
                false => self.audit_once().await,
            };
        }
        Ok(())
    }

    /// `faults` can keep the other auditor waiting for most of a run.
    pub(super) async fn only_audit(mut self) -> Result<(), Error> {
        while self.rest(200..600).await {
            self.audit_once().await;
        }
        Ok(())
    }

    pub(super) async fn list_cleared_faults(mut self) -> Result<(), Error> {
        while self.rest(100..101).await {
            if self.rng.random_ratio(1, 100) {
                self.list_faults(Way::ClearedFaults).await;
            }
        }
        Ok(())
    }

    /// Notes when ranges move, so that a report can say that they did.
    pub(super) async fn follow_shards(mut self) -> Result<(), Error> {
        let mut known = String::new();
        while self.rest(100..101).await {
            let status = self.status().await?;
            let each = |list: &Value| list.as_array().cloned().unwrap_or_default().into_iter();
            let describe = |shard: Value| {
                let verifiers = each(&shard["replicas"]).map(|it| it["verifier"].clone());
                json!([shard["id"], verifiers.collect::<Value>()])
            };
            let shards = each(&status["shards"]).map(describe).collect::<Value>().to_string();
            if status["redundant"] == true && shards != known {
                if !known.is_empty() {
                    self.stage.note(Event::Moved(shards.clone()));
                }
                known = shards;
            }
        }
        Ok(())
    }

    /// Waits until the cluster is whole, and has judged the past again wherever it has to.
    pub(super) async fn settle(mut self) -> Result<(), Error> {
        loop {
            let status = self.status().await?;
            let counts = ["lag", "held_count", "late_reports", "suspicions", "sources"];
            if status["redundant"] == true && counts.iter().all(|count| status[count] == 0) {
                break;
            }
            self.rest(100..101).await;
        }
        self.leave_faults().await?;
        // Every late finding stands before this step, and is durable once it is.
        self.edit(Mode::Plain, json!([{"op": "add_vrf", "vrf": "end"}])).await?;
        Ok(())
    }

    /// Any other audit may be of a cut that has no fault, so only the last shows that none is left out.
    async fn leave_faults(&self) -> Result<(), Error> {
        let last = Position(self.status().await?["position"].as_u64().unwrap_or_default());
        let cut: Value = insist(|| self.client.cut(last)).await?.parse()?;
        let last_seq = |switch: &str| cut["seqs"][switch].as_u64().unwrap_or_default();
        self.make_a_brief_fault(last_seq(&Switch::Near.name())).await?;
        let mut stream = self.open(Mode::Plain, None);
        let route = |dst, action| json!({"op": "set_route", "dst": dst, "action": action});
        let (a, b) = ("172.17.0.0/16", "172.18.0.0/16");
        for (switch, own, other) in [(Leaf(6).name(), a, b), (Leaf(7).name(), b, a)] {
            let seq = last_seq(&switch) + 1;
            let ops = [
                route("172.16.0.0/16", json!({"ports": ["side"]})),
                route(own, json!("deliver")),
                route(other, json!("discard")),
            ];
            self.send(&mut stream, json!({"switch": switch, "seq": seq, "ops": ops}));
        }
        stream.close().await
    }

    pub(super) async fn read_back(self) -> Result<(), Error> {
        let last = Position(self.status().await?["position"].as_u64().unwrap_or_default());
        self.watch(Way::History, Position(0), Some(last)).await?;
        while !self.cut(last).await {}
        while !self.tables(last).await {}
        for switch in [Leaf(2), Leaf(4)].map(|it| Some(it.name())) {
            let search = Search { switch, turned_down: true, ..Search::default() };
            while !self.find(&search, 0).await {}
        }
        let search = Search { positions: Some((Position(1), last)), ..Search::default() };
        while !self.find(&search, 10_000).await {}
        while !self.audit_once().await {}
        while !self.list_faults(Way::Faults).await {}
        while !self.list_faults(Way::ClearedFaults).await {}
        Ok(())
    }

    async fn status(&self) -> Result<Value, Error> {
        Ok(insist(|| self.client.status()).await?.parse()?)
    }

    async fn watch(&self, way: Way, from: Position, until: Option<Position>) -> Result<(), Error> {
        let (id, _) = self.begin(way, Vec::new());
        let note = |entries: Vec<Watched>| {
            for entry in entries {
                self.stage.note(match entry {
                    Watched::Verdict(verdict) => Event::Saw(id, verdict.into()),
                    Watched::Settled(verdict) => Event::Settled(id, verdict.into()),
                    Watched::Notice(notice) => Event::Noticed(id, notice.into()),
                });
            }
            Ok(())
        };
        self.client.watch(Some(from), until, note).await?;
        self.stage.note(Event::Replied(id, Vec::new()));
        Ok(())
    }

    async fn cut(&self, at: Position) -> bool {
        let (id, _) = self.begin(Way::Cut(at), Vec::new());
        self.end(id, self.client.cut(at).await.map(|line| Event::Replied(id, vec![line])))
    }

    async fn tables(&self, at: Position) -> bool {
        let (id, mut lines) = self.begin(Way::Tables(at), Vec::new());
        let take = |response: TablesResponse| {
            if response.position.is_some() {
                lines.clear();
            }
            lines.extend(response.base);
            Ok(())
        };
        let request = TablesRequest { position: Some(at.0), ..TablesRequest::default() };
        let ended = self.client.tables(request, take).await;
        self.end(id, ended.map(|()| Event::Replied(id, lines)))
    }

    pub(super) async fn audit_once(&self) -> bool {
        let (id, _) = self.begin(Way::Audit, Vec::new());
        let lines = self.client.lines(async |mut stub| stub.audit(AuditRequest {}).await).await;
        let faults = lines.map(|lines| self.of_the_cut(id, lines)).and_then(parse_faults);
        self.end(id, faults.map(|faults| Event::Audited(id, faults)))
    }

    /// The open faults are an audit's lines, with more fields.
    pub(super) async fn list_faults(&self, way: Way) -> bool {
        let (id, _) = self.begin(way, Vec::new());
        let request = FaultsRequest { cleared: way == Way::ClearedFaults, quick: false };
        let lines = self.client.lines(async |mut stub| stub.faults(request).await);
        let mut lines = lines.await.map(|lines| self.of_the_cut(id, lines));
        let is_marked = |it: &mut String| it.contains(r#""verdicts_owed""#);
        if lines.as_mut().is_ok_and(|it| it.pop_if(is_marked).is_some()) {
            // It vouches only for what an audit has.
            let audited = lines.map(|it| split_off_beyond_audit(&it).0).and_then(parse_faults);
            self.end(id, audited.map(|faults| Event::Audited(id, faults)));
            return false;
        }
        self.end(id, lines.map(|lines| Event::Replied(id, lines)))
    }

    /// Only an outage excuses a question from being answered, and only then does this give `false`.
    fn end(&self, id: Id, ended: Result<Event, Error>) -> bool {
        let is_settled = !matches!(ended, Err(Error::Unreachable(_)));
        self.stage.note(match ended {
            Ok(event) => event,
            Err(Error::Unreachable(_)) => Event::Unreachable(id),
            Err(error) => Event::Trouble(format!("request {id} failed: {error}")),
        });
        is_settled
    }

    /// Other clients make blind spots on purpose. A list must be that of its cut all the same.
    fn of_the_cut(&self, id: Id, mut lines: Vec<String>) -> Vec<String> {
        let last = lines.pop_if(|line| line.starts_with(r#"{"incomplete":true,"blind_spots""#));
        last.into_iter().for_each(|line| self.stage.note(Event::Incomplete(id, line)));
        lines
    }
}
