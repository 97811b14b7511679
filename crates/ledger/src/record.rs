//! A step as a page holds it: the step and its stamp, then its time and sender, and then, if the
//! gate turned it down, its verdict. Format 1 ends after the stamp.

use hopcheck_model::{Name, Step, Verdict};
use hopcheck_order::Stamp;

use crate::{Error, TurnedDown, file};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub step: Step,
    pub stamp: Option<Stamp>,
    /// When the leader logged it. Steps stored by 0.4.0 or before have no time and no sender.
    pub unix_us: Option<u64>,
    pub sender: Option<Name>,
    /// It names no switch. A search leaves it `None` only if the verdict isn't stored yet.
    pub verdict: Option<Verdict>,
}

impl Record {
    /// What follows the step and the stamp.
    pub(crate) fn encode_origin(bytes: &mut Vec<u8>, unix_us: u64, sender: Option<&Name>) {
        file::encode_into(bytes, &(unix_us, sender));
    }

    pub(crate) fn encode_turned_down(it: &TurnedDown) -> Vec<u8> {
        file::encode(&(&it.step, None::<Stamp>, it.unix_us, &it.sender, &it.verdict))
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let decode = || {
            let ((step, stamp), rest) = postcard::take_from_bytes(bytes)?;
            if rest.is_empty() {
                return Ok(Self { step, stamp, unix_us: None, sender: None, verdict: None });
            }
            let ((unix_us, sender), rest) = postcard::take_from_bytes(rest)?;
            let verdict = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose()?;
            Ok(Self { step, stamp, unix_us: Some(unix_us), sender, verdict })
        };
        decode().map_err(|error: postcard::Error| Error::bad_entry(error))
    }
}
