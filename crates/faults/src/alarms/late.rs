//! The alarms of a late finding.

use hopcheck_ledger::{Error, Ledger, Placement};
use hopcheck_model::{Moment, Name, Notice, Position, Seq};

use super::alarm::Alarm;
use crate::waivers::{Given, covers};
use crate::{network_of, step_at};

/// One for each witness that its change's own `expect` doesn't cover. The service had the notice by
/// `unix_ms`, when the verdicts through `stored` were stored.
pub(super) fn alarms_of(
    ledger: &Ledger,
    notice: &Notice,
    (stored, unix_ms): (Position, u64),
) -> Result<Vec<Alarm>, Error> {
    // What an audit found may be another change's doing. It pages as a root cause does.
    if notice.audit {
        return Ok(Vec::new());
    }
    let network = network_of(ledger)?;
    let placed = |switch: &Name, seq: Seq| {
        let switch = network.past_switch_id(switch).filter(|_| seq > Seq(0));
        Ok::<_, Error>(match switch.map(|it| ledger.find(it, seq)).transpose()? {
            Some(Placement::Placed { position, .. }) if position > ledger.oldest() => {
                Some(position)
            }
            _ => None,
        })
    };
    let own = placed(&notice.switch, notice.seq)?;
    let given = own.map(|it| Given::to(ledger, &step_at(ledger, it)?)).transpose()?;
    let (given, mut alarms) = (given.unwrap_or_default(), Vec::new());
    for witness in &notice.violations {
        let header = witness.header.resolve(&network);
        let is_waived = covers(given.waived.iter(), witness, header);
        if covers(given.own.iter(), witness, header) || notice.expected && !is_waived {
            continue;
        }
        // It must have stood ever since the log first had all the changes on its paths.
        let mut position = own.unwrap_or(notice.position);
        for hop in witness.hops() {
            position = position.max(placed(&hop.switch, hop.seq)?.unwrap_or_default());
        }
        let (switch, seq) = (Some(notice.switch.clone()), Some(notice.seq));
        let opened =
            Moment { position: position.min(stored), switch, seq, unix_ms, ..Moment::default() };
        let alarm = Alarm::new(opened, witness, true);
        alarms.push(if notice.expected { alarm.deferred() } else { alarm });
    }
    Ok(alarms)
}
