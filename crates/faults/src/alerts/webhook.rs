//! What one webhook has yet to be told. Each has its own, so a dead one holds up no other.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize, Serializer};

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
    /// By fingerprint, but see [`spare_key`].
    news: BTreeMap<String, News>,
    #[serde(serialize_with = "latest")]
    sent_ends: VecDeque<(Alert, u64)>,
    /// The last alert of each name to have ended, and when. Its end carries a post of that whole group.
    last_ends: BTreeMap<String, (Alert, u64)>,
    /// When its groups were last repeated, or this leader began to.
    #[serde(skip)]
    repeated_ms: Option<u64>,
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

    fn is_held(&self, key: &str, firing: &Firing) -> bool {
        self.end.is_none() && firing[key].held.is_some()
    }
}

impl Webhook {
    pub fn former(left_ms: u64) -> Self {
        Self { left_ms: Some(left_ms), ..Self::default() }
    }

    pub fn owe_firing(&mut self, key: &str, alert: &Alert) {
        self.owe(key.into(), alert, News::default());
    }

    pub fn owe_all(&mut self, firing: &Firing) {
        firing.iter().for_each(|(key, it)| self.owe_firing(key, &it.alert));
    }

    /// News replaces only an end with the very same labels.
    fn owe(&mut self, key: String, alert: &Alert, news: News) {
        self.news.remove(&spare_key(alert));
        let end = self.news.insert(key, news).and_then(|it| it.end);
        if let Some((other, ended_ms)) = end.filter(|it| !it.0.is_labelled_as(alert)) {
            self.news.insert(spare_key(&other), News::of_end(other, ended_ms));
        }
    }

    /// For an alert that ended some time ago. It, or another with its fingerprint, may fire now.
    pub fn owe_past_end(&mut self, alert: Alert, ended_ms: u64, firing: &Firing) {
        match firing.get(&alert.fingerprint()).filter(|_| self.left_ms.is_none()) {
            None => self.owe_end(alert, ended_ms),
            Some(it) if it.alert.is_labelled_as(&alert) => {}
            Some(_) => _ = self.news.insert(spare_key(&alert), News::of_end(alert, ended_ms)),
        }
    }

    /// What had ended when a backup was made may have fired again since.
    pub fn forget_sent_ends(&mut self) {
        self.sent_ends.clear();
    }

    /// It has this alert firing. Returns whether it is owed the end of that very outage. The end of another
    /// with those labels is dropped, since it would resolve this one.
    pub fn settle_end_of(&mut self, listed: &Alert) -> bool {
        let mut is_over = false;
        for key in [listed.fingerprint(), spare_key(listed)] {
            let end = self.news.get(&key).and_then(|it| it.end.as_ref());
            match end.filter(|it| it.0.is_labelled_as(listed)) {
                Some((ended, _)) if ended.is_the_outage_of(listed) => is_over = true,
                Some(_) => _ = self.news.remove(&key),
                None => {}
            }
        }
        is_over
    }

    pub fn owe_end(&mut self, alert: Alert, ended_ms: u64) {
        let ended_ms = ended_ms.max(alert.starts_ms);
        let last = self.last_ends.get(alert.name());
        if last.is_none_or(|(_, last_ms)| *last_ms <= ended_ms) {
            self.last_ends.insert(alert.name().into(), (alert.clone(), ended_ms));
        }
        self.owe(alert.fingerprint(), &alert, News::of_end(alert.clone(), ended_ms));
    }

    pub fn owed(&self, firing: &Firing) -> usize {
        self.news.iter().filter(|(key, it)| !it.is_held(key, firing)).count()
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
        self.repeated_ms = Some(now_ms);
        self.owe_all(firing);
        let mut ends = Vec::from(std::mem::take(&mut self.sent_ends));
        ends.extend(self.last_ends.values().filter(|_| !is_alertmanager).cloned());
        for (alert, ended_ms) in ends.into_iter().rev() {
            // Any other receiver may go by the fingerprint.
            let is_replaced = self.news.get(&alert.fingerprint()).is_some_and(|it| {
                !is_alertmanager || it.end.as_ref().is_some_and(|end| end.0.is_labelled_as(&alert))
            });
            if !is_replaced && !self.news.contains_key(&spare_key(&alert)) {
                self.owe_past_end(alert, ended_ms, firing);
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
    pub fn poll(
        &mut self,
        firing: &Firing,
        is_grouped: bool,
        with_ends: bool,
        now_ms: u64,
    ) -> Option<Notification> {
        let (mut alerts, mut name) = (Vec::new(), None);
        for (key, news) in &mut self.news {
            let alert = news.end.as_ref().map_or_else(|| &firing[key].alert, |end| &end.0);
            // The last place is kept for one that fires, so that a full post of ends shows one.
            news.is_posted = alerts.len() < MOST_IN_A_POST - 1
                && !news.is_held(key, firing)
                && (with_ends || news.end.is_none())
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
        // Those that are held count as left out, so that the group isn't called resolved.
        let all = alerts.len() + others.clone().count();
        let shown = others.filter(|(_, it)| it.held.is_none()).take(MOST_IN_A_POST - alerts.len());
        alerts.extend(shown.map(|(_, it)| (it.alert.clone(), None)));
        Some(Notification { left_out: all - alerts.len(), alerts, now_ms })
    }

    /// It has taken the last poll's post. What has changed since then is still owed.
    pub fn handle_sent(&mut self) {
        self.is_proved = true;
        let sent = self.news.extract_if(.., |_, it| it.is_posted);
        let ends = sent.filter_map(|(_, it)| it.end);
        self.sent_ends.extend(ends.map(|(alert, at)| (Alert { loss: None, ..alert }, at)));
        self.sent_ends.drain(..self.sent_ends.len().saturating_sub(MOST_ENDS));
    }
}

/// For an end whose fingerprint an alert with other labels has taken. It is posted before that one.
fn spare_key(alert: &Alert) -> String {
    format!("!{}", serde_json::json!(alert.all_labels()))
}

fn latest<S: Serializer>(ends: &VecDeque<(Alert, u64)>, to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(ends.range(ends.len().saturating_sub(MOST_STORED_ENDS)..))
}
