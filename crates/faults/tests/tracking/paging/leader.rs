//! A leader's tracker, pages and outbox, as the node runs them, on a clock that the test moves.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_cluster::message::{Ancestry, BlindCause, BlindSpot, Restore};
use hopcheck_cluster::{Uninstalled, reads};
use hopcheck_faults::sweep::{Found, Origin, Swept};
use hopcheck_faults::{Conditions, Limits, Outbox, Pages, Register, Situation, Tracker, stored};
use hopcheck_ledger::Ledger;
use hopcheck_model::{Key, Position, Scope, TrackedFault, Waiver};
use serde_json::Value;

pub const AFTER_MS: u64 = 10_000;
const URL: &str = "w";

pub struct Leader {
    pub tracker: Tracker,
    pub pages: Pages,
    /// As the log has them.
    stored_pages: Pages,
    stored_register: Register,
    pub outbox: Outbox,
    /// The shards' answer, which the next round takes in.
    swept: Option<Swept>,
    /// Where the shards are cut.
    pub cuts: Vec<Key>,
    /// What the webhook takes to be firing: each alert, by its labels.
    pub paged: BTreeMap<String, Value>,
    /// Whether it takes `HopcheckUnchecked` to be, which isn't among those.
    pub is_unchecked: bool,
    /// Whether the shards are too slow to finish a sweep.
    pub is_overtaxed: bool,
    /// Whether alerts are off.
    pub is_off: bool,
    pub after_ms: u64,
    pub log: Ancestry,
    pub uninstalled: Uninstalled,
    /// As they were when that position had been given out.
    pub blind: Vec<BlindSpot>,
    pub blind_at: Position,
}

impl Leader {
    pub fn new(limits: Limits) -> Self {
        let (pages, stored_pages, outbox, swept, cuts, paged) = Default::default();
        Self {
            tracker: Tracker::new(Default::default(), limits),
            pages,
            stored_pages,
            stored_register: Register::default(),
            outbox,
            swept,
            cuts,
            paged,
            is_unchecked: false,
            is_overtaxed: false,
            is_off: false,
            after_ms: AFTER_MS,
            log: Ancestry::default(),
            uninstalled: Uninstalled::default(),
            blind: Vec::new(),
            blind_at: Position(0),
        }
    }

    pub fn fail_over(&mut self) {
        let register = stored::decode(&self.tracker.register.encode()).unwrap();
        self.tracker = Tracker::new(register, self.tracker.limits);
        let pages: Pages = stored::decode(&self.stored_pages.encode()).unwrap();
        let retirements = stored::decode(&stored::encode(&**self.stored_pages.retirements()));
        (self.pages, self.swept) = (pages.with_retirements(retirements.unwrap()), None);
        self.pages.handle_log(self.log.clone());
        // The node stores no outbox before the pages have its losses.
        if !self.outbox.has_losses() {
            self.outbox = stored::decode(&stored::encode(&self.outbox)).unwrap();
        }
    }

    /// The next leader has the register only as of its last news.
    pub fn crash(&mut self) {
        self.tracker.register = self.stored_register.clone();
        self.fail_over();
    }

    /// Its log is a backup that has just been restored, and these switches have yet to resync.
    pub fn begin_generation(&mut self, kept_through: Position, unsynced: &[&str], now_ms: u64) {
        self.pages.handle_log(self.log.clone());
        self.stored_pages = self.pages.clone();
        let unix_s = now_ms / 1000;
        self.log.restores.push(Restore { unix_s, kept_through, lost_through: None });
        self.fail_over();
        let urls = Vec::from_iter((!self.is_off).then(|| URL.into()));
        self.outbox.handle_settings(&urls, now_ms);
        self.outbox.handle_generation(unix_s);
        let spot = |&it: &&str| BlindSpot {
            switch: it.into(),
            cause: BlindCause::Restored,
            ..<_>::default()
        };
        self.blind = unsynced.iter().map(spot).collect();
    }

    /// What a log node keeps of it beside the log.
    pub fn copy(&self) -> (Pages, Outbox) {
        let mut pages: Pages = stored::decode(&self.stored_pages.encode()).unwrap();
        pages.handle_log(self.log.clone());
        (pages, stored::decode(&stored::encode(&self.outbox)).unwrap())
    }

    /// What an Alertmanager would list of it.
    pub fn listing(&self, now_ms: u64) -> Value {
        let (url, mut outbox, mut listed) = ("a/api/v2/alerts", self.outbox.clone(), Vec::new());
        outbox.handle_settings(&[url.into()], now_ms);
        while let Some(due) = outbox.poll_notification(url, now_ms) {
            listed.extend(serde_json::from_value::<Vec<_>>(due.for_alertmanager("c")).unwrap());
            outbox.handle_sent(url);
        }
        Value::Array(listed)
    }

    pub fn take_copy(&mut self, (pages, outbox): (Pages, Outbox), now_ms: u64) {
        self.pages.handle_lost(pages);
        self.stored_pages = self.pages.clone();
        self.outbox.handle_lost(outbox, now_ms);
    }

    pub fn take_listing(&mut self, listing: Value, now_ms: u64) {
        self.outbox.handle_listed(URL, serde_json::from_value(listing).unwrap(), "c", now_ms);
    }

    /// It leads a restored log, and is handed the log nodes' copies of the part that is lost.
    pub fn restore_after(&mut self, lost: Self, now_ms: u64) {
        self.take_the_place_of(&lost, now_ms);
        self.take_copy(lost.copy(), now_ms);
    }

    /// The same, if no log node has a copy, and an Alertmanager lists what fired.
    pub fn restore_by_an_alertmanager(&mut self, lost: Self, now_ms: u64) {
        self.take_the_place_of(&lost, now_ms);
        self.take_listing(lost.listing(now_ms), now_ms);
    }

    /// Unless it has begun a generation, all its steps count as resyncs, so its alerts have no serial in common
    /// with the lost ones.
    fn take_the_place_of(&mut self, lost: &Self, now_ms: u64) {
        if self.log.restores.is_empty() {
            self.outbox = Outbox::default();
            self.begin_generation(Position(0), &[], now_ms);
            self.paged.clear();
        }
        self.paged.extend(lost.paged.clone());
    }

    /// The first leader of this release finds these blobs of an earlier one.
    pub fn upgrade(&mut self, ledger: &Ledger, alarms: Value, faults: &str) {
        let (alarms, faults) = (serde_json::from_value(alarms), serde_json::from_str(faults));
        self.stored_pages =
            Pages::upgraded(ledger, alarms.unwrap(), faults.unwrap(), &self.outbox).unwrap();
        self.fail_over();
    }

    /// One label or annotation of all that fire.
    pub fn paged(&self, name: &str) -> BTreeSet<&str> {
        let all = self.paged.values();
        all.filter_map(|it| it["labels"][name].as_str().or(it["annotations"][name].as_str()))
            .collect()
    }

    /// What `hopcheck faults --quick` lists.
    pub fn open_faults(&self, ledger: &Ledger, waivers: &[Waiver]) -> Vec<TrackedFault> {
        let (tracked, setup) = (self.tracker.register.open_faults(waivers), ledger.head().setup);
        self.pages.paging(&ledger.head()).complete(
            tracked,
            &self.tracker.register,
            waivers,
            &setup.unwrap().network,
        )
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
        let conditions = self.conditions(waivers, now_ms);
        let is_swept = self.is_overtaxed || !self.pages.needs_a_sweep(&ledger.head(), &conditions);
        is_swept && self.swept.is_none() && !self.pages.has_work(ledger, &conditions)
    }

    /// The shards audit for the tracker only if they are `asked` to.
    pub fn track(&mut self, ledger: &Ledger, _: &[Waiver], now_ms: u64, asked: bool) {
        let (head, tracker) = (ledger.head(), &mut self.tracker);
        tracker.advance(ledger, head.stored, now_ms, &|| false).unwrap();
        if asked {
            let all = Scope::everything();
            let shard = reads::engine_at(ledger, head.stored, &all, &head.targets, |_| true);
            tracker.reconcile(ledger, &shard.unwrap().audit(), now_ms).unwrap();
        }
        if tracker.register.has_news_for(&self.stored_register) {
            self.stored_register = tracker.register.clone();
        }
    }

    /// A sweep, unless one is under way, and then a round that takes its answer in.
    pub fn follow(&mut self, ledger: &Ledger, waivers: &[Waiver], now_ms: u64) {
        self.sweep(ledger, waivers, now_ms);
        let conditions = self.conditions(waivers, now_ms);
        self.pages.handle_progress(&ledger.head(), &conditions);
        self.swept
            .take()
            .into_iter()
            .for_each(|it| self.pages.handle_swept(ledger, it, self.uninstalled.clone()).unwrap());
        self.pages.look(ledger, &conditions, &|| false).unwrap();
        self.pages.account_ahead(ledger, now_ms).unwrap();
        // The node stores it a few seconds after a sweep, even with no news.
        let has_moved = self.pages.debts().swept() != self.stored_pages.debts().swept();
        if has_moved || self.pages.has_news_for(&self.stored_pages) {
            self.stored_pages = self.pages.clone();
        }
    }

    /// Has the shards sweep, if that is needed. Their answer waits for the next round.
    pub fn sweep(&mut self, ledger: &Ledger, waivers: &[Waiver], now_ms: u64) {
        let (head, conditions) = (ledger.head(), self.conditions(waivers, now_ms));
        if self.swept.is_none()
            && !self.is_overtaxed
            && self.pages.needs_a_sweep(&head, &conditions)
        {
            let sweep = self
                .pages
                .begin_sweep(&head, &conditions)
                .into_sweep(ledger, head.stored, &self.uninstalled)
                .unwrap();
            let swept = sweep.run_on(ledger, &self.cuts).unwrap();
            for Found { fault, origin, .. } in &swept.found {
                let (addresses, header) = (&fault.witness.addresses, fault.witness.header.dst);
                let origin = match origin {
                    Origin::Cause => "stands".into(),
                    Origin::Owed(it) => format!("owed {it}"),
                    Origin::Gained(it, _) => format!("gained {it}"),
                };
                println!(
                    "    swept {}: {} {:?} {header}, {origin}",
                    sweep.at,
                    fault.cause,
                    &addresses[..addresses.len().min(4)]
                );
            }
            self.swept = Some(swept);
        }
    }

    pub fn send(&mut self, ledger: &Ledger, waivers: &[Waiver], now_ms: u64) {
        if self.is_off {
            return;
        }
        let head = ledger.head();
        if self.outbox.has_losses() {
            self.pages.handle_lost_alerts(&self.outbox.take_losses(ledger).unwrap());
            self.stored_pages = self.pages.clone();
        }
        self.outbox.handle_settings(&[URL.into()], now_ms);
        self.outbox.update(&Situation {
            windows: &[],
            paging: &self.pages.paging(&ledger.head()),
            network: head.setup.as_ref().map(|it| &*it.network),
            unswept_ms: None,
            register: &self.tracker.register,
            waivers,
            accepted: &[],
            placed: head.position,
            blind_spots: &self.blind,
            unmodelled: None,
            stored: head.stored,
            after_ms: self.after_ms,
            now_ms,
        });
        while let Some(due) = self.outbox.poll_notification(URL, now_ms) {
            for alert in due.for_receiver()["alerts"].as_array().unwrap() {
                let (labels, is_firing) =
                    (alert["labels"].to_string(), alert["status"] == "firing");
                if alert["labels"]["alertname"] == "HopcheckUnchecked" {
                    self.is_unchecked = is_firing;
                    continue;
                }
                if self.paged.remove(&labels).is_some() != is_firing {
                    let (status, about) = (&alert["status"], &alert["annotations"]);
                    println!(
                        "    {status} at {now_ms}: {} {} {}",
                        about["summary"], about["destinations"], about["opened"]
                    );
                }
                self.paged.extend(is_firing.then(|| (labels, alert.clone())));
            }
            self.outbox.handle_sent(URL);
        }
    }

    fn conditions(&self, waivers: &[Waiver], now_ms: u64) -> Conditions {
        let after_ms = (!self.is_off).then_some(self.after_ms);
        let lists = self.pages.needs_blind_spots()
            || self.blind.iter().any(|it| it.cause == BlindCause::Restored);
        Conditions {
            waivers: waivers.to_vec(),
            after_ms,
            blind: lists.then(|| (self.blind.clone(), self.blind_at)),
            retractions: self.uninstalled.retractions.clone(),
            now_ms,
        }
    }
}
