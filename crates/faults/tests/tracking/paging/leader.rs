//! A leader's tracker, alarms and outbox, as the node runs them, on a clock that the test moves.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopcheck_cluster::reads;
use hopcheck_engine::{Audit, Engine};
use hopcheck_faults::{Alarms, Home, Limits, Outbox, Register, Situation, Tracker, stored};
use hopcheck_ledger::Ledger;
use hopcheck_model::{Scope, Step, TrackedFault, Waiver};
use serde_json::Value;

pub const AFTER_MS: u64 = 10_000;
const URL: &str = "w";

pub struct Leader {
    pub tracker: Tracker,
    alarms: Alarms,
    /// As the log has them.
    stored_alarms: Alarms,
    stored_register: Register,
    outbox: Outbox,
    /// What the webhook takes to be firing: each alert, by its labels.
    pub paged: BTreeMap<String, Value>,
    /// Whether the shards give up on every retrial.
    pub is_overtaxed: bool,
    /// Whether alerts are off.
    pub is_off: bool,
    pub after_ms: u64,
    /// The processor time that passes whenever a round of the alarms asks for it.
    pub look_takes: Duration,
    pub longest_round: Duration,
}

fn shard(ledger: &Ledger) -> Engine {
    let head = ledger.head();
    reads::engine_at(ledger, head.stored, &Scope::everything(), &head.targets, |_| true).unwrap()
}

impl Leader {
    pub fn new(limits: Limits) -> Self {
        let (alarms, stored_alarms, outbox, paged, is_overtaxed) = Default::default();
        Self {
            tracker: Tracker::new(Default::default(), limits),
            alarms,
            stored_alarms,
            stored_register: Register::default(),
            outbox,
            paged,
            is_overtaxed,
            is_off: false,
            after_ms: AFTER_MS,
            look_takes: Duration::ZERO,
            longest_round: Duration::ZERO,
        }
    }

    pub fn fail_over(&mut self) {
        let register = stored::decode(&self.tracker.register.encode()).unwrap();
        self.tracker = Tracker::new(register, self.tracker.limits);
        self.alarms = stored::decode(&stored::encode(&self.stored_alarms)).unwrap();
        self.outbox = stored::decode(&stored::encode(&self.outbox)).unwrap();
    }

    /// The next leader has the register only as of its last news.
    pub fn crash(&mut self) {
        self.tracker.register = self.stored_register.clone();
        self.fail_over();
    }

    /// It leads a restored log, and hears what fired in the part that is lost.
    pub fn restore_after(&mut self, lost: Self, now_ms: u64) {
        let urls = Vec::from_iter((!self.is_off).then(|| URL.into()));
        self.outbox.handle_settings(&urls, now_ms);
        self.outbox.handle_generation(Home { cluster: "c".into(), addresses: [].into() }, 1);
        self.outbox.handle_settings(&urls, now_ms);
        self.outbox.handle_lost(lost.outbox, now_ms);
        self.paged = lost.paged;
    }

    /// The same, if no log node has the lost outbox, and an Alertmanager lists what fired.
    pub fn restore_by_an_alertmanager(&mut self, mut lost: Self, now_ms: u64) {
        let (url, mut listed) = ("a/api/v2/alerts", Vec::new());
        lost.outbox.handle_settings(&[url.into()], now_ms);
        while let Some(due) = lost.outbox.poll_notification(url, now_ms) {
            listed.extend(serde_json::from_value::<Vec<_>>(due.for_alertmanager("c")).unwrap());
            lost.outbox.handle_sent(url);
        }
        self.restore_after(Self { outbox: Outbox::default(), ..lost }, now_ms);
        self.outbox.handle_listed(URL, listed, "c", now_ms);
    }

    /// The next leader finds a register without the fields that 0.5.0 lacks.
    pub fn upgrade(&mut self) {
        let json = serde_json::to_string(&self.tracker.register).unwrap();
        let json = json.replace(r#""meant":"#, r#""_":"#).replace(r#""age":"#, r#""_":"#);
        self.tracker.register = serde_json::from_str(&json).unwrap();
        self.fail_over();
    }

    /// The same for its alarms, which keep nothing of their steps.
    pub fn upgrade_alarms(&mut self) {
        self.upgrade_alarms_without("kept");
    }

    pub fn upgrade_alarms_without(&mut self, field: &str) {
        let json = serde_json::to_string(&self.stored_alarms).unwrap();
        let json = json.replace(&format!(r#""{field}":"#), r#""_":"#);
        self.stored_alarms = serde_json::from_str(&json).unwrap();
        self.fail_over();
    }

    /// Takes in an audit that lists no fault, and gave up on this destination.
    pub fn hear_nothing_but(&mut self, ledger: &Ledger, too_complex: &str, now_ms: u64) {
        let audit = Audit { faults: Vec::new(), too_complex: vec![too_complex.into()] };
        self.tracker.reconcile(ledger, &audit, now_ms).unwrap();
    }

    /// One label or annotation of all that fire.
    pub fn paged(&self, name: &str) -> BTreeSet<&str> {
        let all = self.paged.values();
        all.filter_map(|it| it["labels"][name].as_str().or(it["annotations"][name].as_str()))
            .collect()
    }

    pub fn faults(&self, waivers: &[Waiver]) -> String {
        let register = &self.tracker.register;
        let all = [register.open_faults(waivers), register.cleared_faults()].concat().into_iter();
        let line = |it: TrackedFault| {
            let (cause, listed) = (it.fault.cause, it.fault.witness.addresses);
            format!(
                "{} {cause} {listed:?}: {}, to {:?}\n",
                it.id,
                it.opened,
                it.cleared.map(|at| at.position)
            )
        };
        all.map(line).collect()
    }

    /// Whether another round would do nothing.
    pub fn is_idle(&self, ledger: &Ledger, waivers: &[Waiver], now_ms: u64) -> bool {
        !self.alarms.has_work(&ledger.head(), waivers, now_ms - self.after_ms)
            && !self.alarms.can_learn_from(&self.tracker.register)
            && self.alarms.poll_retrial().is_none()
            && !self.outbox.awaits_an_audit()
    }

    /// The shards audit only when an alert waits for that, or if they are `asked` to.
    pub fn track(&mut self, ledger: &Ledger, waivers: &[Waiver], now_ms: u64, asked: bool) {
        let (head, tracker) = (ledger.head(), &mut self.tracker);
        tracker.advance(ledger, head.stored, now_ms, &|| false).unwrap();
        if !tracker.holds_the_tables() && (asked || self.outbox.awaits_an_audit()) {
            let mut shard = shard(ledger);
            tracker.reconcile(ledger, &shard.audit(), now_ms).unwrap();
            if let Some(excuses) = tracker.register.question(waivers) {
                let left = shard.audit_beyond(&excuses);
                tracker.register.handle_answer(&excuses, &left, shard.network());
            }
        }
        tracker.answer(ledger, waivers).unwrap();
        if tracker.register.has_news_for(&self.stored_register) {
            self.stored_register = tracker.register.clone();
        }
    }

    /// The retrials that the last round wanted, and then the next round.
    pub fn follow(&mut self, ledger: &Ledger, waivers: &[Waiver], now_ms: u64) {
        match self.is_off {
            true => self.alarms.handle_progress_while_off(&ledger.head(), now_ms),
            false => self.alarms.handle_progress(&ledger.head(), now_ms),
        }
        if ledger.is_half_full() {
            self.alarms.handle_short_history(now_ms - AFTER_MS);
        }
        self.alarms.handle_dates(&self.tracker.register);
        self.retry(ledger);
        self.examine(ledger, waivers, now_ms);
    }

    pub fn retry(&mut self, ledger: &Ledger) {
        let head = ledger.head();
        while let Some((number, retrial)) = self.alarms.poll_retrial() {
            let (mut shard, mut targets) = (shard(ledger), head.targets.clone());
            let [undo, redo] = [&retrial.undo, &retrial.redo]
                .map(|step| Step { entangled: targets.note_step(step), ..step.clone() });
            let mut network = (**shard.network()).clone();
            let judgement = match !self.is_overtaxed
                && undo.edits.iter().chain(&redo.edits).all(|it| network.apply(it).is_ok())
            {
                true => {
                    shard.apply(&undo);
                    shard.judge(&redo)
                }
                false => hopcheck_model::Judgement::too_complex(),
            };
            self.alarms.handle_retried(number, &judgement, shard.network());
        }
    }

    fn examine(&mut self, ledger: &Ledger, waivers: &[Waiver], now_ms: u64) {
        let head = ledger.head();
        self.alarms.learn_from(ledger, &self.tracker.register, now_ms - self.after_ms).unwrap();
        let orphans = self.outbox.orphans().filter(|it| it.batch != self.alarms.adopted());
        orphans.iter().for_each(|it| self.alarms.adopt(ledger, it).unwrap());
        if self.alarms.has_work(&head, waivers, now_ms - self.after_ms) {
            let spent = Cell::new(Duration::ZERO);
            let spend = || spent.replace(spent.get() + self.look_takes);
            self.alarms.round(ledger, (waivers, now_ms - self.after_ms), &spend).unwrap();
            self.longest_round = self.longest_round.max(spent.get());
        }
        if self.alarms.has_news_for(&self.stored_alarms) {
            self.stored_alarms = self.alarms.clone();
        }
    }

    pub fn send(&mut self, ledger: &Ledger, waivers: &[Waiver], now_ms: u64) {
        if self.is_off {
            return;
        }
        self.outbox.handle_settings(&[URL.into()], now_ms);
        self.outbox.update(&Situation {
            register: &self.tracker.register,
            alarms: &self.alarms,
            waivers,
            accepted: &[],
            placed: Default::default(),
            blind_spots: &[],
            unmodelled: None,
            stored: ledger.head().stored,
            after_ms: self.after_ms,
            now_ms,
        });
        while let Some(due) = self.outbox.poll_notification(URL, now_ms) {
            for alert in due.for_receiver()["alerts"].as_array().unwrap() {
                let (labels, is_firing) =
                    (alert["labels"].to_string(), alert["status"] == "firing");
                self.paged.remove(&labels);
                self.paged.extend(is_firing.then(|| (labels, alert.clone())));
            }
            self.outbox.handle_sent(URL);
        }
    }
}
