//! A route out of an undeclared port is only a warning until something delivers its prefix.

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Header, Position, Row};
use serde::{Deserialize, Serialize};

use super::MOST_WORK;
use crate::alerts::is_of_an_unlinked_port;
use crate::network_of;
use crate::probes::listed_headers;
use crate::register::{Register, id_of};
use crate::sieve::engine_for;

/// A header that an undeclared port loses, and since when something else has delivered it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Delivered {
    pub header: Header,
    pub position: Position,
    pub unix_ms: u64,
}

/// A witness speaks for one destination, so after an audit the other listed ones are looked at too.
pub(super) fn note_delivered(
    ledger: &Ledger,
    register: &mut Register,
    is_audited: bool,
) -> Result<(), Error> {
    let (network, position, unix_ms) = (network_of(ledger)?, register.through, register.through_ms);
    let mut listed = Vec::new();
    for (id, record) in
        register.open.iter().filter(|it| is_of_an_unlinked_port(&it.1.tracked.fault))
    {
        let witness = &record.tracked.fault.witness;
        if is_audited || witness.finding == Some(Row::At) && record.delivered.is_empty() {
            let own = listed_headers(witness, &network).enumerate();
            listed.extend(own.map(|(rank, it)| (rank, id.clone(), it.0)));
        }
    }
    listed.sort_by_key(|it| it.0);
    listed.truncate(MOST_WORK / network.switch_slots().max(500));
    if listed.is_empty() {
        return Ok(());
    }
    let mut engine = engine_for(ledger, position, listed.iter().map(|it| it.2).collect())?.0;
    listed.retain(|(_, id, header)| {
        let mut faults = engine.faults_of(header).into_iter().flatten();
        faults.any(|it| id_of(&it) == *id && it.witness.finding == Some(Row::At))
    });
    for (id, record) in
        register.open.iter_mut().filter(|it| is_audited || it.1.delivered.is_empty())
    {
        let earlier = std::mem::take(&mut record.delivered);
        record.delivered.extend(listed.iter().filter(|it| it.1 == *id).map(|&(_, _, header)| {
            let known = earlier.iter().find(|it| it.header == header).cloned();
            known.unwrap_or(Delivered { header, position, unix_ms })
        }));
    }
    Ok(())
}
