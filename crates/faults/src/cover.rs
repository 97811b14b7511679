//! Whether a root cause stands for any header that nothing excuses.
//!
//! The `expect` of a step that added to it excuses its own headers for good, and a waiver while it
//! lasts. A witness outside them settles the matter, and so does an excuse for all headers. Anything
//! else takes an audit beyond the excuses, which is exact.

use hopcheck_engine::{Audit, Excuses};
use hopcheck_model::{Expect, Fault, Match, Network, Position, Row, Waiver};

use crate::ages::Age;
use crate::register::{Record, Register};
use crate::waivers::is_about;

pub(crate) enum Cover<'a> {
    /// With the audit that says so, if it takes one.
    Whole(Option<&'a Answer>),
    /// What is left of the fault, and the audit that last saw it, if it takes one to see it.
    Partial(&'a Fault, &'a Age, Option<&'a Answer>),
    /// It takes an audit to tell.
    Unknown,
}

/// What an audit beyond the excuses said of one cause.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Answer {
    pub position: Position,
    pub unix_ms: u64,
    excuses: Vec<Match>,
    left: Option<(Fault, Age)>,
}

impl Record {
    /// `waivers` are those in force.
    pub fn cover(&self, waivers: &[Waiver]) -> Cover<'_> {
        let excuses = self.excuses(waivers);
        if let Some(plain) = self.plain_cover(&excuses) {
            return plain;
        }
        match &self.answer {
            Some(answer @ Answer { left: Some((fault, age)), .. })
                if !age.is_excused_by(&excuses) =>
            {
                Cover::Partial(fault, age, Some(answer))
            }
            Some(answer @ Answer { left: None, excuses: asked, .. })
                if asked.iter().all(|it| excuses.contains(it)) =>
            {
                Cover::Whole(Some(answer))
            }
            _ => Cover::Unknown,
        }
    }

    /// One of the waivers that help to cover it.
    pub fn waiver<'a>(&self, waivers: &'a [Waiver]) -> Option<&'a Waiver> {
        let holds = |it: &&Waiver| {
            is_about(&it.expect, &self.tracked.fault.witness)
                && self.age.as_ref().is_some_and(|age| it.expect.matching.holds(&age.latest))
        };
        waivers.iter().find(holds).filter(|_| matches!(self.cover(waivers), Cover::Whole(_)))
    }

    pub fn excuses(&self, waivers: &[Waiver]) -> Vec<Match> {
        let waived = waivers.iter().filter(|it| is_about(&it.expect, &self.tracked.fault.witness));
        self.meant.iter().flatten().copied().chain(waived.map(|it| it.expect.matching)).collect()
    }

    /// As far as it can be told without an audit.
    fn plain_cover(&self, excuses: &[Match]) -> Option<Cover<'_>> {
        if excuses.contains(&Match::ANY) {
            return Some(Cover::Whole(None));
        }
        let fault = &self.tracked.fault;
        // A dead end is listed for a link's own addresses too, which page no one.
        let age = self.age.as_ref().filter(|_| fault.witness.finding != Some(Row::DeadEnd))?;
        (!age.is_excused_by(excuses)).then_some(Cover::Partial(fault, age, None))
    }
}

impl Register {
    /// What to ask an audit, if any open fault's cover takes one.
    pub fn question(&self, waivers: &[Waiver]) -> Option<Excuses> {
        let open = self.open.values().filter(|it| it.plain_cover(&it.excuses(waivers)).is_none());
        let own =
            open.map(|it| (it.tracked.fault.cause.clone(), it.meant.clone().unwrap_or_default()));
        let common = waivers.iter().map(|it| it.expect.clone()).collect();
        Some(Excuses { own: own.collect(), common }).filter(|it| !it.own.is_empty())
    }

    /// Whether some open fault's cover isn't known.
    pub fn lacks_an_answer(&self, waivers: &[Waiver]) -> bool {
        self.open.values().any(|it| matches!(it.cover(waivers), Cover::Unknown))
    }

    /// Takes in the audit for a question, which was made at the position that it has reached.
    pub fn handle_answer(&mut self, asked: &Excuses, audit: &Audit, network: &Network) {
        let (position, unix_ms) = (self.through, self.through_ms);
        let left =
            std::collections::BTreeMap::from_iter(audit.faults.iter().map(|it| (&it.cause, it)));
        for record in self.open.values_mut() {
            let Fault { witness, cause, .. } = &record.tracked.fault;
            let Some(own) = asked.own.get(cause) else {
                record.answer = None;
                continue;
            };
            let common = asked.common.iter().filter(|it| is_about(it, witness));
            let excuses =
                Vec::from_iter(own.iter().chain(common.map(|it: &Expect| &it.matching)).copied());
            let earlier = record.answer.as_ref().and_then(|it| Some(&it.left.as_ref()?.1));
            let ages = [earlier, record.age.as_ref()].into_iter().flatten();
            let earlier = ages.into_iter().find(|it| !it.is_excused_by(&excuses));
            let left = left.get(cause).and_then(|&fault| {
                let header = fault.witness.header.resolve(network)?;
                // An answer that left nothing shows that it is new, unless it was excused then.
                let is_new = record.answer.as_ref().is_some_and(|it| {
                    it.left.is_none() && it.excuses.iter().all(|own| !own.holds(&header))
                });
                let since = record.listed.since(&header, &excuses).filter(|_| !is_new);
                let since = since.unwrap_or((position, unix_ms));
                Some((fault.clone(), Age::of(&fault.witness, header, earlier, since)))
            });
            record.answer = Some(Answer { position, unix_ms, excuses, left });
        }
    }
}
