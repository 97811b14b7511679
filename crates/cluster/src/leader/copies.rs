//! What the refusal of a line is remembered under, so that its copies are refused too, and no other line.
//!
//! Gateways number a line by its client's `sending` and its id, and the leader adds its switch and `seq`.
//! Logs of format 1 hold refusals under the gateway's number alone, so that one is looked up too.

use hopcheck_model::{Change, Network, Outline, Seq, SwitchId};

use super::Leader;
use crate::message::{Gate, Refused, Sending, Submitted, ToLeader};

/// The gateway's number of a line, and the one that also goes by its switch and `seq`.
pub type Numbers = [Sending; 2];

fn numbers(sending: Sending, line: Option<(&str, Seq)>) -> Numbers {
    let own = |(switch, seq): (&str, Seq)| {
        let seed = sending ^ seq.0.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32);
        xxhash_rust::xxh3::xxh3_64_with_seed(switch.as_bytes(), seed)
    };
    [sending, line.map_or(sending, own)]
}

fn named(network: &Network, (switch, seq): (SwitchId, Seq)) -> Option<(&str, Seq)> {
    (switch.index() < network.switch_slots()).then(|| (network.switch_name(switch).as_str(), seq))
}

pub fn of_change(network: &Network, sending: Sending, change: &Change) -> Numbers {
    numbers(sending, named(network, (change.switch, change.seq)))
}

pub fn of_submitted(network: &Network, line: &Submitted) -> Numbers {
    let outlined = Outline::read(line.step).map(|(it, _)| (it.switch, it.seq));
    let report = outlined.or_else(|| line.decode().map(|it| (it.switch, it.seq)));
    numbers(line.sending, report.and_then(|it| named(network, it)))
}

pub fn of_refused(Refused { sending, verdict, .. }: &Refused) -> Option<Numbers> {
    Some(numbers((*sending)?, verdict.switch.as_deref().zip(verdict.seq)))
}

impl Leader {
    pub(super) fn known_as(&self, [given, own]: Numbers) -> Sending {
        let refused =
            [given, own].into_iter().find(|it| self.gating.gate.memory.refusal(*it).is_some());
        refused.unwrap_or(own)
    }

    /// Encoded reports are left as they are, until each is taken.
    pub(super) fn renumber(&self, message: &mut ToLeader) {
        let renumber = |sending: &mut Sending, change: &Change| {
            *sending = self.known_as(of_change(&self.network, *sending, change));
        };
        match message {
            ToLeader::SubmitStep(lines, _) | ToLeader::Gate(Gate { changes: lines, .. }) => {
                lines.iter_mut().for_each(|((_, sending), change)| renumber(sending, change));
            }
            ToLeader::IfSafe(lines) => {
                lines.iter_mut().for_each(|((_, sending), _, change)| renumber(sending, change));
            }
            ToLeader::Refuse(lines) => {
                for line in lines {
                    line.sending = of_refused(line).map(|it| self.known_as(it));
                }
            }
            _ => {}
        }
    }
}
