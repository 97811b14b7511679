//! Rebuilding the tables at a position: a checkpoint, the segments since, and the last few steps.

use hopcheck_model::{Key, Position, Scope, SwitchId, Tables};
use serde::{Deserialize, Serialize};

use crate::history::steps_in;
use crate::merge::{NamedMerge, RouteMerge, Selection, merge};
use crate::pages::Stream;
use crate::part::{Needs, latest_setup};
use crate::run::Writes;
use crate::{Error, Ledger, Rules, Setup};

/// The rules that stand at a position, in chunks of about 128 KiB.
///
/// Groups, filters, downed ports and unmodelled rules come first, and then routes in key order.
/// It pins the files that it reads, and it ends after an error.
pub struct TableStream {
    /// The network and intents at the position.
    pub setup: Setup,
    merges: Option<(NamedMerge, RouteMerge)>,
    block_bytes: usize,
}

impl Iterator for TableStream {
    type Item = Result<Rules, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let (named, routes) = self.merges.as_mut()?;
        let block = named.next_block(self.block_bytes).transpose();
        let block = block.or_else(|| routes.next_block(self.block_bytes).transpose());
        if !matches!(block, Some(Ok(_))) {
            self.merges = None;
        }
        block
    }
}

/// The routes whose prefixes begin from `first` up to the next bucket's `first`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bucket {
    pub first: Key,
    pub rules: u64,
    pub prefixes: u64,
}

impl Ledger {
    /// Streams the routes that touch a scope, and all other rules, at a position.
    pub fn tables(&self, scope: &Scope, position: Position) -> Result<TableStream, Error> {
        self.select(scope.clone().into(), position)
    }

    /// Likewise, less the filters that a shard of that scope would drop.
    pub fn shard_tables(&self, scope: &Scope, position: Position) -> Result<TableStream, Error> {
        let mut stream = self.tables(scope, position)?;
        let filtered = scope.for_filters(stream.setup.network.vrf_slots());
        stream.merges.iter_mut().for_each(|(named, _)| named.shard = Some(filtered.clone()));
        Ok(stream)
    }

    /// One switch's tables at a position. This reads every switch's.
    pub fn switch_tables(&self, switch: SwitchId, position: Position) -> Result<Tables, Error> {
        let mut tables = Tables::default();
        let selection = Selection { scope: Scope::everything(), switch: Some(switch) };
        for rules in self.select(selection, position)? {
            rules?.for_each(|_, op| tables.apply(op));
        }
        Ok(tables)
    }

    /// Counts the routes that touch a scope at a position, in key order, in at most `buckets`
    /// buckets (or 4) of about equal size. All prefixes that begin at one key share a bucket.
    pub fn histogram(
        &self,
        scope: &Scope,
        position: Position,
        buckets: usize,
    ) -> Result<Vec<Bucket>, Error> {
        let (_, mut routes) = self.tables(scope, position)?.merges.expect("nothing was read yet");
        let (mut histogram, mut size) = (Vec::new(), 1);
        let mut last_key = None;
        while let Some(((vrf, prefix), rules)) = routes.next_row()? {
            let first = Key::first_of(vrf, prefix);
            let same_key = last_key.replace(first) == Some(first);
            let row = Bucket { first, rules: rules as u64, prefixes: 1 };
            add(&mut histogram, row, if same_key { u64::MAX } else { size });
            while histogram.len() > buckets.max(4) {
                size *= 2;
                for bucket in std::mem::take(&mut histogram) {
                    add(&mut histogram, bucket, size);
                }
            }
        }
        Ok(histogram)
    }

    fn select(&self, selection: Selection, position: Position) -> Result<TableStream, Error> {
        let state = loop {
            let state = self.state();
            state.require(position)?;
            if state.head.is_loading() {
                return Err(Error::Loading);
            }
            let unwritten = state.sealed.iter().rfind(|sealed| sealed.has_base);
            let Some(file) = unwritten.map(|sealed| sealed.file.clone()) else { break state };
            drop(state);
            file.wait()?;
        };
        let latest = state.head.setup.clone().ok_or(Error::NoNetwork)?;
        let parts = state.archive.runs_through(position);
        let range = parts.last().map_or(Position(0), |it| it.summary.through).next()..=position;
        let pages = state.pages(Stream::Steps, range.clone(), usize::MAX);
        drop(state);

        let mut setup = if latest.since <= position {
            latest
        } else {
            latest_setup(&parts)?.ok_or(Error::NoNetwork)?
        };
        let mut writes = Writes::default();
        for page in pages {
            for placed in steps_in(&page?, &range)? {
                if placed.position > setup.since {
                    setup.apply(placed.position, &placed.step)?;
                }
                for (switch, op) in placed.step.ops() {
                    if op.route().is_none_or(|(vrf, dst)| selection.scope.touches(vrf, dst)) {
                        writes.push(switch, op);
                    }
                }
            }
        }
        let needs = Needs::of(&selection.scope);
        let mut sources =
            parts.iter().map(|it| it.source(&needs)).collect::<Result<Vec<_>, _>>()?;
        sources.push(writes.sort(self.settings()).into());
        let block_bytes = self.settings().routes_block_bytes();
        Ok(TableStream { setup, merges: Some(merge(sources, selection)), block_bytes })
    }
}

/// Joins a bucket to the last one if together they have at most `size` rules.
fn add(histogram: &mut Vec<Bucket>, bucket: Bucket, size: u64) {
    match histogram.last_mut() {
        Some(last) if last.rules + bucket.rules <= size => {
            last.rules += bucket.rules;
            last.prefixes += bucket.prefixes;
        }
        _ => histogram.push(bucket),
    }
}
