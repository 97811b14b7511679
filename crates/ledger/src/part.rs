//! A segment or a checkpoint on disk. Both have one layout: a checkpoint just has no history.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use hopcheck_model::{Key, KeyRange, Position, Prefix, Scope, Seq, SwitchId};
use itertools::Either;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::file::{self, Block, FileReader, FileWriter};
use crate::merge::Source;
use crate::pages::{Span, Stream, Streams};
use crate::rules::Dst;
use crate::run::Erasure;
use crate::store::{self, Store};
use crate::terms::Directory;
use crate::{Error, Rules, Setup, StepNotice, shelves};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    #[default]
    Segment,
    Checkpoint,
}

/// What is known of a file without opening it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub kind: Kind,
    /// Segments count from 1. A checkpoint has the number of the last segment that it includes.
    pub number: u64,
    /// The latest position, and the retention clock, at the file's end.
    pub through: Position,
    pub elapsed_us: u64,
    pub changes: u64,
    /// Deletions count too.
    pub rules: u64,
    pub spans: Streams<Option<Span>>,
    pub has_setup: bool,
    pub bytes: u64,
    /// The root block's, which covers all the others.
    pub checksum: u64,
}

impl Summary {
    /// Files with the same name have the same bytes, on whichever node.
    fn file_name(&self) -> String {
        format!("{:010}-{:016x}.{}", self.number, self.checksum, self.extension())
    }

    fn extension(&self) -> &'static str {
        match self.kind {
            Kind::Segment => "segment",
            Kind::Checkpoint => "checkpoint",
        }
    }
}

/// A file's root block.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Index {
    pub erasure: Erasure,
    /// The setup at the end. A segment has it only if it changed.
    pub setup: Option<Block>,
    named: Vec<Block>,
    /// With each block's first and last prefix.
    routes: Vec<((Dst, Dst), Block)>,
    pub cut_before: Vec<Seq>,
    /// With each block's first change.
    pub placings: Vec<((SwitchId, Seq), Block)>,
    pub pages: Streams<Vec<(Span, Block)>>,
    /// Indexes the steps, and the results of the exceptions.
    pub terms: Directory,
    pub turned_down: Vec<(Span, Block)>,
    pub turned_down_terms: Directory,
    /// A [`shelves::Directory`].
    pub shelves: Option<Block>,
}

pub(crate) struct PartWriter {
    pub file: FileWriter,
    pub index: Index,
    pub summary: Summary,
    store: Arc<Store>,
}

impl PartWriter {
    pub fn create(store: &Arc<Store>, summary: Summary) -> Result<Self, Error> {
        let path = store.dir.join(format!("unfinished.{}", summary.extension()));
        let file = FileWriter::create(path)?;
        Ok(Self { file, index: Index::default(), summary, store: store.clone() })
    }

    pub fn write_setup(&mut self, setup: Option<&Setup>) -> Result<(), Error> {
        self.index.setup = setup.map(|setup| self.file.write(setup)).transpose()?;
        self.summary.has_setup = setup.is_some();
        Ok(())
    }

    /// Writes a block of a run: either routes, or other rules.
    pub fn write_rules(&mut self, rules: &Rules) -> Result<(), Error> {
        let block = self.file.write(rules)?;
        self.summary.rules += rules.len() as u64;
        match rules.dst_range() {
            Some(range) => self.index.routes.push((range, block)),
            None => self.index.named.push(block),
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Arc<Part>, Error> {
        let root = self.file.write(&self.index)?;
        self.summary.checksum = root.checksum;
        let path = self.store.dir.join(self.summary.file_name());
        self.summary.bytes = self.file.finish(root, &path)?;
        let Self { summary, store, index, .. } = self;
        let ((checked, step_notices), shelves) = (Default::default(), index.shelves.into());
        Ok(Arc::new(Part { summary, path, root, store, checked, step_notices, shelves }))
    }
}

/// The file is removed when its last reader is done. It is open only while it is being read.
pub(crate) struct Part {
    pub summary: Summary,
    path: PathBuf,
    root: Block,
    store: Arc<Store>,
    /// All its blocks have been read back, or the log has vouched for it.
    checked: AtomicBool,
    /// Those among its notices, once a search has needed them.
    pub step_notices: OnceLock<Vec<StepNotice>>,
    /// From the index, which is too large to read for each look-up.
    shelves: OnceLock<Option<Block>>,
}

impl Part {
    /// Takes over a file of a snapshot.
    pub fn adopt(
        store: &Arc<Store>,
        snapshot: &Path,
        summary: Summary,
    ) -> Result<Arc<Self>, Error> {
        let [from, path] = [snapshot, &store.dir].map(|dir| dir.join(summary.file_name()));
        let root = FileReader::open(&from)?.root()?;
        if root.checksum != summary.checksum {
            return Err(Error::damaged(&from, "it isn't the file that the manifest names"));
        }
        store::link(&from, &path)?;
        let (store, checked, (step_notices, shelves)) =
            (store.clone(), true.into(), Default::default());
        Ok(Arc::new(Self { summary, path, root, store, checked, step_notices, shelves }))
    }

    /// Puts the file in a snapshot. The log's checksum would pass off earlier damage as the truth,
    /// so the first time the whole file is checked.
    pub fn share(&self, snapshot: &Path) -> Result<(), Error> {
        if !self.checked.load(Ordering::Relaxed) {
            self.with_file(|file| {
                file.check(self.root)?;
                let index: Index = file.read_root()?;
                if let Some(directory) = index.shelves {
                    for (_, block) in file.read::<shelves::Directory>(directory)? {
                        file.check(block)?;
                    }
                }
                let routes = index.routes.iter().map(|(_, block)| block);
                let placings = index.placings.iter().map(|(_, block)| block);
                let pages =
                    index.pages.iter().flatten().chain(&index.turned_down).map(|(_, block)| block);
                let terms =
                    index.terms.iter().chain(&index.turned_down_terms).map(|(_, block)| block);
                let blocks = index.setup.iter().chain(&index.named).chain(routes).chain(placings);
                blocks.chain(pages).chain(terms).try_for_each(|block| file.check(*block).map(drop))
            })?;
            self.checked.store(true, Ordering::Relaxed);
        }
        let link = store::link(&self.path, &snapshot.join(self.summary.file_name()));
        link.map_err(|error| self.store.note(error))
    }

    pub fn with_file<T>(
        &self,
        read: impl FnOnce(FileReader) -> Result<T, Error>,
    ) -> Result<T, Error> {
        FileReader::open(&self.path).and_then(read).map_err(|error| self.store.note(error))
    }

    pub fn index(&self) -> Result<Arc<Index>, Error> {
        let read = |file: FileReader| file.check(self.root).and_then(|_| file.read_root());
        self.store.cached(self.root, || self.with_file(read))
    }

    pub fn shelves(&self) -> Result<Option<Block>, Error> {
        if let Some(known) = self.shelves.get() {
            return Ok(*known);
        }
        let block = self.index()?.shelves;
        Ok(*self.shelves.get_or_init(|| block))
    }

    pub fn cached<T: DeserializeOwned + Send + Sync + 'static>(
        &self,
        block: Block,
    ) -> Result<Arc<T>, Error> {
        self.store.cached(block, || self.with_file(|file| file.read(block)))
    }

    pub fn read_each<T: DeserializeOwned>(
        self: &Arc<Self>,
        blocks: Vec<Block>,
    ) -> impl Iterator<Item = Result<T, Error>> + Send + use<T> {
        let part = self.clone();
        blocks.into_iter().map(move |block| part.with_file(|file| file.read(block)))
    }

    pub fn pages(
        self: Arc<Self>,
        stream: Stream,
        range: RangeInclusive<Position>,
    ) -> impl Iterator<Item = Result<Bytes, Error>> {
        let index = match self.index() {
            Ok(index) => index,
            Err(error) => return Either::Left(std::iter::once(Err(error))),
        };
        Either::Right((0..index.pages[stream as usize].len()).filter_map(move |page| {
            let (span, block) = index.pages[stream as usize][page];
            let read = || self.with_file(|file| file.read_bytes(block)).map(Bytes::from);
            span.meets(&range).then(|| match stream {
                // Steps are read in long sweeps, which would only flush the cache.
                Stream::Steps => read(),
                _ => self.store.cached(block, read).map(Arc::unwrap_or_clone),
            })
        }))
    }

    /// The file's run, less the blocks that have nothing for the scope.
    pub fn source(self: &Arc<Self>, needs: &Needs) -> Result<Source, Error> {
        let index = self.index()?;
        let routes = index.routes.iter().filter(|(range, _)| needs.any_between(*range));
        Ok(Source {
            erasure: index.erasure.clone(),
            named: Box::new(self.read_each(index.named.clone())),
            routes: Box::new(self.read_each(routes.map(|(_, block)| *block).collect())),
        })
    }
}

impl Drop for Part {
    fn drop(&mut self) {
        file::remove(&self.path);
    }
}

/// The setup after the last of these files, which begin with a checkpoint or the first segment.
pub(crate) fn latest_setup(parts: &[Arc<Part>]) -> Result<Option<Setup>, Error> {
    let Some(part) = parts.iter().rfind(|part| part.summary.has_setup) else { return Ok(None) };
    let block = part.index()?.setup;
    block.map(|block| part.cached(block).map(Arc::unwrap_or_clone)).transpose()
}

/// The prefixes that touch a scope: those that begin in it, and those that cover a range's start.
pub(crate) struct Needs<'a> {
    scope: &'a Scope,
    covering: Vec<Dst>,
}

impl<'a> Needs<'a> {
    pub fn of(scope: &'a Scope) -> Self {
        let mut covering = Vec::new();
        for range in scope.ranges() {
            let Key { vrf, family, dst } = range.first;
            covering.extend((0..=family.width()).map(|len| (vrf, Prefix::new(family, dst, len))));
        }
        covering.sort_unstable();
        Self { scope, covering }
    }

    fn any_between(&self, (first, last): (Dst, Dst)) -> bool {
        let key = |(vrf, prefix)| Key::first_of(vrf, prefix);
        let next = self.covering.get(self.covering.partition_point(|dst| *dst < first));
        next.is_some_and(|dst| *dst <= last)
            || self.scope.within(KeyRange { first: key(first), last: key(last) }).next().is_some()
    }
}
