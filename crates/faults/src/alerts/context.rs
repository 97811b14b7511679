//! The labels by which an Alertmanager routes and groups an alert: its incident, and its switch's own.

use std::cell::LazyCell;

use hopcheck_model::{LabelSet, Name};
use serde::{Deserialize, Serialize};

use super::{Alert, Outbox, Situation};
use crate::incidents::{Group, Grouping};

/// The name of a label, and of an annotation.
pub(super) const INCIDENT: &str = "incident";

/// An alert gets it as it begins to fire, and keeps it. It is no part of the alert's reason.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Context {
    pub labels: LabelSet,
    /// Its incident's.
    pub summary: Option<String>,
}

impl Context {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    fn of(grouping: &Grouping, switch: Option<&Name>, group: Option<&Group>) -> Self {
        // A pod's faults show on the spines around it, but are for those who look after the pod.
        let mut labels = match group.filter(|it| it.cut_off.is_some()) {
            Some(group) => group.incident.labels.clone(),
            None => grouping.shared_labels(switch),
        };
        labels.extend(group.map(|it| (INCIDENT.into(), it.incident.id.to_string())));
        Self { labels, summary: group.map(|it| it.incident.summary.clone()) }
    }
}

impl Outbox {
    /// For the alerts that begin from now on.
    pub fn group_by(&mut self, grouping: Grouping) {
        self.grouping = grouping;
    }

    pub(super) fn give_context(&self, new: &mut [Alert], situation: &Situation) {
        let Situation { paging, register, waivers, windows, .. } = *situation;
        let grouping = &self.grouping;
        let faults = LazyCell::new(|| {
            paging.complete(register.open_faults(waivers), register, waivers, &grouping.network)
        });
        let groups = LazyCell::new(|| grouping.groups(&faults, windows));
        for alert in new {
            let own = alert.labels.get("switch").map(Name::from);
            alert.context = if let Some(id) = alert.fault() {
                let found = groups
                    .iter()
                    .find_map(|group| Some((group, *group.faults.iter().find(|it| it.id == id)?)));
                let switch = found.and_then(|it| grouping.switch_of(it.1));
                let mut context = Context::of(grouping, switch, found.map(|it| it.0));
                context.labels.extend(switch.map(|it| ("switch".into(), it.to_string())));
                context
            } else {
                let has_it = |group: &&Group| {
                    group
                        .cut_off
                        .zip(alert.blind_switch())
                        .is_some_and(|it| it.0.switches.contains(it.1))
                };
                Context::of(grouping, own.as_ref(), groups.iter().find(has_it))
            };
        }
    }
}
