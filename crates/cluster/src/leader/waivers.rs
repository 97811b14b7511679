//! Waivers. Those in force are written into each step that they may concern, so a verdict still
//! follows from the log alone, whoever judges it and whenever.

use std::ops::Range;
use std::sync::Arc;

use hopcheck_ledger::{Entry, Head};
use hopcheck_model::{Expect, Footprint, Name, Outline, Purpose, Step, Targets, Waiver};

use super::Leader;

const BLOB: &str = "waivers";
const FORMAT_VERSION: u8 = 4;
const MOST_ACTIVE: usize = 256;
/// Past this many, the oldest that have expired are forgotten.
const MOST_KEPT: usize = 1024;

pub fn waivers_in(head: &Head) -> Vec<Waiver> {
    let upgrade = |(id, expect, reason, after, granted_us, expires_us),
                   (granted_by, withdrawn_by),
                   is_for_unmodelled| {
        // A withdrawal only moved the expiry, and may name nobody. Each was granted for whole seconds.
        let has_ended = Option::is_some(&withdrawn_by)
            || !u64::abs_diff(expires_us, granted_us).is_multiple_of(1_000_000);
        Waiver {
            id,
            expect,
            reason,
            after,
            granted_us,
            expires_us,
            granted_by,
            withdrawn_by,
            purpose: if is_for_unmodelled { Purpose::Unmodelled } else { Purpose::Findings },
            has_ended,
        }
    };
    match head.version_of(BLOB) {
        Some(1) => {
            let all = head.value::<Vec<_>>(BLOB, 1).into_iter().flatten();
            all.map(|it| upgrade(it, (None, None), false)).collect()
        }
        Some(2) => {
            let all = head.value::<Vec<_>>(BLOB, 2).into_iter().flatten();
            all.map(|(first, senders)| upgrade(first, senders, false)).collect()
        }
        Some(3) => {
            let all = head.value::<Vec<_>>(BLOB, 3).into_iter().flatten();
            all.map(|(first, senders, kind)| upgrade(first, senders, kind)).collect()
        }
        _ => head.value(BLOB, FORMAT_VERSION).unwrap_or_default(),
    }
}

pub struct Waivers {
    /// Oldest first, the expired too.
    pub all: Vec<Waiver>,
    /// None is in force from this time on.
    until_us: u64,
}

impl Waivers {
    pub fn new(head: &Head) -> Self {
        let all = waivers_in(head);
        Self { until_us: last_expiry_us(&all), all }
    }

    /// Those that are in force and may concern the step.
    pub fn concerning(&self, step: &Step, targets: &Targets, now_us: u64) -> Vec<&Waiver> {
        if now_us >= self.until_us {
            return Vec::new();
        }
        let is_entangled = targets.is_written_by(step) || targets.lacks_one_of(step);
        let footprint = if is_entangled { Footprint::Everything } else { step.footprint() };
        self.all.iter().filter(|it| it.is_in_force(now_us) && it.concerns(&footprint)).collect()
    }

    /// The same for a step that isn't entangled: whether there are any.
    pub fn concern(&self, outline: &Outline, now_us: u64) -> bool {
        now_us < self.until_us && {
            let footprint = outline.footprint();
            self.all.iter().any(|it| it.is_in_force(now_us) && it.concerns(&footprint))
        }
    }

    /// From when to when each runs, of those that haven't ended.
    pub fn spans_us(&self) -> impl Iterator<Item = Range<u64>> {
        self.all.iter().filter(|it| !it.has_ended).map(|it| it.granted_us..it.expires_us)
    }

    /// Runs `alter` on each that hasn't ended. If that says that it has altered any, returns what to log.
    pub fn alter_running(&mut self, alter: impl FnMut(&mut Waiver) -> bool) -> Option<Entry> {
        let running = self.all.iter_mut().filter(|it| !it.has_ended);
        let altered = running.map(alter).filter(|&is_altered| is_altered).count();
        (altered > 0).then(|| self.entry())
    }

    fn grant(&mut self, waiver: Waiver) -> Result<Entry, String> {
        let now_us = waiver.granted_us;
        if self.all.iter().filter(|it| it.is_in_force(now_us)).count() >= MOST_ACTIVE {
            return Err(format!("{MOST_ACTIVE} waivers are in force; withdraw one"));
        }
        if self.all.len() >= MOST_KEPT {
            let oldest = self.all.iter().position(|it| !it.is_in_force(now_us));
            self.all.remove(oldest.expect("fewer are active"));
        }
        self.all.push(waiver);
        Ok(self.entry())
    }

    fn withdraw(&mut self, id: &str, sender: Option<Name>, now_us: u64) -> Result<Entry, String> {
        let waiver = self.all.iter_mut().find(|waiver| waiver.id == id);
        let waiver = waiver.ok_or_else(|| format!("there is no waiver {id:?}"))?;
        if waiver.is_in_force(now_us) {
            (waiver.expires_us, waiver.withdrawn_by) = (now_us, sender);
        }
        waiver.has_ended = true;
        Ok(self.entry())
    }

    /// Call this after every alteration.
    fn entry(&mut self) -> Entry {
        self.until_us = last_expiry_us(&self.all);
        for waiver in self.all.iter_mut().filter(|it| it.has_ended) {
            if let Purpose::Maintenance(window) = &mut waiver.purpose {
                Arc::make_mut(window).subnets = Vec::new();
            }
        }
        Entry::value(BLOB, FORMAT_VERSION, &self.all)
    }
}

impl Leader {
    /// Oldest first, the expired too.
    pub fn waivers(&self) -> &[Waiver] {
        &self.waivers.all
    }

    /// The id must be new.
    pub fn grant_waiver(
        &mut self,
        id: Name,
        (expect, purpose): (Expect, Purpose),
        reason: String,
        length_us: u64,
        sender: Option<Name>,
    ) -> Result<(), String> {
        let entry = self.waivers.grant(Waiver {
            id,
            expect,
            reason,
            after: self.sequencer.position(),
            granted_us: self.now_us,
            expires_us: self.now_us + length_us,
            granted_by: sender,
            withdrawn_by: None,
            purpose,
            has_ended: false,
        })?;
        self.log(&entry);
        self.next_dating_us = 0;
        Ok(())
    }

    /// Has it expire now.
    pub fn withdraw_waiver(&mut self, id: &str, sender: Option<Name>) -> Result<(), String> {
        let entry = self.waivers.withdraw(id, sender, self.now_us)?;
        self.log(&entry);
        Ok(())
    }

    /// What the waivers in force add to the step's `expect`.
    pub fn waived_for(&self, step: &Step) -> Vec<Expect> {
        let waivers = self.waivers.concerning(step, &self.targets, self.now_us);
        waivers.into_iter().map(|waiver| waiver.expect.clone()).collect()
    }
}

/// 0 if all have ended.
fn last_expiry_us(waivers: &[Waiver]) -> u64 {
    waivers.iter().filter(|it| !it.has_ended).map(|waiver| waiver.expires_us).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use hopcheck_model::{Kind, Match, Position};

    use super::*;

    fn expect() -> Expect {
        Expect { kind: Kind::Loop, intent: None, matching: Match::default() }
    }

    /// One that was granted at 10 µs.
    fn of_format_3(expires_us: u64, withdrawn_by: Option<&str>) -> Waiver {
        let senders = (Some("ann"), withdrawn_by);
        let old = vec![("w", expect(), "work", Position(7), 10u64, expires_us, senders, true)];
        let Entry::Blob { name, value: Some(bytes) } = Entry::value(BLOB, 3, &old) else {
            panic!()
        };
        let mut head = Head::default();
        head.blobs.insert(name, bytes);
        let [waiver] = waivers_in(&head).try_into().unwrap();
        waiver
    }

    #[test]
    fn waivers_of_format_3_are_kept() {
        let waiver = of_format_3(2_000_010, None);
        assert_eq!((&waiver.expect, waiver.after), (&expect(), Position(7)));
        assert_eq!(waiver.expires_us, 2_000_010);
        assert!(waiver.purpose == Purpose::Unmodelled && waiver.is_in_force(2_000_009));
        assert_eq!(waiver.granted_by.as_deref(), Some("ann"));
    }

    #[test]
    fn a_purpose_is_read_from_the_flag_of_earlier_releases() {
        for (flag, purpose) in [(false, Purpose::Findings), (true, Purpose::Unmodelled)] {
            let first = ("w", expect(), "work", Position(7), 10u64, 20u64);
            let old = vec![(first, Some("ann"), None::<&str>, flag, true)];
            let Entry::Blob { name, value: Some(bytes) } = Entry::value(BLOB, 4, &old) else {
                panic!()
            };
            let mut head = Head::default();
            head.blobs.insert(name, bytes);
            let [waiver] = waivers_in(&head).try_into().unwrap();
            assert_eq!((waiver.purpose, waiver.has_ended), (purpose, true));
        }
    }

    #[test]
    fn one_that_was_withdrawn_is_in_force_by_no_clock() {
        assert!(!of_format_3(2_000_010, Some("bob")).is_in_force(20));
        assert!(!of_format_3(1_234_567, None).is_in_force(20));
    }
}
