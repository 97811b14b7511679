//! SuzieQ's Parquet store. It is a history: of a key's rows the latest counts, if it is `active`.
//!
//! A switch's routes mostly differ only in their prefixes. So rows that are alike but for their id share the
//! rest, which is parsed once, and a route takes 48 bytes.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::File;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use hopcheck_model::Name;
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use super::columns::{Cell, Column};
use crate::files;

/// A row of one of the store's tables.
pub trait Row: DeserializeOwned + PartialEq + Send + Sync {
    const TABLE: &str;
    /// The column that tells a device's rows apart, within their [`Self::scope`].
    const ID: Option<&str>;
    /// A file without one of these isn't of this table.
    const REQUIRED: &[&str];
    const OPTIONAL: &[&str];

    fn scope(&self) -> &str {
        ""
    }
}

/// A namespace, and a host name.
pub type Host = (Name, Name);

pub struct Stored<R> {
    pub id: Name,
    pub row: Arc<R>,
    timestamp: i64,
    is_active: bool,
}

impl<R> Deref for Stored<R> {
    type Target = R;

    fn deref(&self) -> &R {
        &self.row
    }
}

type History<R> = BTreeMap<Host, Vec<Stored<R>>>;

/// Each device's rows as they last stood.
pub fn read<R: Row>(store: &Path) -> anyhow::Result<History<R>> {
    let mut paths = Vec::new();
    for folder in [store.join(R::TABLE), store.join("coalesced").join(R::TABLE)] {
        if folder.is_dir() {
            find_files(&folder, &mut paths)?;
        }
    }
    let read = |path: &PathBuf| {
        let problem = || format!("{} is no whole file of SuzieQ's `{}`", path.display(), R::TABLE);
        read_file(path, path.strip_prefix(store).unwrap_or(path)).with_context(problem)
    };
    let mut all = paths.par_iter().map(read).try_reduce(History::new, merge)?;
    all.values_mut().for_each(|rows| rows.retain(|it| it.is_active));
    Ok(all)
}

fn find_files(folder: &Path, found: &mut Vec<PathBuf>) -> anyhow::Result<()> {
    // The coalescer sets files aside in `_broken` and `_archived`.
    for path in files::list(folder)?.into_iter().filter(|it| !files::name(it).starts_with('_')) {
        if path.is_dir() { find_files(&path, found)? } else { found.push(path) }
    }
    Ok(())
}

fn merge<R: Row>(mut all: History<R>, more: History<R>) -> anyhow::Result<History<R>> {
    for (host, rows) in more {
        match all.get_mut(&host) {
            Some(own) => {
                own.extend(rows);
                keep_latest(own);
            }
            None => _ = all.insert(host, rows),
        }
    }
    Ok(all)
}

/// Leaves the rows with each key's latest time, in order. A kernel may have several routes for one prefix.
fn keep_latest<R: Row>(rows: &mut Vec<Stored<R>>) {
    fn key<R: Row>(it: &Stored<R>) -> (&str, &str) {
        (it.scope(), &it.id)
    }
    rows.sort_by(|a, b| key(a).cmp(&key(b)).then(b.timestamp.cmp(&a.timestamp)));
    let mut kept = Vec::<Stored<R>>::with_capacity(rows.len());
    for new in rows.drain(..) {
        let mut rivals = kept.iter().rev().take_while(|it| key(it) == key(&new));
        let is_repeated = |it: &Stored<R>| (it.is_active, &it.row) == (new.is_active, &new.row);
        if !rivals.any(|it| it.timestamp > new.timestamp || is_repeated(it)) {
            kept.push(new);
        }
    }
    kept.shrink_to_fit();
    *rows = kept;
}

fn read_file<R: Row>(path: &Path, relative: &Path) -> anyhow::Result<History<R>> {
    // Readers of one open file would share its offset.
    let open = || anyhow::Ok(SerializedFileReader::new(File::open(path)?)?);
    let reader = open()?;
    let fields = reader.metadata().file_metadata().schema().get_fields();
    for column in R::ID.iter().chain(R::REQUIRED).chain(&["timestamp", "active"]) {
        ensure!(fields.iter().any(|it| it.name() == *column), "it has no `{column}`");
    }
    // A coalesced file has a whole network. Each thread takes one stretch, since it must read the index anew.
    let groups = Vec::from_iter(0..reader.num_row_groups());
    let stretch = groups.len().div_ceil(rayon::current_num_threads()).max(1);
    let read = |groups: &[usize]| {
        let reader = open()?;
        groups.iter().try_fold(History::new(), |all, &index| {
            merge(all, read_group(&*reader.get_row_group(index)?, relative)?)
        })
    };
    groups.par_chunks(stretch).map(read).try_reduce(History::new, merge)
}

fn read_group<R: Row>(group: &dyn RowGroupReader, relative: &Path) -> anyhow::Result<History<R>> {
    let open = |name: &&str| Column::open(group, name);
    let mut own: Vec<Column> = (R::REQUIRED.iter().chain(R::OPTIONAL))
        .filter_map(|it| open(it).transpose())
        .collect::<Result<_, _>>()?;
    let usual = ["namespace", "hostname", "timestamp", "active", R::ID.unwrap_or_default()];
    let mut usual: Vec<Option<Column>> = usual.iter().map(open).collect::<Result<_, _>>()?;
    // A column that the files are partitioned by is in their folders' names.
    let in_path = |key| relative.iter().find_map(|it| it.to_str()?.strip_prefix(key));
    let in_path = [in_path("namespace="), in_path("hostname=")];
    let (mut history, mut shared, mut key) = (History::new(), HashMap::new(), Vec::new());
    loop {
        let all = own.iter_mut().chain(usual.iter_mut().flatten());
        let counts: HashSet<usize> = all.map(Column::advance).collect::<Result<_, _>>()?;
        ensure!(counts.len() == 1, "its columns differ in length");
        let Some(count) = counts.into_iter().find(|it| *it > 0) else { break };
        for index in 0..count {
            let cell =
                |place: usize| usual[place].as_ref().map_or(&Cell::Null, |it| it.cell(index));
            let [namespace, hostname] = [0, 1].map(|it| cell(it).text().or(in_path[it]));
            let host =
                (namespace.unwrap_or("").into(), hostname.context("it names no host")?.into());
            let &Cell::Number(timestamp) = cell(2) else { anyhow::bail!("a row has no time") };
            let &Cell::Bool(is_active) = cell(3) else {
                anyhow::bail!("a row doesn't say if it is active")
            };
            key.clear();
            own.iter().for_each(|it| it.append_to(index, &mut key));
            let row = match shared.get(&key) {
                Some(row) => row,
                None => shared.entry(key.clone()).or_insert(Arc::new(parse::<R>(&own, index)?)),
            };
            let id = cell(4).text().unwrap_or_default().replace('\0', " ").into();
            let stored = Stored { id, row: row.clone(), timestamp, is_active };
            history.entry(host).or_default().push(stored);
        }
    }
    history.values_mut().for_each(keep_latest);
    Ok(history)
}

fn parse<R: Row>(columns: &[Column], index: usize) -> serde_json::Result<R> {
    let all = columns.iter().map(|it| (it.name().to_owned(), it.value(index)));
    R::deserialize(Value::Object(Map::from_iter(all.filter(|it| !it.1.is_null()))))
}
