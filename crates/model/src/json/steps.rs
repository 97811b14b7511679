//! Groups a file's lines into steps, for every way in.
//!
//! A part of a step is a state that never stood. So a bad line whose `step` can't be read is kept with the
//! steps on both sides of it, which are then refused with it.

use std::fmt;

use serde::de::{Deserializer as _, IgnoredAny, MapAccess, Visitor};

use super::field::Text;
use super::{is_edit_line, refusal_anywhere};

/// What a line says about the step that it belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepMark {
    Alone,
    Of(u64),
    /// The line is refused by any network.
    Unreadable,
}

impl StepMark {
    pub fn of(line: &[u8]) -> Self {
        match step_of(line) {
            Some(step) => Self::Of(step),
            None if refusal_anywhere(line, false).is_none() || is_edit_line(line) => Self::Alone,
            None => Self::Unreadable,
        }
    }

    /// Whether the next line may be of the same step.
    pub fn joins(self, next: Self) -> bool {
        match (self, next) {
            (Self::Alone, _) | (_, Self::Alone) => false,
            (Self::Of(own), Self::Of(next)) => own == next,
            _ => true,
        }
    }
}

/// The runs of lines that are to be judged together, or else refused together.
pub fn split_into_steps<L>(lines: &[L], text: impl Fn(&L) -> &[u8]) -> Vec<&[L]> {
    let marks = Vec::from_iter(lines.iter().map(|it| StepMark::of(text(it))));
    let mut rest = lines;
    marks.chunk_by(|a, b| a.joins(*b)).filter_map(|it| rest.split_off(..it.len())).collect()
}

/// A line's `step`, even if the line is cut short behind that.
pub fn step_of(line: &[u8]) -> Option<u64> {
    // Few lines have one, and this is far quicker than parsing. An escape could hide the name.
    let text =
        str::from_utf8(line).ok().filter(|it| it.contains(r#""step""#) || it.contains(r"\u00"))?;
    // A number at the very end may have lost digits.
    let text = text.trim_end().trim_end_matches(|it: char| it.is_ascii_digit());
    let (mut reader, mut steps) = (serde_json::Deserializer::from_str(text), Vec::new());
    let read = reader.deserialize_map(StepFields(&mut steps)).and_then(|()| reader.end());
    let [step] = steps[..] else { return None };
    read.err().is_none_or(|it| it.is_eof()).then_some(step)
}

/// Keeps what it has read, however the line ends.
struct StepFields<'a>(&'a mut Vec<u64>);

impl<'de> Visitor<'de> for StepFields<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a change")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        while let Some(key) = map.next_key::<Text>()? {
            match &*key.0 {
                "step" => self.0.push(map.next_value()?),
                _ => _ = map.next_value::<IgnoredAny>()?,
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(step: u64) -> String {
        format!(r#"{{"switch": "a", "step": {step}, "meta": {{"step": 3}}, "ops": []}}"#)
    }

    fn sizes(middle: &str) -> Vec<usize> {
        let lines = [line(1), line(12), middle.into(), line(13), line(14)];
        split_into_steps(&lines, |it| it.as_bytes()).iter().map(|it| it.len()).collect()
    }

    #[test]
    fn a_line_stays_with_its_step_wherever_it_is_cut() {
        let whole = line(12);
        for length in 1..=whole.len() {
            let cut = &whole[..length];
            let right: &[_] = if cut.contains("12,") { &[1, 2, 1, 1] } else { &[1, 3, 1] };
            assert_eq!(sizes(cut), right, "{cut}");
        }
    }

    #[test]
    fn a_bad_line_with_no_sure_step_takes_both_neighbours_and_a_sound_one_neither() {
        let misspelt = line(12).replacen("step", "stpe", 1);
        for bad in [line(12) + &line(13), misspelt, line(12).replace("12", "\"12\"")] {
            assert_eq!(sizes(&bad), [1, 3, 1], "{bad}");
        }
        for sound in [r#"{"switch": "a", "ops": []}"#, r#"{"edits": []}"#] {
            assert_eq!(sizes(sound), [1; 5]);
        }
    }
}
