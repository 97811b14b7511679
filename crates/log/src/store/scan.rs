//! Reading the segments back, and telling what a crash has torn from what is damaged.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::contents::{Contents, Record};
use super::frame::Frames;
use super::segments::{Extent, Opening, numbered, numbers};
use crate::error::is_damage;
use crate::folder::Owner;
use crate::snapshot::as_damage;

/// What a folder's segments hold, up to a torn write or damage.
#[derive(Default)]
pub(crate) struct Scan {
    pub contents: Contents,
    pub is_damaged: bool,
    /// Each segment that was read, without its seals.
    pub(super) read: VecDeque<Extent>,
    /// What the last of those ends with. It may have been read from the page cache alone.
    pub(super) last_write: Vec<u8>,
    /// Whether a seal follows that.
    pub(super) is_sealed: bool,
    /// The segments after that one.
    pub(super) leftovers: Vec<PathBuf>,
}

impl Scan {
    /// Changes nothing in the folder.
    pub fn of(segments: &Path, check: impl Fn(&Owner) -> io::Result<()>) -> io::Result<Self> {
        let (mut scan, mut ended, mut seals) = (Self::default(), false, 0);
        for number in numbers(segments)? {
            let path = numbered(segments, number);
            let bytes = match fs::read(&path).map_err(|error| as_damage("a segment", error)) {
                Err(error) if is_damage(&error) => {
                    tracing::error!(path = %path.display(), %error, "can't read a segment");
                    scan.is_damaged = true;
                    Vec::new()
                }
                read => read?,
            };
            let mut frames = Frames::new(&bytes);
            let opening = Opening::read(&mut frames)?;
            opening.as_ref().map(|opening| check(&opening.owner)).transpose()?;
            ended |= scan.read.back().is_some_and(|last| last.number + 1 != number);
            let Some(opening) = opening.as_ref().filter(|_| !ended) else {
                scan.is_damaged |= opening.is_some() || frames.stopped_at_damage();
                ended = true;
                scan.leftovers.push(path);
                continue;
            };
            if let Some(purged) = opening.head.purged {
                scan.contents.lineage.apply(&Record::Purge(purged), &scan.contents.head);
            }
            scan.contents.head = opening.head;
            let mut extent = Extent { number, length: 0, end_index: 0 };
            let last_write;
            (last_write, seals) = replay(&mut frames, &mut scan.contents, &mut extent)?;
            scan.read.push_back(extent);
            (scan.last_write, scan.is_sealed) = (bytes[last_write].to_vec(), seals > 0);
            if !scan.is_sealed {
                scan.is_damaged |= frames.stopped_at_damage();
                ended = true;
            }
        }
        scan.is_damaged |= seals > 1;
        Ok(scan)
    }
}

/// Applies a segment's records. Returns where the last write of them is, and how many seals follow.
fn replay(
    frames: &mut Frames,
    contents: &mut Contents,
    extent: &mut Extent,
) -> io::Result<(Range<usize>, u32)> {
    let (mut last_write, mut seals) = (frames.last_write(), 0);
    while let Some(record) = frames.read()? {
        if record == Record::Seal {
            seals += 1;
        } else {
            last_write = frames.last_write();
            extent.note(&record);
            contents.apply(&record);
        }
    }
    extent.length = last_write.end as u64;
    Ok((last_write, seals))
}

/// Whether a segment still has its first `length` bytes, and if it `is_sealed`, a seal.
pub(crate) fn is_intact(segment: &[u8], length: u64, is_sealed: bool) -> io::Result<bool> {
    let (mut frames, mut has_seal) = (Frames::new(segment), false);
    if Opening::read(&mut frames)?.is_some() {
        while let Some(record) = frames.read::<Record>()? {
            has_seal |= record == Record::Seal;
        }
    }
    Ok(frames.offset() >= length && (has_seal || !is_sealed))
}
