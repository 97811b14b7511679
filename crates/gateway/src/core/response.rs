//! What a call has to read. The lines of an atomic step share its witnesses until each is encoded.

use std::sync::Arc;

use hopcheck_api::{self as api, SubmitResponse};
use hopcheck_messages::bulk;
use hopcheck_model::{Name, Position, Seq, Verdict};

const MEMORY_FOR_A_BYTE_OF_JSON: usize = 2;

pub struct Response {
    pub verdicts: Vec<LineVerdict>,
    /// All but the verdicts.
    pub rest: SubmitResponse,
}

impl Response {
    pub fn encode(self) -> SubmitResponse {
        let verdicts = self.verdicts.into_iter().map(LineVerdict::encode).collect();
        SubmitResponse { verdicts, ..self.rest }
    }
}

pub enum LineVerdict {
    /// The usual one, which allocates nothing while it waits.
    Safe {
        id: u64,
        switch: Name,
        seq: Seq,
        position: Position,
    },
    Encoded(api::Verdict),
    /// It is to get the witnesses of `step`.
    Witnessed {
        id: u64,
        own: Box<Verdict>,
        step: Arc<Verdict>,
        /// What it [counts as](super::unread) while it waits.
        weight: usize,
    },
    /// All of it is in `json`, which was compressed from so many `bytes`.
    Packed {
        id: u64,
        own: Box<Verdict>,
        json: Box<[u8]>,
        bytes: usize,
    },
}

impl LineVerdict {
    /// A step's verdict, as `adapt` makes it a line's own.
    pub(super) fn of(id: u64, step: Arc<Verdict>, adapt: impl FnOnce(&mut Verdict)) -> Self {
        let mut own = Verdict {
            switch: step.switch.clone(),
            reason: step.reason.clone(),
            detail: step.detail.clone(),
            violations: Vec::new(),
            suspected: Vec::new(),
            meta: None,
            ..*step
        };
        adapt(&mut own);
        if step.violations.is_empty() && step.suspected.is_empty() {
            return Self::Encoded(api::Verdict::encode_verdict(id, &own));
        }
        Self::Witnessed { id, own: own.into(), step, weight: 0 }
    }

    /// For one whose witnesses are no other line's.
    pub(super) fn weighed(mut self, is_to_be_packed: bool) -> Self {
        let bytes = self.bytes();
        match &mut self {
            Self::Witnessed { id, own, .. } if is_to_be_packed => {
                let (id, own) = (*id, own.clone());
                let text = self.encode().json;
                let json = Box::from(&lz4_flex::compress(text.as_bytes())[..]);
                return Self::Packed { id, own, json, bytes: text.len() };
            }
            Self::Witnessed { weight, .. } => *weight = bytes * MEMORY_FOR_A_BYTE_OF_JSON,
            _ => {}
        }
        self
    }

    /// About how much memory its own witnesses take.
    pub(super) fn weight(&self) -> usize {
        match self {
            Self::Witnessed { weight, .. } => *weight,
            Self::Packed { json, .. } => json.len(),
            Self::Safe { .. } | Self::Encoded(_) => 0,
        }
    }

    pub fn id(&self) -> u64 {
        match self {
            Self::Encoded(it) => it.id,
            Self::Safe { id, .. } | Self::Witnessed { id, .. } | Self::Packed { id, .. } => *id,
        }
    }

    pub fn settles(&self) -> bool {
        match self {
            Self::Safe { .. } => false,
            Self::Encoded(it) => it.settles,
            Self::Witnessed { own, .. } | Self::Packed { own, .. } => own.settles,
        }
    }

    pub fn outcome(&self) -> api::Outcome {
        match self {
            Self::Safe { .. } => api::Outcome::Safe,
            Self::Encoded(it) => it.result(),
            Self::Witnessed { own, .. } | Self::Packed { own, .. } => own.result.into(),
        }
    }

    /// About how many it will take.
    pub fn bytes(&self) -> usize {
        const FIELDS: usize = 64;
        match self {
            Self::Safe { switch, .. } => FIELDS + switch.len(),
            Self::Encoded(it) => FIELDS + it.switch.len() + it.json.len(),
            Self::Packed { bytes, .. } => FIELDS + bytes,
            Self::Witnessed { own, step, .. } => {
                let meta = own.meta.as_ref().map_or(0, |it| it.json().len());
                FIELDS + meta + bulk(step.violations.iter().chain(&step.suspected))
            }
        }
    }

    pub fn encode(self) -> api::Verdict {
        match self {
            Self::Safe { id, switch, seq, position } => {
                api::Verdict::safe(id, &switch, seq, position)
            }
            Self::Encoded(it) => it,
            Self::Packed { id, own, json, bytes } => {
                let json = lz4_flex::decompress(&json, bytes).expect("it was packed here");
                let json = String::from_utf8(json).expect("it was text");
                api::Verdict { json, ..api::Verdict::encode_verdict(id, &own) }
            }
            Self::Witnessed { id, own, step, .. } => {
                let Verdict { violations, suspected, .. } = Arc::unwrap_or_clone(step);
                api::Verdict::encode_verdict(id, &Verdict { violations, suspected, ..*own })
            }
        }
    }
}
