//! Reads what orders and routes an encoded step, without decoding it.
//!
//! Nearly every step is one change of routes and nothing else. Decoding one allocates several times,
//! which would be most of what the leader does for it. Whatever has an outline can be decoded.

use postcard::take_from_bytes;
use serde::Deserialize;
use serde_json::value::RawValue;
use smallvec::SmallVec;

use crate::change::digest;
use crate::{Change, Footprint, Name, PortSet, Prefix, Seq, Step, SwitchId, VrfId};

/// Steps with more operations are few, and others may have to know that they are large.
const MOST_OPS: u8 = 16;

/// A step that is one change of routes, with at most one `after`, and no rewrite, `resync` or `expect`.
/// Nor is it an inverse, by its `meta`.
#[derive(Debug, PartialEq, Eq)]
pub struct Outline {
    pub switch: SwitchId,
    pub seq: Seq,
    pub after: Option<(SwitchId, Seq)>,
    pub time_us: Option<i64>,
    pub routes: SmallVec<[(VrfId, Prefix); 1]>,
    /// As [`Change::ops_digest`](crate::Change::ops_digest).
    pub digest: u64,
}

impl Outline {
    /// Takes a [`Step`](crate::Step) in postcard, and returns what follows it too.
    pub fn read(encoded: &[u8]) -> Option<(Outline, &[u8])> {
        let rest = &mut encoded.strip_prefix(&[1])?;
        let (switch, seq) = take(rest)?;
        let (ops, mut routes) = (*rest, SmallVec::new());
        for _ in 0..take::<u8>(rest).filter(|&count| count <= MOST_OPS)? {
            // The numbers are those of the variants of `Op` and `Action`.
            let sets = take::<u8>(rest).filter(|&op| op <= 1)? == 0;
            routes.push(take(rest)?);
            match if sets { take::<u8>(rest)? } else { continue } {
                0 if PortSet::is_text(take(rest)?) => {}
                1 => _ = take::<&str>(rest)?,
                2..=4 => {}
                _ => return None,
            }
        }
        let digest = digest(&ops[..ops.len() - rest.len()]);
        // A list of one or none is encoded like an option.
        let (after, time_us) = take(rest)?;
        // No `resync` or `expect`.
        *rest = rest.strip_prefix(&[0; 2])?;
        if let Some(meta) = take::<Option<&str>>(rest)? {
            serde_json::from_str::<&RawValue>(meta).ok().filter(|_| !meta.contains("undoes"))?;
        }
        // No `at_us`, and none of the step's own fields.
        Some((Outline { switch, seq, after, time_us, routes, digest }, rest.strip_prefix(&[0; 5])?))
    }

    pub fn footprint(&self) -> Footprint {
        Footprint::Routes(self.routes.clone())
    }
}

/// A step with an outline, which is kept encoded while it waits.
#[derive(Debug, PartialEq, Eq)]
pub struct PackedChange {
    pub outline: Outline,
    pub sender: Option<Name>,
    step: SmallVec<[u8; 112]>,
}

impl PackedChange {
    /// Larger steps have a long `meta`, which limits on memory would overlook.
    pub const MOST_BYTES: usize = 1024;

    /// The outline must be that of the step.
    pub fn new(outline: Outline, step: &[u8], sender: Option<Name>) -> Self {
        Self { outline, sender, step: SmallVec::from_slice(step) }
    }

    pub fn step(&self) -> &[u8] {
        &self.step
    }

    pub fn decode(&self) -> Change {
        let mut step: Step = postcard::from_bytes(&self.step).expect("it has an outline");
        Change { sender: self.sender.clone(), ..step.changes.remove(0) }
    }
}

#[inline]
fn take<'a, T: Deserialize<'a>>(rest: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *rest) = take_from_bytes(rest).ok()?;
    Some(value)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Change, Meta, Op, Step};

    fn change() -> Change {
        let (vrf, dst) = (VrfId(300), "2001:db8::/48".parse().unwrap());
        let actions = [
            Action::Ports(["e1", "e2"].into_iter().collect()),
            Action::Group("up".into()),
            Action::Deliver,
            Action::Deny,
            Action::Discard,
        ];
        let sets = actions.map(|action| Op::SetRoute { vrf, dst, action });
        let ops =
            [Op::DeleteRoute { vrf, dst: "10.0.0.0/8".parse().unwrap() }].into_iter().chain(sets);
        let meta = Meta::parse(r#"{"deploy": 7}"#).ok();
        let (after, time_us) = (vec![(SwitchId(1), Seq(1))], Some(1 << 50));
        Change { after, time_us, meta, ..Change::new(SwitchId(5000), Seq(1 << 40), ops.collect()) }
    }

    /// Says whether the bytes have an outline, after holding it against the decoded step.
    fn agrees(encoded: &[u8]) -> bool {
        let Some((outline, rest)) = Outline::read(encoded) else { return false };
        let (step, later): (Step, _) = take_from_bytes(encoded).unwrap();
        let [change] = &step.changes[..] else { panic!("{step:?}") };
        let bare = Change::new(outline.switch, outline.seq, change.ops.clone());
        let (after, time_us) = (Vec::from_iter(outline.after), outline.time_us);
        assert_eq!(step, Change { after, time_us, meta: change.meta.clone(), ..bare }.into());
        assert_eq!((outline.footprint(), rest), (step.footprint(), later));
        assert!(step.ops().all(|(_, op)| op.rewrite().is_none()));
        true
    }

    #[test]
    fn an_outline_says_what_the_step_does() {
        let encoded = postcard::to_stdvec(&(Step::from(change()), 9_u8)).unwrap();
        assert!(agrees(&encoded));
        assert_eq!(Outline::read(&encoded).unwrap().0.digest, change().ops_digest());
    }

    #[test]
    fn no_altered_byte_gives_a_false_outline() {
        let encoded = postcard::to_stdvec(&Step::from(change())).unwrap();
        for (index, byte) in (0..encoded.len()).flat_map(|at| (0..=255).map(move |it| (at, it))) {
            let mut altered = [&encoded[..], &[0; 4]].concat();
            altered[index] = byte;
            agrees(&altered);
        }
    }

    #[test]
    fn a_step_with_anything_more_has_none() {
        let steps = [
            Change { after: vec![(SwitchId(1), Seq(1)); 2], ..change() }.into(),
            Change { resync: true, ..change() }.into(),
            Change { ops: vec![Op::Clear], ..change() }.into(),
            Step { entangled: true, ..change().into() },
            Step { changes: vec![change(); 2].into(), ..Step::default() },
        ];
        assert!(!steps.iter().any(|step| agrees(&postcard::to_stdvec(step).unwrap())));
    }
}
