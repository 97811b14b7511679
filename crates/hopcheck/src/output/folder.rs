//! A folder that a command writes its files into, again and again, without losing anyone else's.
//!
//! A hidden file has the checksum of each file written. Only one that still matches is replaced.

use anyhow::{Context, ensure};
use flate2::CrcWriter;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

const CHECKSUMS: &str = ".hopcheck-files.json";
const PARTIAL: &str = ".hopcheck-partial";

pub struct Folder {
    path: PathBuf,
    checksums: BTreeMap<String, u32>,
}

impl Folder {
    /// `names` are all the files that the command ever writes. An earlier run's are removed, since
    /// one that this run doesn't write would pass for part of its output.
    pub fn claim(path: &Path, names: &[&str]) -> anyhow::Result<Folder> {
        let listed = fs::read(path.join(CHECKSUMS)).unwrap_or_default();
        let checksums: BTreeMap<String, u32> = serde_json::from_slice(&listed).unwrap_or_default();
        let present = || names.iter().filter(|name| path.join(name).exists());
        for name in present() {
            let file = path.join(name);
            ensure!(
                checksums.get(*name).is_some_and(|&sum| checksum(&file).is_ok_and(|it| it == sum)),
                "{} was edited or comes from elsewhere, and would be lost; move it away, or \
                 choose another --out",
                file.display()
            );
        }
        fs::create_dir_all(path)
            .and_then(|()| present().try_for_each(|name| fs::remove_file(path.join(name))))
            .with_context(|| format!("can't write into {}", path.display()))?;
        Ok(Folder { path: path.into(), checksums })
    }

    /// Part of a base would pass for a whole one, so a file gets its name last.
    pub fn write(
        &mut self,
        name: &str,
        pieces: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> anyhow::Result<()> {
        let (partial, path) = (self.path.join(PARTIAL), self.path.join(name));
        let write = || {
            let mut file = CrcWriter::new(BufWriter::new(File::create(&partial)?));
            pieces.into_iter().try_for_each(|piece| file.write_all(piece.as_ref()))?;
            file.flush()?;
            self.checksums.insert(name.into(), file.crc().sum());
            fs::write(self.path.join(CHECKSUMS), serde_json::to_vec(&self.checksums)?)?;
            fs::rename(&partial, &path)
        };
        write().with_context(|| format!("can't write {}", path.display()))
    }
}

fn checksum(path: &Path) -> io::Result<u32> {
    let mut sink = CrcWriter::new(io::sink());
    io::copy(&mut File::open(path)?, &mut sink).map(|_| sink.crc().sum())
}
