//! The container that every file of the ledger uses: compressed blocks, a root block, a trailer.
//!
//! A block's checksum is kept in the reference to it, and the root's in the trailer, so a block
//! that is whole but in the wrong place fails too. No byte of a file is outside a checksum.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hopcheck_net::sync_file;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;

const MAGIC: u64 = u64::from_le_bytes(*b"hcledger");
const FORMAT_VERSION: u64 = 3;
/// Formats 2 and 3 added fields at the end of the roots. This is how they are spelled when empty.
const ADDED_SINCE_FORMAT_1: [u8; 4] = [0; 4];

/// The root's four numbers, the version, the magic, and a checksum of those six.
const TRAILER_BYTES: usize = 7 * 8;

/// Keeps a large file from reaching the disk in one burst, behind which the log's syncs would wait.
const SYNC_BYTES: u64 = 4 << 20;

/// Where a block is, and how to know that it is intact.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Block {
    offset: u64,
    stored_bytes: u64,
    pub plain_bytes: u64,
    pub checksum: u64,
}

pub(crate) fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(&mut bytes, value);
    bytes
}

pub(crate) fn encode_into(bytes: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    postcard::to_io(value, bytes).expect("writing to memory can't fail");
}

/// A file being written. It is removed again unless it is finished.
pub(crate) struct FileWriter {
    path: Option<PathBuf>,
    file: BufWriter<File>,
    offset: u64,
    synced: u64,
}

impl FileWriter {
    pub fn create(path: PathBuf) -> io::Result<Self> {
        let file = BufWriter::with_capacity(1 << 20, File::create_new(&path)?);
        Ok(Self { path: Some(path), file, offset: 0, synced: 0 })
    }

    pub fn write_bytes(&mut self, plain: &[u8]) -> io::Result<Block> {
        let stored = lz4_flex::compress(plain);
        self.file.write_all(&stored)?;
        let block = Block {
            offset: self.offset,
            stored_bytes: stored.len() as u64,
            plain_bytes: plain.len() as u64,
            checksum: xxh3_64(&stored),
        };
        self.offset += block.stored_bytes;
        if self.offset - self.synced >= SYNC_BYTES {
            self.sync()?;
        }
        Ok(block)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.flush()?;
        self.synced = self.offset;
        sync_file(self.path.as_ref().expect("not yet finished"), self.file.get_ref())
    }

    pub fn write(&mut self, value: &(impl Serialize + ?Sized)) -> io::Result<Block> {
        self.write_bytes(&encode(value))
    }

    /// Ends the file with the root, moves it to `path`, and returns its size.
    pub fn finish(mut self, root: Block, path: &Path) -> io::Result<u64> {
        let Block { offset, stored_bytes, plain_bytes, checksum } = root;
        let words = [offset, stored_bytes, plain_bytes, checksum, FORMAT_VERSION, MAGIC];
        let trailer = words.map(u64::to_le_bytes);
        self.file.write_all(trailer.as_flattened())?;
        self.file.write_all(&xxh3_64(trailer.as_flattened()).to_le_bytes())?;
        // Only here can a file whose sync fails be written again.
        self.sync()?;
        std::fs::rename(self.path.as_ref().expect("not yet finished"), path)?;
        self.path = None;
        Ok(self.offset + TRAILER_BYTES as u64)
    }
}

impl Drop for FileWriter {
    fn drop(&mut self) {
        if let Some(path) = &self.path {
            remove(path);
        }
    }
}

/// Removes a file that is no longer needed. If that fails, the next start removes it.
pub(crate) fn remove(path: &Path) {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            tracing::warn!(path = %path.display(), %error, "can't remove an old ledger file");
        }
        _ => {}
    }
}

pub(crate) struct FileReader {
    path: PathBuf,
    file: File,
}

impl FileReader {
    pub fn open(path: &Path) -> Result<Self, Error> {
        match File::open(path) {
            Ok(file) => Ok(Self { path: path.to_owned(), file }),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Err(Error::damaged(path, "it is missing"))
            }
            Err(error) => Err(error.into()),
        }
    }

    pub fn root(&self) -> Result<Block, Error> {
        Ok(self.trailer()?.0)
    }

    pub fn read_root<T: DeserializeOwned>(&self) -> Result<T, Error> {
        let (root, version) = self.trailer()?;
        let mut bytes = self.read_bytes(root)?;
        if version < FORMAT_VERSION {
            bytes.extend(ADDED_SINCE_FORMAT_1);
        }
        postcard::from_bytes(&bytes).map_err(|error| Error::damaged(&self.path, error))
    }

    /// The root, and the format.
    fn trailer(&self) -> Result<(Block, u64), Error> {
        let mut trailer = [0; TRAILER_BYTES];
        let size = self.file.metadata()?.len();
        self.read_at(&mut trailer, size.saturating_sub(TRAILER_BYTES as u64))?;
        let words = trailer.as_chunks().0;
        let [offset, stored_bytes, plain_bytes, checksum, version, magic, seal] =
            std::array::from_fn(|i| u64::from_le_bytes(words[i]));
        if magic != MAGIC || seal != xxh3_64(&trailer[..TRAILER_BYTES - 8]) {
            return Err(Error::damaged(&self.path, "its trailer fails its checksum"));
        }
        if !(1..=FORMAT_VERSION).contains(&version) {
            return Err(Error::NewerFormat { path: self.path.clone(), version });
        }
        Ok((Block { offset, stored_bytes, plain_bytes, checksum }, version))
    }

    /// Returns a block as it is stored, having checked it.
    pub fn check(&self, block: Block) -> Result<Vec<u8>, Error> {
        let mut stored = vec![0; block.stored_bytes as usize];
        self.read_at(&mut stored, block.offset)?;
        if xxh3_64(&stored) != block.checksum {
            let cause = format!("the block at byte {} fails its checksum", block.offset);
            return Err(Error::damaged(&self.path, cause));
        }
        Ok(stored)
    }

    pub fn read_bytes(&self, block: Block) -> Result<Vec<u8>, Error> {
        lz4_flex::decompress(&self.check(block)?, block.plain_bytes as usize)
            .map_err(|error| Error::damaged(&self.path, error))
    }

    pub fn read<T: DeserializeOwned>(&self, block: Block) -> Result<T, Error> {
        postcard::from_bytes(&self.read_bytes(block)?)
            .map_err(|error| Error::damaged(&self.path, error))
    }

    /// A file that was written whole and can't be read back is as good as damaged.
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<(), Error> {
        self.file.read_exact_at(bytes, offset).map_err(|error| Error::damaged(&self.path, error))
    }
}
