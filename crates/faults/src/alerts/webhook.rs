//! What one webhook has yet to be told. Each has its own, so a dead one holds up no other.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;

use serde::{Deserialize, Serialize, Serializer};

use super::listing::Checks;
use super::{Alert, Firing, Notification};

const MOST_IN_A_POST: usize = 500;
/// Alertmanager may take an end for a future one, if its clock is behind. So ends are repeated too.
const ENDS_REPEATED_MS: u64 = 900_000;
/// Any other webhook is told each group's whole state this often, until a day after its last alert.
const GROUPS_EVERY_MS: u64 = 300_000;
const GROUPS_REPEATED_MS: u64 = 86_400_000;
/// Of those that are repeated, and of those that a dead webhook is owed.
const MOST_ENDS: usize = 10_000;
/// Of those that the next leader repeats.
const MOST_STORED_ENDS: usize = 1000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Webhook {
    /// When it was taken out of the settings. It is kept until it has heard that its alerts are over.
    pub left_ms: Option<u64>,
    /// It is an Alertmanager, which may have alerts that were lost with a part of the log.
    pub must_be_listed: bool,
    /// It has taken a post.
    pub is_proved: bool,
    /// By [`Alert::id`].
    news: BTreeMap<String, News>,
    #[serde(serialize_with = "latest")]
    sent_ends: VecDeque<(Alert, u64)>,
    /// The last alert of each name to have ended, and when. Its end carries a post of that whole group.
    last_ends: BTreeMap<String, (Alert, u64)>,
    /// When its groups were last repeated, or this leader began to.
    #[serde(skip)]
    repeated_ms: Option<u64>,
    #[serde(skip)]
    pub checks: Checks,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct News {
    /// With none, the alert fires.
    end: Option<(Alert, u64)>,
    /// It is in the post that is under way.
    #[serde(skip)]
    is_posted: bool,
}

impl News {
    fn of_end(alert: Alert, ended_ms: u64) -> Self {
        let ended_ms = ended_ms.max(alert.starts_ms);
        Self { end: Some((alert, ended_ms)), is_posted: false }
    }

    fn is_quiet(&self, id: &str, firing: &Firing) -> bool {
        self.end.is_none() && firing[id].is_quiet
    }
}

impl Webhook {
    pub fn former(left_ms: u64) -> Self {
        Self { left_ms: Some(left_ms), ..Self::default() }
    }

    pub fn owe_firing(&mut self, id: &str) {
        self.news.insert(id.into(), News::default());
    }

    pub fn owe_all(&mut self, firing: &Firing) {
        firing.keys().for_each(|id| self.owe_firing(id));
    }

    pub fn owe_end(&mut self, alert: Alert, ended_ms: u64) {
        let ended_ms = ended_ms.max(alert.starts_ms);
        let last = self.last_ends.get(alert.name());
        if last.is_none_or(|(_, last_ms)| *last_ms <= ended_ms) {
            self.last_ends.insert(alert.name().into(), (alert.clone(), ended_ms));
        }
        self.news.insert(alert.id(), News::of_end(alert, ended_ms));
    }

    pub fn is_owed_the_end_of(&self, id: &str) -> bool {
        self.news.get(id).is_some_and(|it| it.end.is_some())
    }

    /// Returns those that it is owed, and repeats none.
    pub fn take_ends_without_serials(&mut self) -> Vec<Alert> {
        self.sent_ends.retain(|it| it.0.serial.is_some());
        self.last_ends.retain(|_, it| it.0.serial.is_some());
        let owed = self
            .news
            .extract_if(.., |_, it| it.end.as_ref().is_some_and(|end| end.0.serial.is_none()));
        owed.filter_map(|(_, it)| Some(it.end?.0)).collect()
    }

    /// Earlier releases knew an alert by its fingerprint. `ids` has those that fire by that.
    pub fn rename(&mut self, ids: &BTreeMap<String, String>) {
        let news = take(&mut self.news).into_iter();
        let (ends, others): (Vec<_>, Vec<_>) = news.partition(|it| it.1.end.is_some());
        self.news
            .extend(ends.into_iter().filter_map(|(_, it)| Some((it.end.as_ref()?.0.id(), it))));
        self.news
            .extend(others.into_iter().filter_map(|(key, it)| Some((ids.get(&key)?.clone(), it))));
    }

    pub fn wants_listing(&self) -> bool {
        self.must_be_listed || self.checks.is_due || !self.checks.posted.is_empty()
    }

    pub fn owed(&self, firing: &Firing) -> usize {
        self.news.iter().filter(|(id, it)| !it.is_quiet(id, firing)).count()
    }

    pub fn owed_ends(&self) -> impl Iterator<Item = &Alert> {
        self.news.values().filter_map(|it| Some(&it.end.as_ref()?.0))
    }

    /// Bounds what a dead one is owed. The latest ends go, since it can't have heard of most of those.
    pub fn trim(&mut self) {
        if self.news.len() > MOST_ENDS {
            let ends = self.news.iter().filter_map(|(key, it)| Some((it.end.as_ref()?, key)));
            let mut ends = Vec::from_iter(ends.map(|(end, key)| (end.0.starts_ms, key.clone())));
            ends.sort();
            ends.iter().skip(MOST_ENDS).for_each(|(_, key)| _ = self.news.remove(key));
        }
    }

    /// Has what fires sent again, and the recent ends.
    pub fn repeat(&mut self, firing: &Firing, is_alertmanager: bool, now_ms: u64) {
        self.sent_ends.retain(|(_, ended_ms)| ended_ms + ENDS_REPEATED_MS > now_ms);
        self.last_ends.retain(|_, (_, ended_ms)| *ended_ms + GROUPS_REPEATED_MS > now_ms);
        let last_ms = *self.repeated_ms.get_or_insert(now_ms);
        if !is_alertmanager && (last_ms..last_ms + GROUPS_EVERY_MS).contains(&now_ms) {
            return;
        }
        (self.repeated_ms, self.checks.is_due) = (Some(now_ms), true);
        self.owe_all(firing);
        let mut ends = Vec::from(take(&mut self.sent_ends));
        ends.extend(self.last_ends.values().filter(|_| !is_alertmanager).cloned());
        for (alert, ended_ms) in ends.into_iter().rev() {
            if !self.news.contains_key(&alert.id()) {
                self.owe_end(alert, ended_ms);
            }
        }
    }

    pub fn has_news_for(&self, older: &Self) -> bool {
        let brief = |(key, it): (&String, &News)| (key.clone(), it.end.as_ref().map(|end| end.1));
        (self.left_ms, self.must_be_listed, self.is_proved)
            != (older.left_ms, older.must_be_listed, older.is_proved)
            || !self.news.iter().map(brief).eq(older.news.iter().map(brief))
    }

    /// The news of one name. With `is_grouped`, the others of that name that fire come too.
    pub fn poll(&mut self, firing: &Firing, is_grouped: bool, now_ms: u64) -> Option<Notification> {
        let (mut alerts, mut name) = (Vec::new(), None);
        let mut all = Vec::from_iter(&mut self.news);
        // Where room is short, ends make it and critical alerts get it.
        all.sort_by_cached_key(|(id, it)| {
            it.end.is_none().then(|| !firing[*id].alert.is_critical())
        });
        for (id, news) in all {
            let alert = news.end.as_ref().map_or_else(|| &firing[id].alert, |end| &end.0);
            // The last place is kept for one that fires, so that a full post of ends shows one.
            news.is_posted = alerts.len() < MOST_IN_A_POST - 1
                && !news.is_quiet(id, firing)
                && name.get_or_insert_with(|| alert.name().to_owned()) == alert.name();
            if news.is_posted {
                alerts.push((alert.clone(), news.end.as_ref().map(|end| end.1)));
            }
        }
        let (name, is_grouped) = (name?, is_grouped && self.left_ms.is_none());
        let others = firing.iter().filter(|(key, it)| {
            is_grouped
                && it.alert.name() == name
                && self.news.get(*key).is_none_or(|it| !it.is_posted)
        });
        // Those that are quiet count as left out, so that the group isn't called resolved.
        let all = alerts.len() + others.clone().count();
        let shown = others.filter(|(_, it)| !it.is_quiet).take(MOST_IN_A_POST - alerts.len());
        alerts.extend(shown.map(|(_, it)| (it.alert.clone(), None)));
        Some(Notification { left_out: all - alerts.len(), alerts, now_ms })
    }

    /// It has taken the last poll's post. What has changed since then is still owed.
    pub fn handle_sent(&mut self, firing: &Firing, is_alertmanager: bool) {
        self.is_proved = true;
        let mut has_made_room = false;
        for (id, news) in self.news.extract_if(.., |_, it| it.is_posted) {
            match news.end {
                Some((alert, at)) => {
                    has_made_room |= !firing.contains_key(&id);
                    self.sent_ends.push_back((Alert { loss: None, ..alert }, at));
                }
                None => self.checks.posted.extend(is_alertmanager.then_some(id)),
            }
        }
        self.sent_ends.drain(..self.sent_ends.len().saturating_sub(MOST_ENDS));
        for id in self.checks.dropped(firing).filter(|_| has_made_room && self.left_ms.is_none()) {
            self.news.entry(id.clone()).or_default();
        }
    }
}

fn latest<S: Serializer>(ends: &VecDeque<(Alert, u64)>, to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(ends.range(ends.len().saturating_sub(MOST_STORED_ENDS)..))
}
