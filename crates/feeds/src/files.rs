//! The dump files of one device.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::Context;
use hopcheck_model::Match;
use hopcheck_model::input::Input;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::device::Device;

const ESCAPE: u8 = 0x1b;

#[derive(Default)]
pub struct Dumps {
    pub paths: Vec<PathBuf>,
    /// Those that come straight from their commands, and are in no file.
    texts: BTreeMap<PathBuf, String>,
    /// The names of the files that have been read.
    pub used: RefCell<BTreeSet<String>>,
}

/// A folder's entries in name order, less the hidden ones.
pub fn list(dir: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let paths = std::fs::read_dir(dir)
        .and_then(|all| all.map(|it| Ok(it?.path())).collect::<Result<Vec<_>, _>>());
    let mut paths = paths.with_context(|| format!("can't read the folder {}", dir.display()))?;
    paths.retain(|path| !name(path).starts_with('.'));
    paths.sort();
    Ok(paths)
}

/// A file's name, less the `.gz` that makes no difference.
pub fn name(path: &Path) -> &str {
    path.file_name().and_then(|name| name.to_str()).unwrap_or_default().trim_end_matches(".gz")
}

/// The dumps whose commands print nothing when there is nothing to list, or that a kernel may lack.
const MAY_BE_EMPTY: &[&str] = &[
    "lldp.txt",
    "lldp.json",
    "groups.txt",
    "stp.txt",
    "routes6.txt",
    "xfrm.txt",
    "xfrm-default.txt",
    "bpf.txt",
    "ipvs.txt",
    "ethtool.txt",
    "bytecode.txt",
    "tables.txt",
    "tables-legacy.txt",
];

/// Hands a file's text to `read`, and names the file in any error.
pub fn read<T>(path: &Path, read: impl FnOnce(&str) -> anyhow::Result<T>) -> anyhow::Result<T> {
    let bytes = without_odd_text(path, Input::open(path)?.read_all()?);
    // Read as an empty table, it would make a switch that filters or forwards nothing.
    anyhow::ensure!(
        !bytes.trim_ascii().is_empty() || MAY_BE_EMPTY.iter().any(|it| name(path).ends_with(it)),
        "{} is empty; run its command again, or delete it",
        path.display()
    );
    // The readers of text pass over lines that they don't know, as a coloured one would be.
    anyhow::ensure!(
        !bytes.contains(&ESCAPE),
        "{} has a terminal's colour codes; save it without them, as by `ip -color=never`",
        path.display()
    );
    let has_nul = bytes.contains(&0) || bytes.windows(6).any(|it| it == br"\u0000");
    anyhow::ensure!(!has_nul, "{} has a NUL character, which no name can hold", path.display());
    let text = String::from_utf8(bytes).context("it is not UTF-8; save it as that");
    // Read as one long line, such a table would pass for its first route.
    let lines = |text: String| if text.contains('\n') { text } else { text.replace('\r', "\n") };
    text.and_then(|text| read(&lines(text))).with_context(|| path.display().to_string())
}

/// Comments and descriptions may have any bytes, which `ip` and `iptables-save` print as they are.
/// This puts a space for each that would break a line, or that isn't text.
fn without_odd_text(path: &Path, bytes: Vec<u8>) -> Vec<u8> {
    let name = name(path);
    let has_quotes = name.ends_with(".json") || name.contains("tables");
    let (mut text, mut is_quoted, mut is_escaped) = (Vec::with_capacity(bytes.len()), false, false);
    for line in bytes.split_inclusive(|&it| it == b'\n') {
        let labels: [&[u8]; 2] = [b"alias ", b"Description: "];
        let is_free = name == "interfaces.txt"
            && labels.iter().any(|it| line.trim_ascii_start().starts_with(it));
        for chunk in line.utf8_chunks() {
            for &byte in chunk.valid().as_bytes() {
                let is_odd = matches!(byte, 1..b' ') && (is_quoted || is_free && byte != b'\n');
                text.push(if is_odd { b' ' } else { byte });
                is_quoted ^= has_quotes && byte == b'"' && !is_escaped;
                is_escaped = byte == b'\\' && !is_escaped;
            }
            text.extend(if is_quoted || is_free {
                &b"   "[..chunk.invalid().len()]
            } else {
                chunk.invalid()
            });
        }
    }
    text
}

/// Declares a part of a dump that can't be read. Nothing says which packets it is for.
pub fn add_unread(device: &mut Device, dump: &str, part: &str) {
    let part: String = part.trim().chars().take(100).collect();
    device.add_unmodelled(format!("{dump}: {part}"), Match::ANY, None, "it can't be read");
}

pub fn json<T: DeserializeOwned>(text: &str) -> anyhow::Result<T> {
    Ok(serde_json::from_str(text)?)
}

/// Fails on a field that is set, and isn't known to be harmless.
pub fn unknown_field<'a>(
    fields: impl IntoIterator<Item = (&'a String, &'a Value)>,
    harmless: &[&str],
) -> Result<(), String> {
    let is_set = |value: &Value| match value {
        Value::Null | Value::Bool(false) => false,
        Value::String(text) => !text.is_empty(),
        Value::Array(all) => !all.is_empty(),
        Value::Object(all) => !all.is_empty(),
        Value::Bool(true) | Value::Number(_) => true,
    };
    let mut unknown = fields.into_iter().filter(|it| !harmless.contains(&it.0.as_str()));
    unknown.find(|it| is_set(it.1)).map_or(Ok(()), |(name, _)| Err(format!("it has {name:?}")))
}

impl Dumps {
    pub fn of_files(paths: Vec<PathBuf>) -> Dumps {
        Dumps { paths, ..Dumps::default() }
    }

    /// Each text goes by a file's name.
    pub fn of_texts(texts: Vec<(&str, String)>) -> Dumps {
        let plain = |(name, text): (&str, String)| {
            let bytes = without_odd_text(name.as_ref(), text.into_bytes());
            (name.into(), String::from_utf8(bytes).expect("only ASCII was replaced"))
        };
        let texts = BTreeMap::from_iter(texts.into_iter().map(plain));
        Dumps { paths: texts.keys().cloned().collect(), texts, ..Dumps::default() }
    }

    pub fn are_an_agents(&self) -> bool {
        !self.texts.is_empty()
    }

    pub fn read<T>(
        &self,
        path: &Path,
        take: impl FnOnce(&str) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.used.borrow_mut().insert(name(path).into());
        match self.texts.get(path) {
            Some(text) => take(text).with_context(|| path.display().to_string()),
            None => read(path, take),
        }
    }

    /// Reads each file that has one of these names, and says whether there was any.
    pub fn each(
        &self,
        names: &[&str],
        mut take: impl FnMut(&str) -> anyhow::Result<()>,
    ) -> anyhow::Result<bool> {
        let mut found = self.paths.iter().filter(|path| names.contains(&name(path))).peekable();
        let any = found.peek().is_some();
        found.try_for_each(|path| self.read(path, &mut take)).map(|()| any)
    }

    /// The same, for the files without which a device is no use.
    pub fn require(
        &self,
        names: &[&str],
        take: impl FnMut(&str) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        anyhow::ensure!(self.each(names, take)?, "it has no {}", names.join(" or "));
        Ok(())
    }
}
