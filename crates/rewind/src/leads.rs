//! Narrows the second and later looks at a suspected step.
//!
//! A suspicion comes back whenever a switch that it waits for catches up, and a broad step would take its whole
//! shard back each time. But the step's findings are as they were, except where a step has since been
//! placed near it or before it. So only those addresses are judged again, and the last look's witnesses.
//! A witness stands for all of its topic, so if a topic is lost on the way, all is judged again.
//! So it is when the leader asks for a search, since another witness may rest on other switches.

use std::collections::BTreeSet;

use hopcheck_model::{Match, Network, Position, Prefix, Reason, Violation};
use hopcheck_order::review::{Found, Review, Topic};

use crate::history::{History, Record};
use crate::reach::Reach;
use crate::rewrites::Rewritten;

pub(crate) type Leads = imbl::OrdMap<Position, Lead>;

/// What the last look at a step showed in this shard.
#[derive(Clone, Debug)]
pub(crate) struct Lead {
    through: Position,
    /// Those that had been reported count too, as a new leader may not know of that.
    topics: BTreeSet<Topic>,
    addresses: Reach,
}

impl Lead {
    /// `None` if the look was cut short.
    pub fn new(
        step: Position,
        review: &Review,
        found: &[Found],
        network: &Network,
    ) -> Option<Self> {
        let told = review.told_of(step).map(|(kind, intent)| (kind, intent.cloned()));
        let mut lead = Self { through: review.through, topics: told.collect(), addresses: vec![] };
        for found in found.iter().filter(|it| it.position == step) {
            (!found.is_crowded).then_some(())?;
            for witness in firm_or_open(found) {
                let header = witness.header.resolve(network)?;
                lead.topics.insert((witness.kind, witness.intent.clone()));
                lead.addresses
                    .push(Match::route(header.vrf, Prefix::host(header.family, header.dst)));
            }
        }
        Some(lead)
    }

    /// Whether this look, which followed an earlier one's lead, can stand for one at every address.
    pub fn keeps_up_with(&self, earlier: &Self) -> bool {
        self.topics.is_superset(&earlier.topics)
    }
}

impl History {
    /// The headers for which a suspected step is to be judged again, unless that is all of them.
    pub(crate) fn follow_lead(
        &self,
        (own, leads): (&Record, &Leads),
        review: &Review,
        rewritten: &Rewritten,
    ) -> Option<Reach> {
        (!review.searches(own.position) && !rewritten.rests_on(own)).then_some(())?;
        let lead = leads.get(&own.position).filter(|it| it.through <= review.through)?;
        let until_us = own.stamp.latest_us() + review.look_ahead_us() + review.blur_us;
        let since = self.between(lead.through.next()..review.through.next());
        let earlier = since.filter(|it| it.stamp.at_us <= until_us && it.hull.is_some());
        let mut reach = lead.addresses.clone();
        earlier.for_each(|it| reach.extend(&it.unpack().reach));
        Some(reach)
    }
}

fn firm_or_open(Found { judgement, .. }: &Found) -> impl Iterator<Item = &Violation> {
    let is_open = judgement.doubt == Some(Reason::Stale);
    judgement.violations.iter().chain(judgement.suspected.iter().filter(move |_| is_open))
}
