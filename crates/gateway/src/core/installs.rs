//! Carries waits and confirmations to the leader. Each is kept until it is answered.
//!
//! They take no part in a call's window, since the confirmation that ends a wait may come behind it.

use std::collections::BTreeMap;

use hopcheck_api::{Install, InstallResult, InstallState};
use hopcheck_messages::{InstallAnswer, InstallRequest, InstallStage, Ticket, ToLeader};
use hopcheck_model::{Seq, limits};

use super::{CallId, Core};

const MOST_UNANSWERED: usize = 1_000_000;
const MESSAGE_REQUESTS: usize = 2048;

/// Those of calls that have gone count too, since the leader still has them.
#[derive(Default)]
pub(super) struct OpenInstalls {
    by_ticket: BTreeMap<Ticket, OpenInstall>,
    last: Ticket,
    /// The current leader has been sent those through here.
    sent: Ticket,
}

struct OpenInstall {
    call: CallId,
    id: u64,
    request: InstallRequest,
}

impl OpenInstalls {
    pub fn has_unsent(&self) -> bool {
        self.by_ticket.last_key_value().is_some_and(|(&last, _)| last > self.sent)
    }

    pub fn resend_all(&mut self) {
        self.sent = 0;
    }
}

impl Core {
    /// A request goes only while its call is open in this log, and its credential stands.
    pub(super) fn poll_installs(&mut self) -> Option<ToLeader> {
        let OpenInstalls { by_ticket, sent, .. } = &mut self.installs;
        let mut requests = Vec::new();
        while requests.len() < MESSAGE_REQUESTS
            && let Some((&ticket, open)) = by_ticket.range(*sent + 1..).next()
        {
            *sent = ticket;
            let call = self.calls.get(&open.call).filter(|it| it.failure.is_none());
            match call.is_some_and(|it| it.settings.caller.check_revocation().is_ok()) {
                true => requests.push((ticket, open.request.clone())),
                false => _ = by_ticket.remove(&ticket),
            }
        }
        (!requests.is_empty()).then_some(ToLeader::Installs(requests))
    }

    pub fn handle_installs(&mut self, call: CallId, installs: Vec<Install>, stage: InstallStage) {
        if stage == InstallStage::Withheld && !self.is_linked {
            return;
        }
        for Install { id, switch, seq } in installs {
            let Some(own) = self.calls.get_mut(&call).filter(|it| it.failure.is_none()) else {
                return;
            };
            own.open_installs += 1;
            // Confirmations get more room, since they are what ends the waits.
            let most = MOST_UNANSWERED * if stage == InstallStage::Installed { 2 } else { 1 };
            let problem = if switch.len() > limits::NAME_BYTES {
                "no switch has so long a name".into()
            } else if !own.settings.caller.access.may_change(&switch) {
                format!("this credential may not change {switch:?}")
            } else if self.installs.by_ticket.len() >= most {
                format!("the gateway has {most} waits and confirmations in hand; ask again later")
            } else {
                let request = InstallRequest { switch: switch.into(), seq: Seq(seq), stage };
                self.installs.last += 1;
                self.installs
                    .by_ticket
                    .insert(self.installs.last, OpenInstall { call, id, request });
                continue;
            };
            self.tell_of_install(call, (id, stage), InstallAnswer::Refused(problem));
        }
    }

    pub(super) fn answer_installs(&mut self, answers: Vec<(Ticket, InstallAnswer)>) {
        for (ticket, answer) in answers {
            if let Some(OpenInstall { call, id, request }) = self.installs.by_ticket.remove(&ticket)
            {
                self.tell_of_install(call, (id, request.stage), answer);
            }
        }
    }

    fn tell_of_install(
        &mut self,
        call: CallId,
        (id, stage): (u64, InstallStage),
        answer: InstallAnswer,
    ) {
        let Some(own) = self.calls.get_mut(&call).filter(|it| it.failure.is_none()) else { return };
        let (state, detail) = match answer {
            InstallAnswer::Clear => (InstallState::Clear, String::new()),
            InstallAnswer::Confirmed => (InstallState::Confirmed, String::new()),
            InstallAnswer::GateAgain(why) => (InstallState::GateAgain, why),
            InstallAnswer::NotPending => (InstallState::NotPending, String::new()),
            InstallAnswer::Refused(why) => (InstallState::Refused, why),
        };
        own.open_installs -= 1;
        if stage != InstallStage::Withheld {
            own.install_results.push_back(InstallResult { id, state: state.into(), detail });
        }
        self.wake(call);
    }
}
