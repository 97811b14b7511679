//! Since when the leaders have seen each switch blind.
//!
//! A blind spot's own date won't do. It is by the switches' clocks, moves along with a switch that
//! lags, and starts again with a new leader or a new cause.

use std::collections::BTreeMap;

use hopcheck_cluster::message::BlindSpot;
use hopcheck_model::Name;
use serde::{Deserialize, Serialize};

use super::{Alert, Situation};

/// A switch that stalls for less is not worth an entry in the log.
const STORED_AFTER_MS: u64 = 1500;
/// A new leader takes a moment to miss a switch.
const SETTLING_MS: u64 = 3000;
const SHOWN_SUSPECTS: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Sightings {
    lasting: BTreeMap<Name, u64>,
    #[serde(skip)]
    brief: BTreeMap<Name, u64>,
}

impl Sightings {
    pub fn has_news_for(&self, older: &Self) -> bool {
        self.lasting != older.lasting
    }

    pub fn times_ms(&mut self) -> impl Iterator<Item = &mut u64> {
        self.lasting.values_mut().chain(self.brief.values_mut())
    }

    /// The alerts that are to fire, given those that do. This leader began at `led_ms`.
    pub fn update<'a>(
        &mut self,
        situation: &Situation,
        firing: impl Iterator<Item = &'a Alert>,
        led_ms: u64,
    ) -> Vec<Alert> {
        let now_ms = situation.now_ms;
        let spots = situation.blind_spots.iter().filter(|it| !it.keeps_its_lag);
        let spots: BTreeMap<&str, &BlindSpot> = spots.map(|it| (it.switch.as_str(), it)).collect();
        let is_settling = now_ms < led_ms + SETTLING_MS;
        self.lasting.retain(|switch, _| is_settling || spots.contains_key(switch.as_str()));
        self.brief.retain(|switch, _| spots.contains_key(switch.as_str()));
        for spot in spots.values().filter(|it| !self.lasting.contains_key(&it.switch)) {
            self.brief.entry(spot.switch.clone()).or_insert(now_ms);
        }
        self.lasting.extend(self.brief.extract_if(.., |_, it| *it + STORED_AFTER_MS <= now_ms));

        let mut firing =
            BTreeMap::from_iter(firing.filter_map(|it| Some((it.blind_switch()?, it))));
        let mut alerts = Vec::new();
        for (switch, spot) in spots {
            let since_ms = self.lasting.get(switch).copied();
            let fires = firing.remove(switch).is_some();
            if fires || since_ms.is_some_and(|it| situation.is_lasting(it)) {
                let mut alert = Alert::of_blind_spot(switch, &spot.why, since_ms.unwrap_or(now_ms));
                if let Some(all) = situation.paging.suspects.get(switch) {
                    let shown = Vec::from_iter(all.iter().take(SHOWN_SUSPECTS).map(String::as_str));
                    alert.annotations.insert("suspected".into(), shown.join("; "));
                }
                alerts.push(alert);
            }
        }
        alerts.extend(firing.into_values().filter(|_| is_settling).cloned());
        alerts
    }
}
