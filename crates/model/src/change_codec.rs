//! A [`Change`] as nodes send and store it.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Change, Seq, SwitchId};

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
    at_us: Option<u64>,
}

/// The first two are encoded like the `Option` that releases up to 0.8.0 stored.
#[derive(Serialize, Deserialize)]
enum EncodedDate {
    Untimed,
    At(i64),
    Within(i64, u32),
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
        EncodedChange { switch, seq, ops, after, date, resync, expect, meta, at_us }.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Change {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let EncodedChange { switch, seq, ops, after, date, resync, expect, meta, at_us } =
            Deserialize::deserialize(from)?;
        let (time_us, span_us) = match date {
            EncodedDate::Untimed => (None, 0),
            EncodedDate::At(time_us) => (Some(time_us), 0),
            EncodedDate::Within(time_us, span_us) => (Some(time_us), span_us),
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
}
