//! A switch's word that some addresses number its link doesn't hide an outage of another's.

use hopcheck_model::{End, Expect, Local};

use super::alarm::{Alarm, Evidence};
use crate::cuts::Cut;

impl Alarm {
    /// What declared links excuse, now or since the step. As in an audit, they don't excuse the witness
    /// if its starts' packets are or were delivered by a switch that claims them and doesn't declare them.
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
        let [(_, former), (ends, owners)] = [before, evidence.now].map(|Cut { oracle, .. }| {
            let starts = self.starts.iter().filter_map(|it| oracle.network().switch_id(it));
            let ends = oracle.ends_from(&header, &Vec::from_iter(starts));
            let delivering = ends.iter().filter(|it| it.1 == End::Delivered).map(|it| it.0);
            let claims = |&it: &_| {
                oracle.route_of(it, &header).is_some_and(|route| {
                    Local::is_claimed_by((header.vrf, route), links.iter().map(|it| it.matching))
                        || evidence.cuts.local.fill((header.vrf, route), |it| it.is_link)
                })
            };
            let owners = Vec::from_iter(delivering.filter(claims));
            (ends, owners)
        });
        let is_anothers = |way: End| {
            let declaring = evidence.cuts.declaring(&header, way, self.before());
            ends.iter().any(|it| it.1 == way)
                && former.iter().chain(&owners).any(|it| !declaring.contains(it))
        };
        let losses = [End::NoRoute, End::Discard, End::NoLivePort, End::UnlinkedPort];
        if losses.into_iter().any(is_anothers) {
            links.retain(|it| !it.matching.holds(&header));
        }
        links
    }
}
