//! What the log keeps about loads, so that a request that comes late or again is known for what it is.

use hopcheck_ledger::{Base, Entry, Head};
use serde::{Deserialize, Serialize};

const SPENT: &str = "base.spent";
const CHUNKS: &str = "base.chunks";
const VERSION: u8 = 1;
const MOST_SPENT: usize = 4096;
/// A new chunk rewrites one page of this many.
const PAGE: usize = 256;

/// What is kept of a chunk beside its rules. This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    digest: u64,
    /// None of its lines was malformed.
    is_whole: bool,
}

impl Chunk {
    pub fn new(entry: &[u8], is_whole: bool) -> Self {
        Self { digest: xxhash_rust::xxh3::xxh3_64(entry), is_whole }
    }
}

pub(super) struct Loads {
    /// The ids of loads that have been replaced, and the attempts that have set intents ahead of a
    /// base, oldest first.
    spent: Vec<u64>,
    /// Those of the current load. Releases up to 0.5.0 kept nothing of theirs.
    chunks: Vec<Option<Chunk>>,
}

impl Loads {
    pub fn new(head: &Head) -> Self {
        let pages = (0..).map_while(|page| head.value::<Vec<_>>(&page_name(page), VERSION));
        let mut chunks = Vec::from_iter(pages.flatten());
        if let Base::Loading { chunks: count, .. } = head.base {
            chunks.resize(count as usize, None);
        }
        Self { spent: head.value(SPENT, VERSION).unwrap_or_default(), chunks }
    }

    pub fn is_spent(&self, id: u64) -> bool {
        self.spent.contains(&id)
    }

    pub fn spend(&mut self, id: u64) -> Entry {
        if self.spent.len() == MOST_SPENT {
            self.spent.remove(0);
        }
        self.spent.push(id);
        Entry::value(SPENT, VERSION, &self.spent)
    }

    pub fn count(&self) -> u64 {
        self.chunks.len() as u64
    }

    pub fn has(&self, index: u64, chunk: Chunk) -> bool {
        self.chunks.get(index as usize).is_some_and(|own| own.is_none_or(|it| it == chunk))
    }

    pub fn is_whole(&self) -> bool {
        self.chunks.iter().flatten().all(|it| it.is_whole)
    }

    /// Log these together with the chunk's rules.
    pub fn push(&mut self, chunk: Chunk) -> Vec<Entry> {
        let is_first = self.chunks.last().is_none_or(Option::is_none);
        let first_page = if is_first { 0 } else { self.chunks.len() / PAGE };
        self.chunks.push(Some(chunk));
        let pages = self.chunks.chunks(PAGE).enumerate().skip(first_page);
        pages.map(|(page, chunks)| Entry::value(&page_name(page), VERSION, &chunks)).collect()
    }

    pub fn forget_chunks(&mut self) -> Vec<Entry> {
        let pages = 0..std::mem::take(&mut self.chunks).len().div_ceil(PAGE);
        pages.map(|page| Entry::Blob { name: page_name(page).into(), value: None }).collect()
    }
}

fn page_name(page: usize) -> String {
    format!("{CHUNKS}.{page}")
}
