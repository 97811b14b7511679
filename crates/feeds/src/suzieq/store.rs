//! SuzieQ's Parquet store. It is a history: of a key's rows the latest counts, if it is `active`.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use hopcheck_model::Name;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use parquet::schema::types::Type;
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use crate::files;

/// A row of one of the store's tables.
pub trait Row: DeserializeOwned + Send {
    const TABLE: &str;
    /// A file without one of these isn't of this table.
    const REQUIRED: &[&str];
    const OPTIONAL: &[&str];
    type Key: Ord + Send;

    /// Among a device's rows.
    fn key(&self) -> Self::Key;
}

/// A namespace, and a host name.
pub type Host = (Name, Name);

/// The rows with a key's latest time. A kernel may have several routes for one prefix.
struct Latest<R> {
    timestamp: i64,
    active: Vec<R>,
}

type History<R> = BTreeMap<Host, BTreeMap<<R as Row>::Key, Latest<R>>>;

/// Each device's rows as they last stood.
pub fn read<R: Row + PartialEq>(store: &Path) -> anyhow::Result<BTreeMap<Host, Vec<R>>> {
    let mut paths = Vec::new();
    for folder in [store.join(R::TABLE), store.join("coalesced").join(R::TABLE)] {
        if folder.is_dir() {
            find_files(&folder, &mut paths)?;
        }
    }
    let add = |mut history, path: &PathBuf| {
        let problem = || format!("{} is no whole file of SuzieQ's `{}`", path.display(), R::TABLE);
        let relative = path.strip_prefix(store).unwrap_or(path);
        read_file::<R>(path, relative, &mut history).with_context(problem).map(|()| history)
    };
    let merge = |mut all: History<R>, more: History<R>| {
        for (host, rows) in more {
            let own = all.entry(host).or_default();
            rows.into_iter().for_each(|(key, latest)| keep(own, key, latest));
        }
        Ok(all)
    };
    let all = paths.par_iter().try_fold(History::new, add).try_reduce(History::new, merge)?;
    let rows = |own: BTreeMap<_, Latest<R>>| own.into_values().flat_map(|it| it.active).collect();
    Ok(all.into_iter().map(|(host, own)| (host, rows(own))).collect())
}

fn find_files(folder: &Path, found: &mut Vec<PathBuf>) -> anyhow::Result<()> {
    // The coalescer sets files aside in `_broken` and `_archived`.
    for path in files::list(folder)?.into_iter().filter(|it| !files::name(it).starts_with('_')) {
        if path.is_dir() { find_files(&path, found)? } else { found.push(path) }
    }
    Ok(())
}

fn keep<K: Ord, R: PartialEq>(rows: &mut BTreeMap<K, Latest<R>>, key: K, new: Latest<R>) {
    let own = rows.entry(key).or_insert(Latest { timestamp: i64::MIN, active: Vec::new() });
    if new.timestamp > own.timestamp {
        *own = new;
    } else if new.timestamp == own.timestamp {
        for row in new.active {
            if !own.active.contains(&row) {
                own.active.push(row);
            }
        }
    }
}

fn read_file<R: Row + PartialEq>(
    path: &Path,
    relative: &Path,
    history: &mut History<R>,
) -> anyhow::Result<()> {
    let reader = SerializedFileReader::new(File::open(path)?)?;
    let schema = reader.metadata().file_metadata().schema();
    let required = R::REQUIRED.iter().chain(&["timestamp", "active"]);
    for column in required.clone() {
        ensure!(schema.get_fields().iter().any(|it| it.name() == *column), "it has no `{column}`");
    }
    let wanted = Vec::from_iter(required.chain(R::OPTIONAL).chain(&["namespace", "hostname"]));
    let fields = schema.get_fields().iter().filter(|it| wanted.contains(&&it.name())).cloned();
    let columns = Type::group_type_builder(schema.name()).with_fields(fields.collect()).build()?;
    // A column that the files are partitioned by is in their folders' names.
    let in_path = |key| relative.iter().find_map(|it| it.to_str()?.strip_prefix(key));
    let (namespace, hostname) = (in_path("namespace="), in_path("hostname="));
    for row in reader.get_row_iter(Some(columns))? {
        let all = row?.into_columns().into_iter().map(|(name, field)| (name, value_of(&field)));
        let row = Value::Object(Map::from_iter(all.filter(|it| !it.1.is_null())));
        let hostname = row["hostname"].as_str().or(hostname).context("it names no host")?;
        let host = (row["namespace"].as_str().or(namespace).unwrap_or("").into(), hostname.into());
        let timestamp = row["timestamp"].as_i64().context("a row has no time")?;
        let is_active = row["active"].as_bool().context("a row doesn't say if it is active")?;
        let row = R::deserialize(row)?;
        let key = row.key();
        let active = Vec::from_iter(is_active.then_some(row));
        keep(history.entry(host).or_default(), key, Latest { timestamp, active });
    }
    Ok(())
}

fn value_of(field: &Field) -> Value {
    match *field {
        Field::Bool(it) => it.into(),
        Field::Int(it) => it.into(),
        Field::Long(it) | Field::TimestampMillis(it) => it.into(),
        Field::Double(it) if it.is_finite() => (it as i64).into(),
        Field::Str(ref it) => it.replace('\0', " ").into(),
        // The lists that are read are of text, and go by position.
        Field::ListInternal(ref all) => all
            .elements()
            .iter()
            .map(|it| Value::from(value_of(it).as_str().unwrap_or("")))
            .collect(),
        _ => Value::Null,
    }
}
