//! Reads `switch` and `seq` from a line that may not be JSON.
//!
//! A refused report makes its switch blind, so no other field may hide the name. A parser stops at the
//! first fault, so the line's own fields are found by its quotes and brackets alone.

use super::field::Text;
use crate::{Name, Seq, limits};
use serde::Deserialize;
use serde_json::de::{Deserializer, SliceRead};
use std::collections::{BTreeMap, VecDeque};

const KEYS: [&[u8]; 3] = [br#""switch""#, br#""seq""#, br#""ops""#];
/// An object that so many others are open inside is taken to be cut short.
const MOST_OPEN: usize = 2 * limits::META_DEPTH;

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

/// Every switch that a bad line may hold a report of, or a piece of one, with its highest `seq`.
///
/// Its line breaks may be lost or misplaced, so quotes and nesting prove nothing. Any `switch` field counts,
/// unless braces close round it with no `ops`.
pub fn reporters_of(line: &[u8]) -> BTreeMap<Name, Option<Seq>> {
    let mut all = BTreeMap::new();
    let mut note = |Identity { switch, seq, .. }| {
        if let Some(switch) = switch {
            let last: &mut Option<Seq> = all.entry(switch).or_default();
            *last = seq.max(*last);
        }
    };
    let (mut inner, mut outer) = (Identity::default(), VecDeque::new());
    for (at, byte) in line.iter().enumerate() {
        match byte {
            b'{' => {
                outer.push_back(std::mem::take(&mut inner));
                outer.drain(..outer.len().saturating_sub(MOST_OPEN)).for_each(&mut note);
            }
            b'}' => {
                let is_whole = !outer.is_empty();
                let closed = std::mem::replace(&mut inner, outer.pop_back().unwrap_or_default());
                Some(closed).filter(|it| it.has_ops || !is_whole).into_iter().for_each(&mut note);
            }
            b'"' if KEYS.iter().any(|key| line[at..].starts_with(key)) => {
                inner.read_field(&line[at..]);
            }
            _ => {}
        }
    }
    outer.into_iter().chain([inner]).for_each(note);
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
        if let Some(fields) = past_junk(line) {
            found.read_field(fields);
            found.read_after_commas(fields, 0..fields.len(), *b"{[", *b"}]");
        }
        found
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

    fn reporters(line: &str) -> String {
        let all = reporters_of(line.as_bytes()).into_iter();
        Vec::from_iter(all.map(|(switch, seq)| format!("{switch}{}", seq.unwrap_or_default())))
            .join(" ")
    }

    #[test]
    fn junk_ahead_of_a_report_does_not_hide_it() {
        for junk in ["\u{feff}", "\0\0\0", "[12:00:01] ", ","] {
            let line = junk.to_owned() + &report("a", 1);
            assert_eq!(identity_of(line.as_bytes()), (Some("a".into()), Some(Seq(1))), "{junk}");
            assert_eq!(reporters(&line), "a1");
        }
    }

    #[test]
    fn every_report_of_a_line_is_found_wherever_others_are_cut() {
        let [a, b, c, d] = [("a", 1), ("b", 2), ("c", 3), ("c", 4)].map(|it| report(it.0, it.1));
        assert_eq!(reporters(&format!("[{a},{b}\r{d}{c}]")), "a1 b2 c4");
        for length in 1..a.len() {
            let cut = &a[..length];
            assert!(reporters(&format!("{cut}{b}{cut}{c}{cut}")).contains("b2 c3"), "{cut}");
        }
    }

    #[test]
    fn a_piece_of_a_report_names_its_switch_and_a_line_of_another_kind_does_not() {
        assert_eq!(reporters(r#"  "switch": "a","#), "a0");
        assert_eq!(reporters(r#""seq": 3, "switch": "a"}"#), "a3");
        assert_eq!(reporters(r#"{"edits": [{"op": "add_switch", "switch": "a"}]}"#), "");
    }
}
