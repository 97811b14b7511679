//! Takes a call's progress reports as datagrams, which cost a small part of a message on its stream.
//!
//! A report is true whenever it comes, so one that is lost, late or repeated does no harm. Only a
//! report after its switch's sign-off would, and a beacon ends with that.

use hopcheck_api::{Beacon, BeaconKey, Datagram, Progress};
use hopcheck_model::SwitchId;

use super::{CallId, Core};

/// Datagrams count as lost once the stream's reports are this far past the last.
const SILENCE_US: i64 = 500_000;
/// A beacon's id is its call's, above the number of its core.
pub const CORE_BITS: u32 = 16;

/// Where the gateway takes datagrams for one core.
#[derive(Clone, Copy, Debug)]
pub struct Inlet {
    pub port: u16,
    pub core: u16,
}

pub(super) struct Lit {
    switch: SwitchId,
    secret: [u8; 32],
    key: BeaconKey,
    /// The time in the last datagram.
    latest_us: i64,
    /// What the client was last told, if anything.
    is_heard: Option<bool>,
}

impl Core {
    pub fn take_datagrams(&mut self, inlet: Inlet) {
        self.inlet = Some(inlet);
    }

    /// Call it for a report on the stream that asks for a beacon, once that has been taken.
    pub fn handle_beacon_wish(&mut self, id: CallId, report: &Progress) {
        let switch = self.network().and_then(|network| network.switch_id(&report.switch));
        let (Some(inlet), Some(switch), false) = (self.inlet, switch, report.sign_off) else {
            return;
        };
        let Some(call) = self.calls.get_mut(&id).filter(|it| it.failure.is_none()) else { return };
        let lit = call.beacon.get_or_insert_with(|| {
            let secret: [u8; 32] = rand::random();
            let key = BeaconKey::new(&secret);
            Box::new(Lit { switch, secret, key, latest_us: i64::MIN, is_heard: None })
        });
        let is_heard = report.time_us.saturating_sub(SILENCE_US) < lit.latest_us;
        if lit.switch == switch && lit.is_heard.replace(is_heard) != Some(is_heard) {
            call.beacon_news = Some(Beacon {
                switch: report.switch.clone(),
                id: id.0 << CORE_BITS | u64::from(inlet.core),
                key: lit.secret.to_vec().into(),
                port: inlet.port.into(),
                is_heard,
            });
            self.wake(id);
        }
    }

    pub fn handle_datagram(&mut self, datagram: &Datagram) {
        let call = self.calls.get_mut(&CallId(datagram.beacon() >> CORE_BITS));
        let Some(lit) = call.filter(|it| !it.has_ended).and_then(|it| it.beacon.as_mut()) else {
            return;
        };
        // A copy of an old one mustn't keep a silent switch a source.
        if let Some(report) = datagram.open(&lit.key).filter(|it| it.time_us > lit.latest_us) {
            lit.latest_us = report.time_us;
            self.marks.insert(super::forward::progress(lit.switch, &report));
            self.has_new_marks = true;
            self.stats.progress_reports += 1;
            self.stats.progress_datagrams += 1;
        }
    }
}
