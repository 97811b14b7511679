//! Reads `switch` and `seq` from a line that may not be JSON.
//!
//! A refused report makes its switch blind, so no other field may hide the name. A parser stops at the
//! first fault, so the line's own fields are found by its quotes and brackets alone.

use super::field::Text;
use crate::{Name, Seq, limits};
use serde::Deserialize;
use serde_json::de::{Deserializer, SliceRead};
use std::collections::BTreeMap;

/// A line's `switch` and `seq`, as far as they can be read.
pub fn identity_of(line: &[u8]) -> (Option<Name>, Option<Seq>) {
    // A line that is too long has lost its middle.
    let kept = if line.len() > limits::LINE_BYTES { limits::LINE_END_BYTES } else { line.len() };
    let first = Identity::from_start(&line[..kept]);
    let last = match first {
        Identity { switch: Some(_), seq: Some(_), .. } => Identity::default(),
        _ => Identity::from_end(line, kept),
    };
    (first.switch.or(last.switch), first.seq.or(last.seq))
}

/// The switches of the further changes on a line that has lost line breaks, each with its highest `seq`.
/// One of the changes may be cut short: those before it are found from the start, and the rest from the end.
pub fn glued_identities(line: &[u8]) -> BTreeMap<Name, Option<Seq>> {
    let mut all = BTreeMap::new();
    let mut note = |Identity { switch, seq, .. }| {
        if let Some(switch) = switch {
            let last: &mut Option<Seq> = all.entry(switch).or_default();
            *last = seq.max(*last);
        }
    };
    let (mut rest, mut is_first) = (line, true);
    while let Some(fields) = past_junk(rest) {
        let mut found = Identity::default();
        let end = found.read_object(fields);
        if !std::mem::take(&mut is_first) {
            note(found);
        }
        rest = &fields[end.map_or(fields.len(), |it| it + 1)..];
    }
    let (mut rest, first) = (line, line.iter().position(|&it| it == b'{'));
    while let Some(end) =
        rest.iter().rposition(|it| b"}\"".contains(it)).filter(|&it| rest[it] == b'}')
    {
        let mut found = Identity::default();
        let start = found.read_after_commas(&rest[..end], (0..end).rev(), *b"}]", *b"{[");
        let Some(start) = start.filter(|&it| Some(it) > first) else { break };
        found.read_field(&rest[start + 1..end]);
        // A line that was cut short may end with an inner object.
        if !found.has_ops {
            break;
        }
        note(found);
        rest = &rest[..start];
    }
    all
}

/// What follows the first `{`, unless a quote ahead of it shows that it may open an inner object.
fn past_junk(text: &[u8]) -> Option<&[u8]> {
    text[text.iter().position(|it| b"{\"".contains(it))?..].strip_prefix(b"{")
}

#[derive(Default)]
struct Identity {
    switch: Option<Name>,
    seq: Option<Seq>,
    has_ops: bool,
}

impl Identity {
    fn from_start(line: &[u8]) -> Self {
        let mut found = Self::default();
        past_junk(line).and_then(|fields| found.read_object(fields));
        found
    }

    /// Reads from just inside an object, and returns where that ends.
    fn read_object(&mut self, fields: &[u8]) -> Option<usize> {
        self.read_field(fields);
        self.read_after_commas(fields, 0..fields.len(), *b"{[", *b"}]")
    }

    /// Finds what follows a stray quote or bracket, or a missing middle.
    fn from_end(line: &[u8], kept: usize) -> Self {
        let mut found = Self::default();
        let Some(fields) = line.trim_ascii_end().strip_suffix(b"}") else { return found };
        let backwards = (line.len() - kept..fields.len()).rev();
        let start = found.read_after_commas(fields, backwards, *b"}]", *b"{[");
        // A line that was cut short may end with an inner object.
        let is_inner = |at: usize| line[at] == b'{' && line[..at].contains(&b'{');
        if start.is_some_and(is_inner) { Self::default() } else { found }
    }

    /// Walks from just inside an object, and returns the bracket at which it leaves it.
    fn read_after_commas(
        &mut self,
        text: &[u8],
        walk: impl Iterator<Item = usize>,
        inwards: [u8; 2],
        outwards: [u8; 2],
    ) -> Option<usize> {
        let is_escaped =
            |at: usize| text[..at].iter().rev().take_while(|&&it| it == b'\\').count() % 2 == 1;
        let (mut depth, mut is_quoted) = (0_usize, false);
        for at in walk {
            match text[at] {
                b'"' if !is_escaped(at) => is_quoted = !is_quoted,
                _ if is_quoted => {}
                b',' if depth == 0 => self.read_field(&text[at + 1..]),
                byte if inwards.contains(&byte) => depth += 1,
                byte if outwards.contains(&byte) && depth == 0 => return Some(at),
                byte if outwards.contains(&byte) => depth -= 1,
                _ => {}
            }
        }
        None
    }

    /// Takes the field that `text` begins with, if it is of interest.
    fn read_field(&mut self, text: &[u8]) {
        let Some((key, mut value)) = key_and_value(text) else { return };
        match &*key.0 {
            "switch" => {
                self.switch = Text::deserialize(&mut value).ok().and_then(|it| it.name("").ok());
            }
            "seq" => self.seq = Seq::deserialize(&mut value).ok(),
            "ops" => self.has_ops = true,
            _ => {}
        }
    }
}

fn key_and_value(text: &[u8]) -> Option<(Text<'_>, Deserializer<SliceRead<'_>>)> {
    let text = Some(text.trim_ascii_start()).filter(|it| it.starts_with(b"\""))?;
    let mut keys = Deserializer::from_slice(text).into_iter();
    let key = keys.next()?.ok()?;
    let value = text[keys.byte_offset()..].trim_ascii_start().strip_prefix(b":")?;
    Some((key, Deserializer::from_slice(value)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(switch: &str, seq: u64) -> String {
        format!(
            r#"{{"switch": "{switch}", "seq": {seq}, "meta": {{"switch": "no"}}, "ops": [{{"op": "clear"}}]}}"#
        )
    }

    fn glued(line: &str) -> String {
        let all = glued_identities(line.as_bytes()).into_iter();
        Vec::from_iter(all.map(|(switch, seq)| format!("{switch}{}", seq.unwrap_or_default())))
            .join(" ")
    }

    #[test]
    fn junk_ahead_of_a_report_does_not_hide_it() {
        for junk in ["\u{feff}", "\0\0\0", "[12:00:01] ", ","] {
            let line = junk.to_owned() + &report("a", 1);
            assert_eq!(identity_of(line.as_bytes()), (Some("a".into()), Some(Seq(1))), "{junk}");
            assert_eq!(glued(&line), "");
        }
    }

    #[test]
    fn every_report_of_a_line_is_found_wherever_one_is_cut() {
        let [a, b, c, d] = [("a", 1), ("b", 2), ("c", 3), ("c", 4)].map(|it| report(it.0, it.1));
        assert_eq!(glued(&format!("[{a},{b}\r{c}{d}]")), "b2 c4");
        for length in 1..a.len() {
            let cut = &a[..length];
            assert_eq!(glued(cut), "", "{cut}");
            assert_eq!(glued(&format!("{cut}{b}{c}")), "b2 c3", "{cut}");
            assert!(glued(&format!("{d}{b}{cut}{c}")).contains("b2 c3"), "{cut}");
        }
    }
}
