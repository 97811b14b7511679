//! A [`Change`] as nodes send and store it.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Change, Origin, Seq, SwitchId};

/// The lists and `meta` are borrowed for writing, and owned when read.
#[derive(Serialize, Deserialize)]
struct EncodedChange<Ops, After, Expects, Meta> {
    switch: SwitchId,
    seq: Seq,
    ops: Ops,
    after: After,
    date: EncodedDate,
    resync: bool,
    expect: Expects,
    meta: Meta,
    rest: EncodedRest,
}

/// The first two are encoded like the `Option` that releases up to 0.8.0 stored.
#[derive(Serialize, Deserialize)]
enum EncodedDate {
    Untimed,
    At(i64),
    Within(i64, u32),
}

/// Likewise, for `at_us`.
#[derive(Serialize, Deserialize)]
enum EncodedRest {
    Nothing,
    At(u64),
    All { at_us: Option<u64>, origin: Origin, will_confirm: bool },
}

impl Serialize for Change {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Change { switch, seq, ref ops, ref after, resync, ref expect, ref meta, at_us, .. } =
            *self;
        let date = match (self.time_us, self.span_us) {
            (None, _) => EncodedDate::Untimed,
            (Some(time_us), 0) => EncodedDate::At(time_us),
            (Some(time_us), span_us) => EncodedDate::Within(time_us, span_us),
        };
        let rest = match (self.origin, self.will_confirm) {
            (Origin::Unstated, false) => at_us.map_or(EncodedRest::Nothing, EncodedRest::At),
            (origin, will_confirm) => EncodedRest::All { at_us, origin, will_confirm },
        };
        EncodedChange { switch, seq, ops, after, date, resync, expect, meta, rest }.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Change {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let EncodedChange { switch, seq, ops, after, date, resync, expect, meta, rest } =
            Deserialize::deserialize(from)?;
        let (time_us, span_us) = match date {
            EncodedDate::Untimed => (None, 0),
            EncodedDate::At(time_us) => (Some(time_us), 0),
            EncodedDate::Within(time_us, span_us) => (Some(time_us), span_us),
        };
        let (at_us, origin, will_confirm) = match rest {
            EncodedRest::Nothing => (None, Origin::Unstated, false),
            EncodedRest::At(at_us) => (Some(at_us), Origin::Unstated, false),
            EncodedRest::All { at_us, origin, will_confirm } => (at_us, origin, will_confirm),
        };
        let sender = None;
        Ok(Change {
            switch,
            seq,
            ops,
            after,
            time_us,
            span_us,
            resync,
            expect,
            meta,
            at_us,
            sender,
            origin,
            will_confirm,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_span_alters_the_bytes_of_earlier_releases() {
        let untimed = Change::new(SwitchId(3), Seq(4), Vec::new());
        let timed = Change { time_us: Some(5), ..untimed.clone() };
        let spanned = Change { span_us: 6, ..timed.clone() };
        for (change, date) in [(untimed, &[0][..]), (timed, &[1, 10]), (spanned, &[2, 10, 6])] {
            let bytes = [&[3, 4, 0, 0], date, &[0; 4]].concat();
            assert_eq!(postcard::to_stdvec(&change).unwrap(), bytes);
            assert_eq!(postcard::from_bytes(&bytes), Ok(change));
        }
    }

    #[test]
    fn or_an_origin_or_the_promise_to_confirm() {
        let plain = Change::new(SwitchId(3), Seq(4), Vec::new());
        let cases = [
            (Change { at_us: Some(5), ..plain.clone() }, &[1, 5][..]),
            (Change { will_confirm: true, ..plain.clone() }, &[2, 0, 0, 1]),
            (Change { origin: Origin::Undo { is_not_installed: true }, ..plain }, &[2, 0, 3, 1, 0]),
        ];
        for (change, rest) in cases {
            let bytes = [&[3, 4], &[0; 6][..], rest].concat();
            assert_eq!(postcard::to_stdvec(&change).unwrap(), bytes);
            assert_eq!(postcard::from_bytes(&bytes), Ok(change));
        }
    }
}
