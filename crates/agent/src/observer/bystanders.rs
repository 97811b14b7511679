//! Interfaces that alter the tables only through their bridge, such as a container's `veth`.
//!
//! One that joins or leaves brings messages about itself and about the bridge. They are one cause.

use std::collections::BTreeSet;

use hopcheck_feeds::is_forwarded;

use super::{Batch, Observer};
use crate::events::{LinkState, Reconfiguration};
use crate::router::Router;

/// Their indexes.
#[derive(Default)]
pub(super) struct Bystanders(BTreeSet<u32>);

impl Bystanders {
    pub fn have(&self, message: &Reconfiguration) -> bool {
        message.interface.is_some_and(|it| self.0.contains(&it))
    }

    fn others<'a>(&self, batch: &'a Batch) -> impl Iterator<Item = (usize, &'a Reconfiguration)> {
        let all = batch.iter().enumerate();
        all.filter_map(|(place, it)| Some((place, it.1.reconfiguration()?)))
            .filter(|it| !self.have(it.1))
    }

    /// The place of the first message about anything else, and the interface that it names.
    pub fn cause(&self, batch: &Batch) -> (usize, Option<u32>) {
        self.others(batch).next().map_or((0, None), |(place, it)| (place, it.interface))
    }

    /// The place of each message about another link, and what it says.
    pub fn links(&self, batch: &Batch) -> impl Iterator<Item = (usize, LinkState)> {
        self.others(batch).filter_map(|(place, it)| Some((place, it.link?)))
    }
}

impl Observer {
    /// Those that the batch names. `fresh` is the reading that it called for.
    pub(super) fn bystanders(&self, batch: &Batch, fresh: &Router) -> Bystanders {
        let Some(around) = self.listener.as_ref().and_then(|it| it.0.surroundings()) else {
            return Bystanders::default();
        };
        let switch = around.network.switch(around.switch);
        let named = batch.iter().filter_map(|it| it.1.reconfiguration()?.interface);
        // Negative indexes stand for the settings of all interfaces.
        let mut idle = BTreeSet::from_iter(named.filter(|it| it.cast_signed() > 0));
        idle.retain(|&it| self.router.is_idle(it, switch) && fresh.is_idle(it, switch));
        if !idle.is_empty() {
            let changed = batch.iter().filter_map(|it| it.1.route()).map(|it| (it.dst, &it.route));
            let routes = self.router.routes.iter().chain(fresh.routes.iter()).chain(changed);
            for hop in routes.filter(|it| is_forwarded(it.0)).flat_map(|it| &it.1.hops) {
                idle.remove(&hop.interface);
            }
        }
        Bystanders(idle)
    }
}
