//! Keeps each message of a reply under the 4 MiB that a stock gRPC client accepts.

use prost::Message;

use crate::{
    BATCH_BYTES, InverseResponse, JsonLines, SubmitResponse, TablesResponse, Verdict, WatchResponse,
};

/// It leaves room for the fields around a text.
pub const MOST_REPLY_BYTES: usize = (4 << 20) - 1024;

/// Never none, and none ends inside a character.
fn pieces(text: &str) -> impl Iterator<Item = String> {
    pieces_of(text, MOST_REPLY_BYTES)
}

fn pieces_of(text: &str, bytes: usize) -> impl Iterator<Item = String> {
    let mut rest = Some(text);
    std::iter::from_fn(move || {
        let (piece, later) = rest?.split_at(rest?.floor_char_boundary(bytes));
        rest = Some(later).filter(|later| !later.is_empty());
        Some(piece.to_owned())
    })
}

impl JsonLines {
    /// A line is cut only if it doesn't fit in a message of its own.
    pub fn pack(lines: impl IntoIterator<Item = String>) -> Vec<JsonLines> {
        let (mut messages, mut bytes) = (Vec::<JsonLines>::new(), 0);
        for line in lines {
            bytes += line.len();
            if let Some(last) = messages.last_mut().filter(|_| bytes <= BATCH_BYTES) {
                last.lines.push(line);
                continue;
            }
            bytes = line.len();
            messages.extend(pieces(&line).map(|it| JsonLines { lines: vec![it], continues: true }));
            messages.last_mut().expect("a line has a piece").continues = false;
        }
        messages
    }

    /// Adds the next message of the same reply.
    pub fn join(&mut self, next: JsonLines) {
        let mut lines = next.lines.into_iter();
        if self.continues {
            self.lines.last_mut().into_iter().for_each(|last| last.extend(lines.next()));
        }
        self.lines.extend(lines);
        self.continues = next.continues;
    }
}

/// For a message that is too long with all of them. Each piece goes in a message of its own.
fn cut_verdicts(verdicts: Vec<Verdict>) -> Vec<Vec<Verdict>> {
    let (mut messages, mut bytes) = (Vec::<Vec<Verdict>>::new(), BATCH_BYTES);
    for mut verdict in verdicts {
        bytes += verdict.encoded_len();
        if let Some(last) = messages.last_mut().filter(|_| bytes <= BATCH_BYTES) {
            last.push(verdict);
            continue;
        }
        bytes = verdict.encoded_len();
        let json = std::mem::take(&mut verdict.json);
        let piece = |json| vec![Verdict { json, continues: true, ..verdict.clone() }];
        // A refused line's switch may be of any length.
        let room = MOST_REPLY_BYTES.saturating_sub(verdict.encoded_len()).max(BATCH_BYTES);
        messages.extend(pieces_of(&json, room).map(piece));
        messages.last_mut().expect("a verdict has a piece")[0].continues = false;
    }
    messages
}

/// Puts together the verdicts of one call that were cut.
#[derive(Default)]
pub struct VerdictJoiner {
    start: String,
}

impl VerdictJoiner {
    /// Takes each message's verdicts in turn, and leaves those that are whole.
    pub fn join(&mut self, verdicts: &mut Vec<Verdict>) {
        if let Some(first) = verdicts.first_mut().filter(|_| !self.start.is_empty()) {
            first.json = std::mem::take(&mut self.start) + &first.json;
        }
        if let Some(last) = verdicts.pop_if(|it| it.continues) {
            self.start = last.json;
        }
    }
}

impl SubmitResponse {
    /// Just itself, if it fits. All but the verdicts goes ahead of them.
    pub fn split(mut self) -> impl Iterator<Item = Self> {
        // Far quicker than `encoded_len`, and every verdict comes this way.
        let is_long = self.verdicts.iter().any(|it| it.json.len() > MOST_REPLY_BYTES / 4);
        let cut = is_long.then(|| cut_verdicts(std::mem::take(&mut self.verdicts)));
        let later = cut.into_iter().flatten().map(|verdicts| Self { verdicts, ..Self::default() });
        std::iter::once(self).chain(later)
    }
}

impl WatchResponse {
    /// Just itself, if it fits. Only the last says how to resume.
    pub fn split(self) -> Vec<Self> {
        if self.encoded_len() <= MOST_REPLY_BYTES {
            return vec![self];
        }
        let parts = cut_verdicts(self.verdicts).into_iter();
        let mut parts = Vec::from_iter(parts.map(|verdicts| Self { verdicts, ..Self::default() }));
        parts.push(Self { verdicts: Vec::new(), resume: self.resume, ..Self::default() });
        parts
    }
}

impl InverseResponse {
    /// Just itself, if it fits.
    pub fn split(self) -> Vec<InverseResponse> {
        pieces(&self.change).map(|change| Self { change, ..self }).collect()
    }
}

impl TablesResponse {
    /// Just itself, if it fits.
    pub fn split(self) -> Vec<TablesResponse> {
        /// A name and its `seq` take at most a few hundred bytes.
        const SEQS: usize = 4096;
        if self.encoded_len() <= MOST_REPLY_BYTES {
            return vec![self];
        }
        let part = || Self { continues: true, ..Self::default() };
        let mut parts: Vec<_> =
            pieces(&self.network).map(|network| Self { network, ..part() }).collect();
        parts[0].position = self.position;
        parts.extend(self.intents.into_iter().map(|it| Self { intents: vec![it], ..part() }));
        let seqs = Vec::from_iter(self.seqs);
        parts.extend(
            seqs.chunks(SEQS).map(|it| Self { seqs: it.iter().cloned().collect(), ..part() }),
        );
        parts.push(Self { base: self.base, complete: self.complete, ..Self::default() });
        parts
    }

    /// Adds the response after one that `continues`.
    pub fn join(&mut self, next: TablesResponse) {
        self.position = self.position.or(next.position);
        self.network += &next.network;
        self.intents.extend(next.intents);
        self.seqs.extend(next.seqs);
        self.base.extend(next.base);
        (self.complete, self.continues) = (next.complete, next.continues);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn long() -> String {
        format!("x{}", "é".repeat(5 << 20))
    }

    #[test]
    fn lines_of_any_length_fit_and_come_back() {
        let lines = ["a".into(), "b".repeat(3_900_000), long(), String::new(), "c".into()];
        let messages = JsonLines::pack(lines.clone());
        assert!(messages.iter().all(|it| it.encoded_len() <= 4 << 20));
        assert_eq!(messages.iter().filter(|it| it.continues).count(), 2);
        let mut whole = JsonLines::default();
        messages.into_iter().for_each(|it| whole.join(it));
        assert!(whole.lines == lines && !whole.continues);
    }

    #[test]
    fn so_do_tables() {
        let response = TablesResponse {
            position: Some(7),
            network: long(),
            intents: vec!["{}".into()],
            seqs: (0..300_000).map(|it| (format!("switch-{it}"), it)).collect(),
            base: vec!["{}".into()],
            complete: true,
            continues: false,
        };
        let parts = response.clone().split();
        assert!(parts.iter().all(|it| it.encoded_len() <= 4 << 20));
        let mut whole = TablesResponse::default();
        parts.into_iter().for_each(|it| whole.join(it));
        assert!(whole == response);
    }
}
