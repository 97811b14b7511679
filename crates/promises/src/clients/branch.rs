//! The clients that ask about what the cluster can't know: a network with no base, a switch whose
//! tables it lacks, and a past that it has forgotten.

use super::copies::Call;
use super::{Actor, Stream, insist};
use crate::record::{Event, Mode, Way};
use crate::world::{Mix, Switch, branch_route};
use hopcheck_api::trust_request::Term;
use hopcheck_api::{TrustRequest, unix_us};
use hopcheck_client::{Error, Mark};
use hopcheck_model::{Outcome, Seq};
use rand::prelude::*;
use serde_json::{Value, json};
use std::cell::Cell;
use std::time::{Duration, Instant};

const DAY_US: i64 = 86_400_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Blinding {
    Refused,
    Clash,
    Held,
    Silent,
}

/// Alters no packet's path, and has other operations for each `seq`.
fn report(switch: Switch, seq: u64) -> Value {
    let ops = [json!({"op": "delete_group", "id": format!("g{seq}")})];
    json!({"switch": switch.name(), "seq": seq, "ops": ops})
}

fn timed(mut change: Value, time_us: i64) -> Value {
    change["time_us"] = json!(time_us);
    change
}

fn progress(seq: u64, time_us: i64, sign_off: bool) -> Mark {
    Mark { sign_off, ..Mark::new(Switch::Far.name().as_str().into(), time_us, Seq(seq)) }
}

/// Moves the traffic of `near` to its other link with `far`, which is always safe.
fn reroute(seq: u64) -> Value {
    let port = if seq % 2 == 1 { "b" } else { "a" };
    json!({"switch": Switch::Near.name(), "seq": seq, "ops": [branch_route(port)]})
}

impl Actor<'_> {
    /// Before the base is loaded.
    pub(super) async fn ask_too_early(self) -> Result<(), Error> {
        self.propose(Mode::DryRun, false, vec![reroute(1)]).await?;
        self.submit(Mode::Gated, reroute(1)).await?;
        let (id, _) = self.begin(Way::Audit, Vec::new());
        self.stage.note(match insist(|| self.client.audit()).await {
            Ok(faults) => Event::Audited(id, faults),
            Err(_) => Event::Rejected(id),
        });
        // Nothing would mend this blind spot where every change is gated.
        if self.stage.mix != Mix::Gated {
            self.submit(Mode::Plain, report(Switch::Far, 1)).await?;
        }
        Ok(())
    }

    /// Makes a fault of `near` and mends it, with an idle step on each side of both. `faults` has the
    /// tracker catch up first, so the fault's dates have to be exact.
    pub(super) async fn make_a_brief_fault(&self, last_seq: u64) -> Result<(), Error> {
        while !self.list_faults(Way::Faults).await {}
        for (seq, port) in (last_seq + 1..).zip(["a", "nowhere", "nowhere", "a", "a"]) {
            let change =
                json!({"switch": Switch::Near.name(), "seq": seq, "ops": [branch_route(port)]});
            self.submit(Mode::Plain, change).await?;
        }
        while !self.list_faults(Way::Faults).await {}
        Ok(())
    }

    pub(super) async fn report_a_day_late(mut self) -> Result<(), Error> {
        for seq in 1.. {
            self.submit(Mode::Plain, timed(report(Switch::Tardy, seq), unix_us() - DAY_US)).await?;
            if !self.rest(500..3000).await {
                break;
            }
        }
        Ok(())
    }

    /// Makes `far` a blind spot and mends it, again and again, while asking about `near`.
    pub(super) async fn blind_and_ask(mut self) -> Result<(), Error> {
        let (mut asker, mut near) = (self.stage.actor("near", 1), 1);
        let (mut stream, mut far) = (self.open(Mode::Plain, None), 0);
        let mut causes = [
            Blinding::Refused,
            Blinding::Clash,
            Blinding::Held,
            Blinding::Silent,
            Blinding::Silent,
        ];
        causes.shuffle(&mut self.rng);
        let causes = [None].into_iter().chain(causes.map(Some).into_iter().cycle());
        for cause in causes {
            let missing = match cause {
                Some(cause) => self.blind(&mut stream, cause, &mut far).await?,
                None => vec![report(Switch::Far, 1)],
            };
            far += missing.len() as u64;
            let why = cause.map_or("no base".into(), |it| format!("{it:?}"));
            self.stage.note(Event::Blind(Seq(far), why.clone()));
            let is_mended = Cell::new(false);
            let mend = async {
                // Others' audits may all outlast the spells that they begin in.
                while cause.is_none() && !self.stage.actor("inspector", 1).audit_once().await {}
                self.stay_blind(Event::Blind(Seq(far), why)).await?;
                missing.into_iter().for_each(|change| _ = self.send(&mut stream, change));
                if cause == Some(Blinding::Silent) {
                    stream.session.mark(progress(far, unix_us(), true));
                }
                stream.until_unanswered(0).await?;
                is_mended.set(true);
                Ok(())
            };
            let ask = async {
                while !is_mended.get() {
                    asker.ask(&mut near).await?;
                }
                Ok::<_, Error>(())
            };
            tokio::try_join!(mend, ask)?;
            // A copy of a refused report may have come late, and then takes another change to mend.
            while !asker.ask(&mut near).await? {
                far += 1;
                self.submit(Mode::Plain, report(Switch::Far, far)).await?;
            }
            if !self.rest(300..2000).await {
                break;
            }
        }
        stream.close().await
    }

    /// Returns the changes that the cluster then lacks.
    async fn blind(
        &mut self,
        stream: &mut Stream,
        cause: Blinding,
        last: &mut u64,
    ) -> Result<Vec<Value>, Error> {
        let [next, later] = [1, 2].map(|more| report(Switch::Far, *last + more));
        let mut refused = next.clone();
        match cause {
            Blinding::Refused => refused["ops"] = json!([{"op": "delete_route", "dst": "nowhere"}]),
            Blinding::Clash => refused["seq"] = json!(*last),
            Blinding::Held => {
                let mut own = self.open(Mode::Plain, None);
                self.send(&mut own, later.clone());
                own.give_up().await?;
                return Ok(vec![next, later]);
            }
            Blinding::Silent => {
                let now_us = unix_us();
                *last += 1;
                self.send(stream, timed(next, now_us));
                stream.session.mark(progress(*last, now_us, false));
                stream.until_unanswered(0).await?;
                self.rest(500..501).await;
                return Ok(vec![timed(later, unix_us())]);
            }
        }
        self.submit(Mode::Plain, refused).await?;
        Ok(vec![next])
    }

    /// Now and then for longer than the gate waits. An administrator may step in.
    async fn stay_blind(&mut self, blind: Event) -> Result<(), Error> {
        let most_ms = if self.rng.random_ratio(1, 20) { 25_000 } else { 2000 };
        let end = Instant::now() + Duration::from_millis(self.rng.random_range(300..most_ms));
        while self.rest(100..101).await && Instant::now() < end {}
        match self.rng.random_range(0..6) {
            0 => self.trust(Term::Retire(true)).await?,
            1 => {
                self.trust(Term::Seconds(3600)).await?;
                self.rest(50..300).await;
                self.trust(Term::Withdraw(true)).await?;
                self.stage.note(blind);
            }
            _ => return Ok(()),
        }
        self.rest(100..500).await;
        Ok(())
    }

    async fn trust(&self, term: Term) -> Result<(), Error> {
        let (id, _) = self.begin(Way::Trust, vec![json!(format!("{term:?}"))]);
        let (switches, reason) = (vec![Switch::Far.name()], "a test".into());
        let request = TrustRequest { switches, reason, term: Some(term), attempt: rand::random() };
        let call = || self.client.lines(async |mut stub| stub.trust(request.clone()).await);
        self.stage.note(Event::Replied(id, insist(call).await?));
        self.leave_for_copying(id, Call::Trust(request));
        Ok(())
    }

    /// Whether the change passed.
    async fn ask(&mut self, seq: &mut u64) -> Result<bool, Error> {
        self.rest(10..80).await;
        let mode = if self.rng.random() { Mode::Gated } else { Mode::DryRun };
        let verdict = match mode == Mode::Gated && self.rng.random() {
            true => self.submit(mode, reroute(*seq)).await?,
            false => self.propose(mode, true, vec![reroute(*seq)]).await?.remove(0),
        };
        *seq += u64::from(verdict.recorded == Some(true));
        Ok(verdict.result == Outcome::Safe)
    }

    /// In a session of its own, whose end signs off a switch that has reported no progress.
    async fn submit(&self, mode: Mode, change: Value) -> Result<hopcheck_model::Verdict, Error> {
        let mut stream = self.open(mode, None);
        self.send(&mut stream, change);
        let verdict = stream.next_verdict().await?;
        stream.close().await.map(|()| verdict)
    }
}
