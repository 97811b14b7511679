//! Takes over the alerts that fired in a part of the log which is lost.
//!
//! The restored log may never have seen their prefixes delivered. Then no verdict reports the loss
//! again, and no audit lists it.

use std::collections::BTreeMap;

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Kind, Moment, Row, Violation};

use super::alarm::Alarm;
use super::{Alarms, MOST_ALARMS};
use crate::alerts::{Alert, Loss, Orphans, SHOWN_ADDRESSES};
use crate::cuts::Cuts;
use crate::network_of;
use crate::sieve::engine_for;

impl Alarms {
    /// The generation of the log in which it last took such alerts over.
    pub fn adopted(&self) -> u64 {
        self.adopted
    }

    /// Makes an alarm of each loss that still stands, and that nothing else tells of.
    pub fn adopt(&mut self, ledger: &Ledger, orphans: &Orphans) -> Result<(), Error> {
        let (network, now) = (network_of(ledger)?, ledger.head().stored);
        let followed = self.alarms.values().filter(|it| it.witness.kind == Kind::BlackHole);
        let followed = foldhash::HashSet::from_iter(followed.map(|it| it.header().clone()));
        let losses =
            orphans.alerts.iter().flat_map(|it| it.losses.iter().map(move |own| (it, own)));
        let losses = losses.filter(|it| !followed.contains(&it.1.header));
        let losses = losses.filter_map(|it| Some((it.1.header.resolve(&network)?, it)));
        let losses = Vec::from_iter(losses.take(MOST_ALARMS.saturating_sub(self.alarms.len())));
        let headers = Vec::from_iter(losses.iter().map(|it| it.0));
        let mut engine = engine_for(ledger, now, headers.clone())?.0;
        let cuts = Cuts::read(ledger, &[now].into(), headers, std::iter::empty())?;
        let mut standing = losses;
        standing.retain(|&(header, (_, Loss { from, .. }))| {
            let starts = Vec::from_iter(from.iter().filter_map(|it| network.switch_id(it)));
            let findings = cuts.at[&now].oracle.findings_from(&header, &starts);
            let is_lost = findings.is_none_or(|all| {
                all.iter().any(|it| (it.kind, it.row) == (Kind::BlackHole, Row::CutsOff))
            });
            let mut listed = engine.faults_of(&header).into_iter().flatten();
            is_lost && !listed.any(|it| it.witness.kind == Kind::BlackHole)
        });
        let mut left = BTreeMap::<_, Vec<&str>>::new();
        for (_, (alert, loss)) in &standing {
            left.entry(&alert.labels)
                .or_default()
                .extend(loss.destinations.iter().map(String::as_str));
        }
        for &(_, (alert, Loss { header: named, from, destinations })) in &standing {
            let mut witness = Violation::new(Kind::BlackHole, named.clone(), Vec::new());
            witness.finding = Some(Row::CutsOff);
            witness.addresses.clone_from(destinations);
            let unix_ms = alert.starts_ms;
            let opened = Moment { position: now, or_before: true, unix_ms, ..Moment::default() };
            let mut alarm = Alarm::new(opened, &witness, true);
            let labelled = alert.labels.get("position").and_then(|it| it.parse().ok());
            let position = labelled.or(alert.position).or(Some(now.0));
            (alarm.starts, alarm.is_aftermath) = (from.clone(), true);
            let alert = Alert { position, losses: Vec::new(), ..alert.clone() };
            let left = &left[&alert.labels];
            alarm.alert = Some(alert.naming(left));
            self.add(alarm);
        }
        self.adopted = orphans.generation;
        Ok(())
    }

    /// The witnesses of the black holes that fire, by their alert's position and root cause.
    pub(crate) fn losses(&self) -> BTreeMap<(Option<u64>, Option<&str>), Vec<Loss>> {
        let mut all = BTreeMap::<_, Vec<Loss>>::new();
        for alarm in self.alarms.values().filter(|it| it.witness.kind == Kind::BlackHole) {
            let Some(alert) = alarm.alert.as_ref().filter(|_| !alarm.is_waived) else { continue };
            let own = all.entry((alert.position, alert.fault())).or_default();
            if own.len() < SHOWN_ADDRESSES && own.iter().all(|it| it.header != *alarm.header()) {
                let (header, from) = (alarm.header().clone(), alarm.starts.clone());
                own.push(Loss { header, from, destinations: alarm.witness.addresses.clone() });
            }
        }
        all
    }
}
