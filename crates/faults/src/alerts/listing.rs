//! Compares what an Alertmanager lists with what fires.
//!
//! Its answer to a post says little. A post that was long under way revives an alert that has ended, and
//! with a limit on the alerts of one name it drops new ones and still answers 200.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use super::{Alert, BACKDATED_MS, Firing, Listed, Outbox};

/// An alert that is missing once may only have met a restart.
const MISSES: u8 = 2;
const MADE_ROOM: &str =
    "the Alertmanager has too many alerts of this name, and a critical one needs the room";

/// Which of the alerts that one Alertmanager has taken it really has. Each is known by its id.
#[derive(Clone, Debug, Default)]
pub(super) struct Checks {
    pub is_due: bool,
    /// Those that it has taken since the last listing began, and before that.
    pub posted: BTreeSet<String>,
    sought: BTreeSet<String>,
    /// How many listings in a row have lacked each.
    misses: BTreeMap<String, u8>,
}

impl Checks {
    pub fn dropped<'a>(&'a self, firing: &'a Firing) -> impl Iterator<Item = &'a String> {
        let all =
            self.misses.iter().filter(|&(id, &count)| count >= MISSES && firing.contains_key(id));
        all.map(|it| it.0)
    }
}

impl Outbox {
    /// Call it as an Alertmanager is asked for its alerts. Posts may go on meanwhile.
    pub fn begin_listing(&mut self, url: &str) {
        if let Some(checks) = self.webhooks.get_mut(url).map(|it| &mut it.checks) {
            (checks.is_due, checks.sought) = (false, take(&mut checks.posted));
        }
    }

    /// Takes in its answer, of which the alerts from `source` count.
    pub fn handle_listed(&mut self, url: &str, listed: Vec<Listed>, source: &str, now_ms: u64) {
        let Some(webhook) = self.webhooks.get_mut(url) else { return };
        let (is_first, is_former) = (take(&mut webhook.must_be_listed), webhook.left_ms.is_some());
        let own = listed.into_iter().filter_map(|it| it.of(source));
        // A later log has taken this one's place, and speaks for its own.
        let own = own.filter(|it| it.serial.is_none_or(|own| own.generation <= self.generation));
        let own = BTreeMap::from_iter(own.map(|it| (it.id(), it)));
        if !is_former {
            self.post_the_dropped(url, &own, now_ms);
        }
        for (id, alert) in own {
            let is_known = self.alerts.contains_key(&id);
            let is_own = alert.serial.is_some_and(|it| it.generation == self.generation);
            if is_known && (is_own || !is_first) || self.webhooks[url].is_owed_the_end_of(&id) {
                continue;
            }
            match self.has_ended(&alert) {
                true => self
                    .webhooks
                    .entry(url.into())
                    .or_default()
                    .owe_end(alert, now_ms.saturating_sub(BACKDATED_MS)),
                false => self.take_listed(url, alert, now_ms),
            }
        }
    }

    /// A critical alert that it keeps dropping gets the place of a warning with its name.
    fn post_the_dropped(&mut self, url: &str, listed: &BTreeMap<String, Alert>, now_ms: u64) {
        let webhook = self.webhooks.get_mut(url).expect("it has just been listed");
        let Checks { sought, misses, .. } = &mut webhook.checks;
        misses.retain(|id, _| {
            self.alerts.contains_key(id) && !(sought.contains(id) && listed.contains_key(id))
        });
        let mut spare =
            Vec::from_iter(listed.keys().filter_map(|id| self.alerts.get(id)).map(|it| &it.alert));
        spare.retain(|it| !it.is_critical() && !misses.contains_key(&it.id()));
        for id in take(sought).into_iter().filter(|it| !listed.contains_key(it)) {
            let Some(alert) = self.alerts.get(&id).map(|it| &it.alert) else { continue };
            let count = webhook.checks.misses.entry(id.clone()).or_default();
            *count = count.saturating_add(1);
            if *count >= MISSES {
                let place = spare.iter().rposition(|it| it.name() == alert.name());
                let Some(place) = place.filter(|_| alert.is_critical()) else { continue };
                let warning = spare.remove(place).clone().closed(MADE_ROOM);
                webhook.checks.misses.insert(warning.id(), MISSES);
                webhook.owe_end(warning, now_ms.saturating_sub(BACKDATED_MS));
            }
            webhook.owe_firing(&id);
        }
    }
}
