//! A change: operations on one switch, and what orders and explains them.

use crate::{Family, Interval, Kind, Match, Name, Op, Seq, SwitchId};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::value::RawValue;
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Change {
    pub switch: SwitchId,
    /// 0 in a base.
    pub seq: Seq,
    pub ops: Vec<Op>,
    /// The changes that must have a position first.
    pub after: Vec<(SwitchId, Seq)>,
    /// When the switch installed it, by its own clock.
    pub time_us: Option<i64>,
    /// It may have been installed up to so long before that, since its source wasn't looking.
    pub span_us: u32,
    pub resync: bool,
    pub expect: Vec<Expect>,
    pub meta: Option<Meta>,
    /// In a trace, when to send it.
    pub at_us: Option<u64>,
    /// The name in the credential that sent it. Messages and the log carry it beside the change.
    pub sender: Option<Name>,
    pub origin: Origin,
    /// If it is pending, its sender will confirm it or undo it. So time doesn't show that it is installed.
    pub will_confirm: bool,
}

/// What has made a change, where that bears on the pending ones. This is a stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Origin {
    #[default]
    Unstated,
    /// A write that a proxy gates and installs, or its resync.
    Proxy,
    /// An agent's report that its router has had these values all along, in place of pending ones.
    Correction,
    /// The cluster has worked it out as another's inverse. Only it can say so.
    Undo { is_not_installed: bool },
}

impl Origin {
    /// Whether a line may name it.
    pub(crate) fn is_a_senders(self) -> bool {
        matches!(self, Self::Proxy | Self::Correction)
    }
}

impl Change {
    pub fn new(switch: SwitchId, seq: Seq, ops: Vec<Op>) -> Change {
        Change { switch, seq, ops, ..Change::default() }
    }

    /// The earliest time at which it may have been installed.
    pub fn earliest_us(&self) -> Option<i64> {
        self.time_us.map(|it| it.saturating_sub(self.span_us.into()))
    }

    /// Whether it may skip sequence numbers.
    pub fn may_skip(&self) -> bool {
        self.resync && self.ops.first() == Some(&Op::Clear)
    }

    /// Whether it is an agent's claim to its switch: a timed resync that lists the interfaces.
    pub fn is_an_agents_resync(&self) -> bool {
        self.resync
            && self.time_us.is_some()
            && self.ops.iter().any(|op| matches!(op, Op::SetInterfaces(_)))
    }

    /// Tells a repeat from another change with the same `seq`. Two spellings of the same operations
    /// have the same digest, in every release.
    pub fn ops_digest(&self) -> u64 {
        let bytes = postcard::to_extend(&self.ops, smallvec::SmallVec::<[u8; 256]>::new())
            .expect("operations always encode");
        digest(&bytes)
    }

    /// One for each key that it writes, the same in every release. `None` if it has a `clear`.
    pub fn key_digests(&self) -> Option<Vec<u64>> {
        let digest_of = |op: &Op| {
            let encoded = postcard::to_stdvec(&op.written()?);
            Some(digest(&encoded.expect("keys always encode")))
        };
        self.ops.iter().map(digest_of).collect()
    }
}

pub(crate) fn digest(encoded_ops: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(encoded_ops)
}

/// New findings that are meant.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Expect {
    pub kind: Kind,
    pub matching: Match,
    /// With the kind `intent`, limits it to this one.
    pub intent: Option<Name>,
}

impl Expect {
    /// Whether the entries of some kind add up to as many headers as an IPv4 /8 or an IPv6 /32 has,
    /// and so may cover all that an operator routes. A VRF doesn't narrow them, as it may be the
    /// only one.
    pub fn is_blanket(entries: &[Expect]) -> bool {
        let mut shares = std::collections::BTreeMap::<Kind, f64>::new();
        entries.iter().any(|entry| {
            let share = shares.entry(entry.kind).or_default();
            *share += entry.share();
            *share >= 1.0 / 256.0
        })
    }

    /// Says why not, if a step's local prefixes excuse as much as a blanket `expect`. Each excuses its black
    /// holes at every switch.
    pub fn check_locals<'a>(
        step: impl IntoIterator<Item = &'a crate::Change>,
    ) -> Result<(), &'static str> {
        let excused = step.into_iter().flat_map(|it| &it.ops).filter_map(|op| match op {
            crate::Op::SetLocal(it) => {
                Some(Expect { kind: Kind::BlackHole, matching: it.matching(), intent: None })
            }
            _ => None,
        });
        match Self::is_blanket(&Vec::from_iter(excused)) {
            true => {
                Err("local prefixes that add up to an IPv4 /8 or an IPv6 /32 need a credential \
                         made with --expect-anything")
            }
            false => Ok(()),
        }
    }

    /// The part of all headers that it matches, with an IPv6 /24 standing for all of IPv4.
    fn share(&self) -> f64 {
        let Match { vrf: _, dst, src, proto, sport, dport, dscp } = self.matching;
        let addresses = [dst, src].into_iter().flatten().map(|it| {
            let unused_bits = if it.family == Family::V6 { 24 } else { 0 };
            0.5f64.powi(it.mask.count_ones().saturating_sub(unused_bits) as i32)
        });
        let any = Match::ANY;
        let numbers =
            [(proto, any.proto), (sport, any.sport), (dport, any.dport), (dscp, any.dscp)];
        let count = |it: Interval| (f64::from(it.last) - f64::from(it.first) + 1.0).max(0.0);
        addresses.chain(numbers.map(|(some, all)| count(some) / count(all))).product()
    }
}

/// Any JSON value on one line, kept as it was written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Meta(Arc<str>);

impl Meta {
    pub fn new(value: &RawValue) -> Meta {
        // JSON has line breaks only as white space.
        Meta(value.get().replace(['\n', '\r'], " ").into())
    }

    pub fn parse(json: &str) -> serde_json::Result<Meta> {
        serde_json::from_str(json).map(Meta::new)
    }

    pub fn json(&self) -> &str {
        &self.0
    }
}

impl Serialize for Meta {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            return serializer.serialize_str(&self.0);
        }
        let raw: &RawValue = serde_json::from_str(&self.0).map_err(ser::Error::custom)?;
        raw.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Meta {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Meta, D::Error> {
        if deserializer.is_human_readable() {
            Ok(Meta::new(&Box::<RawValue>::deserialize(deserializer)?))
        } else {
            Meta::parse(<&str>::deserialize(deserializer)?).map_err(de::Error::custom)
        }
    }
}
