//! Reads `switch` and `seq` from a line that may not be JSON.
//!
//! A refused report makes its switch blind, so no other field may hide the name. A parser stops at the
//! first fault, so the line's own fields are found by its quotes and brackets alone.

use super::field::Text;
use crate::{Name, Seq, limits};
use serde::Deserialize;
use serde_json::de::{Deserializer, SliceRead};

/// A line's `switch` and `seq`, as far as they can be read.
pub fn identity_of(line: &[u8]) -> (Option<Name>, Option<Seq>) {
    // A line that is too long has lost its middle.
    let kept = if line.len() > limits::LINE_BYTES { limits::LINE_END_BYTES } else { line.len() };
    let first = Identity::from_start(&line[..kept]);
    let last = match first {
        Identity { switch: Some(_), seq: Some(_) } => Identity::default(),
        _ => Identity::from_end(line, kept),
    };
    (first.switch.or(last.switch), first.seq.or(last.seq))
}

#[derive(Default)]
struct Identity {
    switch: Option<Name>,
    seq: Option<Seq>,
}

impl Identity {
    fn from_start(line: &[u8]) -> Self {
        let mut found = Self::default();
        if let Some(fields) = line.trim_ascii_start().strip_prefix(b"{") {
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

    /// Takes the field that `text` begins with, if it is one of the two.
    fn read_field(&mut self, text: &[u8]) {
        let Some((key, mut value)) = key_and_value(text) else { return };
        match &*key.0 {
            "switch" => {
                self.switch = Text::deserialize(&mut value).ok().and_then(|it| it.name("").ok());
            }
            "seq" => self.seq = Seq::deserialize(&mut value).ok(),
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
