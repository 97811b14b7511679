//! Spells out drafts as the notices that `watch` shows.

use hopcheck_model::{Network, Notice, Seq, SwitchId};

use super::{Action, Reviewer};
use crate::Sequencer;
use crate::review::cases::{Content, Draft};

/// A late finding spells out a whole cut, so a flood of them is spread out.
const NOTICE_EVERY_US: u64 = 1000;

impl Reviewer {
    pub(super) fn publish<T>(&mut self, sequencer: &Sequencer<T>, network: &Network) {
        if sequencer.steady_us() < self.next_notice_us {
            return;
        }
        let Some(Draft { position, cut: (through, last), without, content, .. }) =
            self.drafts.pop_front()
        else {
            return;
        };
        self.next_notice_us = sequencer.steady_us() + NOTICE_EVERY_US;
        let mut notice = Notice { position: sequencer.position(), ..Notice::default() };
        if let Some((switch, seq)) = self.timeline.get(position).and_then(|step| step.change) {
            (notice.switch, notice.seq) = (network.switch_name(switch).clone(), seq);
        } else {
            notice.edit = self.timeline.get(position).map(|_| position);
        }
        match content {
            Content::Withdrawn { kinds, expired } => {
                (notice.withdrawn, notice.expired) = (kinds, expired)
            }
            Content::Unchecked { others } => notice = notice.unchecked_with(others),
            Content::Late { mut violations, expected, audit } => {
                let mut seqs = self.timeline.cut(through, last, &without);
                // A step that was moved later has passed those of its switch on other headers.
                let own = self.timeline.get(position).and_then(|step| step.change);
                if let Some((switch, seq)) = own.filter(|_| !audit) {
                    seqs[switch.index()] = seq;
                }
                let cut = (0..).map(SwitchId).zip(seqs).filter(|&(_, seq)| seq > Seq(0));
                notice.seqs =
                    cut.map(|(switch, seq)| (network.switch_name(switch).clone(), seq)).collect();
                for witness in &mut violations {
                    witness
                        .fill_seqs(|switch| notice.seqs.get(switch).copied().unwrap_or_default());
                }
                notice = Notice { late: true, violations, expected, audit, ..notice };
            }
        }
        self.actions.push_back(Action::Publish(notice));
    }
}
