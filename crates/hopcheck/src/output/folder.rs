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

type Draft = CrcWriter<BufWriter<tempfile::NamedTempFile>>;

pub struct Folder {
    path: PathBuf,
    checksums: BTreeMap<String, u32>,
}

impl Folder {
    /// `names` are all the files that the command ever writes. An earlier run's are removed, since
    /// one that this run doesn't write would pass for part of its output.
    pub fn claim(path: &Path, names: &[&str]) -> anyhow::Result<Folder> {
        let folder = Folder::inspect(path, names)?;
        let mut earlier = names.iter().map(|name| path.join(name)).filter(|file| file.exists());
        earlier.try_for_each(fs::remove_file).with_context(|| unwritable(path))?;
        Ok(folder)
    }

    /// Like [`Self::claim`], but removes nothing: for a command that writes all its files each time.
    pub fn inspect(path: &Path, names: &[&str]) -> anyhow::Result<Folder> {
        let listed = fs::read(path.join(CHECKSUMS)).unwrap_or_default();
        let checksums: BTreeMap<String, u32> = serde_json::from_slice(&listed).unwrap_or_default();
        for name in names.iter().filter(|name| path.join(name).exists()) {
            let file = path.join(name);
            ensure!(
                checksums.get(*name).is_some_and(|&sum| checksum(&file).is_ok_and(|it| it == sum)),
                "{} was edited or comes from elsewhere, and would be lost; move it away, or \
                 choose another --out",
                file.display()
            );
        }
        fs::create_dir_all(path).with_context(|| unwritable(path))?;
        Ok(Folder { path: path.into(), checksums })
    }

    pub fn write(
        &mut self,
        name: &str,
        pieces: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> anyhow::Result<()> {
        let write = || {
            let mut draft = self.draft()?;
            pieces.into_iter().try_for_each(|piece| draft.write_all(piece.as_ref())).map(|()| draft)
        };
        let draft = write().with_context(|| unwritable(&self.path))?;
        self.finish(draft, name)
    }

    /// Part of a base would pass for a whole one, so a file gets its name last.
    pub fn draft(&self) -> io::Result<Draft> {
        let file = tempfile::Builder::new().make_in(&self.path, |path| File::create_new(path))?;
        Ok(CrcWriter::new(BufWriter::new(file)))
    }

    pub fn finish(&mut self, draft: Draft, name: &str) -> anyhow::Result<()> {
        self.checksums.insert(name.into(), draft.crc().sum());
        let finish = || {
            let file = draft.into_inner().into_inner().map_err(|it| it.into_error())?;
            fs::write(self.path.join(CHECKSUMS), serde_json::to_vec(&self.checksums)?)?;
            file.persist(self.path.join(name))?;
            anyhow::Ok(())
        };
        finish().with_context(|| unwritable(&self.path))
    }
}

fn unwritable(folder: &Path) -> String {
    format!("can't write into {}", folder.display())
}

fn checksum(path: &Path) -> io::Result<u32> {
    let mut sink = CrcWriter::new(io::sink());
    io::copy(&mut File::open(path)?, &mut sink).map(|_| sink.crc().sum())
}
