//! What the next leader needs to know about time, as blobs of the ledger. Each starts with its format.

use bytes::Bytes;
use hopcheck_ledger::{Entry, Error, Head};
use hopcheck_model::{Position, Seq, SwitchId};
use hopcheck_order::review::Memory;
use hopcheck_order::{Coverage, Enrolment, GapPage, Reached, Roster};
use serde::Serialize;
use serde::de::DeserializeOwned;

const FORMAT: u8 = 1;
const MEMORY: &str = hopcheck_ledger::REVIEWS;
/// A page's number follows each of these two.
const ROSTER: &str = "time.roster.";
const GAPS: &str = "time.gaps.";
const REACHED: &str = "time.reached";
const LEVEL: &str = "time.level";
/// Releases up to 0.6.0 stored a guess at the nodes' clocks, which are now measured.
const OLD_LEAD: &str = "time.lead";
/// Release 0.4.0 stored these, with no format: the sources with the memory, and the sign-offs.
const OLD_BLOBS: [&str; 2] = ["time", "sign-offs"];

/// What the last leader left. The defaults if no switch has ever been a source.
pub fn read(head: &Head) -> Result<(Memory, Roster), Error> {
    let [old, sign_offs] = OLD_BLOBS.map(|name| head.blobs.get(name));
    let old: Option<(Vec<SwitchId>, Option<Position>, Position)> = old.map(decode).transpose()?;
    let sign_offs: Option<Vec<(SwitchId, (u64, Seq))>> = sign_offs.map(decode).transpose()?;
    let (sources, floor, resume_from) = old.unwrap_or_default();
    let mut memory = Memory { floor, resume_from };
    let mut roster = Roster::new(sources, sign_offs.unwrap_or_default());
    for (name, bytes) in &head.blobs {
        if name == MEMORY {
            memory = decode_current(bytes)?;
        } else if let Some(page) = name.strip_prefix(ROSTER).and_then(|it| it.parse().ok()) {
            roster.insert_page(page, &decode_current::<Vec<_>>(bytes)?);
        }
    }
    Ok((memory, roster))
}

pub fn coverage(head: &Head) -> Result<Coverage, Error> {
    let mut coverage = Coverage::default();
    for (name, bytes) in &head.blobs {
        if name == REACHED {
            coverage.insert_reached(&decode_current(bytes)?);
        } else if name.starts_with(GAPS) {
            let of_three =
                |(gaps, silences, undos)| GapPage { gaps, silences, undos, owed: Vec::new() };
            let of_one = |gaps| GapPage { gaps, ..GapPage::default() };
            let page = decode_current(bytes).or_else(|_| decode_current(bytes).map(of_three));
            coverage.insert_gaps(&page.or_else(|_| decode_current(bytes).map(of_one))?);
        }
    }
    Ok(coverage)
}

/// Drops earlier releases' blobs, if there are any. Log the roster first.
pub fn migration(head: &Head, memory: &Memory) -> Vec<Entry> {
    let old = OLD_BLOBS.into_iter().chain([OLD_LEAD]).filter(|&it| head.blobs.contains_key(it));
    old.flat_map(|name| [memory_entry(memory), Entry::Blob { name: name.into(), value: None }])
        .collect()
}

/// Whether most sources' clocks agreed with the nodes' time, when that was last known.
pub fn was_level(head: &Head) -> bool {
    head.value(LEVEL, FORMAT).unwrap_or(false)
}

pub fn level_entry(is_level: bool) -> Entry {
    Entry::value(LEVEL, FORMAT, &is_level)
}

pub fn memory_entry(memory: &Memory) -> Entry {
    entry(MEMORY, memory)
}

pub fn roster_entry(page: usize, switches: &[Enrolment]) -> Entry {
    entry(&format!("{ROSTER}{page}"), &switches)
}

pub fn gaps_entry(page: usize, gaps: &GapPage) -> Entry {
    entry(&format!("{GAPS}{page}"), gaps)
}

pub fn reached_entry(reached: &Reached) -> Entry {
    entry(REACHED, reached)
}

fn entry(name: &str, value: &impl Serialize) -> Entry {
    let value = postcard::to_stdvec(&(FORMAT, value)).expect("it is plain data");
    Entry::Blob { name: name.into(), value: Some(value.into()) }
}

fn decode_current<T: DeserializeOwned>(bytes: &Bytes) -> Result<T, Error> {
    match decode(bytes)? {
        FORMAT => decode(&bytes.slice(1..)),
        other => Err(Error::BadEntry(format!("the time state has format {other}, not {FORMAT}"))),
    }
}

fn decode<T: DeserializeOwned>(bytes: &Bytes) -> Result<T, Error> {
    postcard::from_bytes(bytes).map_err(|it| Error::BadEntry(format!("the time state: {it}")))
}

#[cfg(test)]
mod tests {
    use hopcheck_order::review::Gap;
    use hopcheck_order::{Progress, Sequencer, Settings};

    use super::*;

    fn apply(head: &mut Head, entry: Entry) {
        let Entry::Blob { name, value } = entry else { panic!("it is a blob") };
        match value {
            Some(value) => head.blobs.insert(name, value),
            None => head.blobs.remove(&name),
        };
    }

    #[test]
    fn the_state_of_0_4_0_is_taken_over_whole() {
        // Switches 1 and 2 are sources, the floor is 7, reviews resume from 9, and switch 0 signed off
        // at time 100 with seq 3.
        let mut head = Head::default();
        head.blobs.insert("time".into(), Bytes::from_static(&[2, 1, 2, 1, 7, 9]));
        head.blobs.insert("sign-offs".into(), Bytes::from_static(&[1, 0, 100, 3]));
        for _ in 0..2 {
            let (memory, roster) = read(&head).unwrap();
            assert_eq!(memory, Memory { floor: Some(Position(7)), resume_from: Position(9) });
            let mut sequencer = Sequencer::<()>::new(Settings::default(), [], Position(0));
            sequencer.resume(roster, None, 1000);
            let (switch, last_seq) = (SwitchId(0), Seq(3));
            sequencer.handle_progress(&[Progress::new(switch, 99, last_seq)], 1000);
            assert_eq!(sequencer.sources(), [SwitchId(1), SwitchId(2)]);
            while let Some((page, switches)) = sequencer.poll_roster() {
                apply(&mut head, roster_entry(page, switches));
            }
            migration(&head, &memory).into_iter().for_each(|entry| apply(&mut head, entry));
            assert!(head.blobs.keys().all(|name| name.starts_with("time.")));
        }
    }

    #[test]
    fn that_of_0_6_0_loses_only_its_lead() {
        let memory = Memory { floor: Some(Position(7)), resume_from: Position(9) };
        let mut head = Head::default();
        apply(&mut head, memory_entry(&memory));
        apply(&mut head, Entry::value(OLD_LEAD, 2, &-4_000_000i64));
        migration(&head, &read(&head).unwrap().0).into_iter().for_each(|it| apply(&mut head, it));
        assert_eq!((read(&head).unwrap().0, head.blobs.len()), (memory, 1));
    }

    #[test]
    fn a_page_of_gaps_is_read_with_or_without_its_silences() {
        let gaps = vec![Gap { switch: SwitchId(1), known_us: 2, until_us: 3 }];
        let (mut head, page) =
            (Head::default(), GapPage { gaps: gaps.clone(), ..GapPage::default() });
        let read = [entry("time.gaps.0", &gaps), gaps_entry(0, &page)].map(|it| {
            apply(&mut head, it);
            assert_eq!(decode_current::<Vec<Gap>>(&head.blobs["time.gaps.0"]).unwrap(), gaps);
            format!("{:?}", coverage(&head).unwrap())
        });
        assert_eq!(read[0], read[1]);
    }

    #[test]
    fn and_with_or_without_the_destinations_that_are_owed() {
        let gaps = vec![Gap { switch: SwitchId(1), known_us: 2, until_us: 3 }];
        let undos = vec![(SwitchId(1), Seq(4))];
        let earlier = entry("time.gaps.0", &(&gaps, &gaps, &undos));
        let page = GapPage { gaps: gaps.clone(), silences: gaps, undos, owed: Vec::new() };
        let read = [earlier, gaps_entry(0, &page)].map(|it| {
            let mut head = Head::default();
            apply(&mut head, it);
            format!("{:?}", coverage(&head).unwrap())
        });
        assert_eq!(read[0], read[1]);
    }

    #[test]
    fn a_later_format_is_refused() {
        let mut head = Head::default();
        head.blobs.insert(MEMORY.into(), Bytes::from_static(&[FORMAT + 1, 0, 0]));
        assert!(read(&head).unwrap_err().to_string().contains("format 2"));
    }
}
