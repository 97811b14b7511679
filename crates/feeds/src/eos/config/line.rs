//! A configuration as a tree of lines, by their indentation.

use std::iter::Peekable;
use std::ops::RangeInclusive;

/// EOS's own modes nest five deep.
const DEEPEST: usize = 16;

#[derive(Clone)]
pub(super) struct ConfigLine<'a> {
    pub words: Vec<&'a str>,
    pub children: Vec<ConfigLine<'a>>,
}

/// Leaves out comments, banners, and the prompt of a pasted session.
pub(super) fn parse(text: &str) -> anyhow::Result<Vec<ConfigLine<'_>>> {
    let mut is_in_banner = false;
    let is_a_command = |line: &&str| {
        let first = line.split_whitespace().next().unwrap_or("!");
        is_in_banner |= line.starts_with("banner ");
        let is_text = is_in_banner || first.starts_with('!') || first.contains(['#', '>']);
        is_in_banner &= line.trim() != "EOF";
        !is_text
    };
    let lines = block(&mut text.lines().filter(is_a_command).peekable(), None, 0);
    anyhow::ensure!(!is_in_banner, "a banner has no `EOF`; run `show running-config` again");
    Ok(lines)
}

fn block<'a>(
    lines: &mut Peekable<impl Iterator<Item = &'a str>>,
    parents_indent: Option<usize>,
    depth: usize,
) -> Vec<ConfigLine<'a>> {
    let indent = |line: &str| Some(line.len() - line.trim_start().len());
    let mut all = Vec::new();
    while let Some(line) = lines.next_if(|it| indent(it) > parents_indent && depth < DEEPEST) {
        let children = block(lines, indent(line), depth + 1);
        all.push(ConfigLine { words: line.split_whitespace().collect(), children });
    }
    all
}

impl<'a> ConfigLine<'a> {
    pub fn text(&self) -> String {
        self.words.join(" ")
    }

    /// The other words of each child that begins with these.
    pub fn settings(&self, start: &'static [&'static str]) -> impl Iterator<Item = &[&'a str]> {
        self.children.iter().filter_map(move |it| it.words.strip_prefix(start))
    }

    /// Whether any line beneath it, at any depth, begins with these words.
    pub fn has(&self, start: &[&str]) -> bool {
        self.children.iter().any(|it| it.words.starts_with(start) || it.has(start))
    }

    /// Whether it begins with one of the phrases, which commas part.
    pub fn is_among(words: &[&str], phrases: &[&str]) -> bool {
        phrases.iter().flat_map(|it| it.split(',')).any(|phrase| {
            let mut words = words.iter();
            phrase.split_whitespace().all(|it| words.next() == Some(&it))
        })
    }
}

/// Reads a list such as `10,20-29`. One that can't be read stands for all.
pub(super) fn vlans(list: &str) -> Vec<RangeInclusive<u16>> {
    let range = |text: &str| {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        Some(first.parse().ok()?..=last.parse().ok()?)
    };
    let ranges = list.split(',').filter(|it| *it != "none").map(range);
    ranges.collect::<Option<_>>().unwrap_or(vec![0..=4095])
}
