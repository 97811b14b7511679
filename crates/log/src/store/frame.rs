//! The checksummed frames that the log's files are made of.
//!
//! A frame is four little-endian `u32`s and a postcard payload: the payload's length, the offset
//! at which the frame's write began, the payload's CRC-32, and the CRC-32 of those three and of the
//! frame's own offset. A write begins only when the one before is synced. So a bad frame that has a
//! frame of a later write behind it is damage, and otherwise it may be a write torn by a crash.

use std::io;
use std::ops::Range;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The version of all the log's files. It is the first field of each file's first frame.
pub(crate) const FORMAT: u32 = 1;
const HEADER_BYTES: usize = 16;

/// Adds a frame to a write that begins at `write_offset` in its file.
pub(crate) fn push(write: &mut Vec<u8>, write_offset: u64, value: &impl Serialize) {
    let start = write.len();
    write.extend([0; HEADER_BYTES]);
    postcard::to_io(value, &mut *write).expect("records are plain data");
    let (header, payload) = write[start..].split_at_mut(HEADER_BYTES);
    let narrow = |value: u64| u32::try_from(value).expect("a file stays under 4 GiB");
    let fields = [narrow(payload.len() as u64), narrow(write_offset), crc32fast::hash(payload)];
    header[..12].copy_from_slice(fields.map(u32::to_le_bytes).as_flattened());
    let check = header_checksum(&header[..12], write_offset + start as u64);
    header[12..].copy_from_slice(&check.to_le_bytes());
}

fn header_checksum(fields: &[u8], offset: u64) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(fields);
    hasher.update(&offset.to_le_bytes());
    hasher.finalize()
}

struct Header {
    length: usize,
    write_offset: usize,
    checksum: u32,
}

fn header_at(file: &[u8], offset: usize) -> Option<Header> {
    let bytes = file.get(offset..offset + HEADER_BYTES)?;
    let field = |i: usize| u32::from_le_bytes(bytes.as_chunks().0[i]);
    let valid = field(0) != 0 && field(3) == header_checksum(&bytes[..12], offset as u64);
    valid.then(|| Header {
        length: field(0) as usize,
        write_offset: field(1) as usize,
        checksum: field(2),
    })
}

/// Reads the frames of a file up to the first that fails its checksums.
pub(crate) struct Frames<'a> {
    file: &'a [u8],
    offset: usize,
    write_offset: usize,
}

impl<'a> Frames<'a> {
    pub fn new(file: &'a [u8]) -> Self {
        Self { file, offset: 0, write_offset: 0 }
    }

    /// The next frame. One that passes its checksums and can't be read is of a later release.
    pub fn read<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let Some(header) = header_at(self.file, self.offset) else { return Ok(None) };
        let start = self.offset + HEADER_BYTES;
        let payload = self.file.get(start..start + header.length);
        let Some(payload) = payload.filter(|bytes| crc32fast::hash(bytes) == header.checksum)
        else {
            return Ok(None);
        };
        let known = self.offset > 0 || postcard::from_bytes::<u32>(payload) == Ok(FORMAT);
        let value = postcard::from_bytes(payload).ok().filter(|_| known).ok_or_else(|| {
            io::Error::new(io::ErrorKind::Unsupported, "written by a later release of hopcheck")
        })?;
        (self.offset, self.write_offset) = (start + header.length, header.write_offset);
        Ok(Some(value))
    }

    /// The length of what has been read.
    pub fn offset(&self) -> u64 {
        self.offset as u64
    }

    /// The part of the file that has been read of the latest write.
    pub fn last_write(&self) -> Range<usize> {
        self.write_offset..self.offset
    }

    /// Whether the frame at which reading stopped is known to have been synced.
    pub fn stopped_at_damage(&self) -> bool {
        let mut later = (self.offset..self.file.len()).filter_map(|at| header_at(self.file, at));
        later.any(|header| header.write_offset > self.offset)
    }
}
