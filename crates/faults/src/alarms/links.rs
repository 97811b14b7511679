//! A switch's word that some addresses number its link doesn't hide an outage of another's.

use hopcheck_model::{End, Expect};

use super::alarm::{Alarm, Evidence};
use crate::cuts::Cut;

impl Alarm {
    /// What declared links excuse, now or since the step. As in an audit, they don't excuse the witness
    /// if its starts' packets are or were delivered by a switch that doesn't declare them, unless the
    /// switch that loses them does.
    pub(super) fn rightful_links(
        &self,
        links: impl Iterator<Item = Expect>,
        before: &Cut,
        evidence: &Evidence,
    ) -> Vec<Expect> {
        let mut links = Vec::from_iter(links);
        let header = self.header().resolve(evidence.now.oracle.network());
        let Some(header) = header.filter(|own| links.iter().any(|it| it.matching.holds(own)))
        else {
            return links;
        };
        let [earlier, ends] = [before, evidence.now].map(|Cut { oracle, .. }| {
            let starts = self.starts.iter().filter_map(|it| oracle.network().switch_id(it));
            oracle.ends_from(&header, &Vec::from_iter(starts))
        });
        let is_anothers = |way: End| {
            let declaring = evidence.cuts.declaring(&header, way, self.before());
            let mut others = ends.iter().filter(|it| !declaring.contains(&it.0));
            let delivers = |it: &(_, End)| it.1 == End::Delivered && !declaring.contains(&it.0);
            others.any(|it| it.1 == way) && earlier.iter().chain(&ends).any(delivers)
        };
        let losses = [End::NoRoute, End::Discard, End::NoLivePort, End::UnlinkedPort];
        if losses.into_iter().any(is_anothers) {
            links.retain(|it| !it.matching.holds(&header));
        }
        links
    }
}
