//! Keeps each message of a reply under the 4 MiB that a stock gRPC client accepts.

use prost::Message;

use crate::{BATCH_BYTES, InverseResponse, JsonLines, TablesResponse};

/// It leaves room for the fields around a text.
pub const MOST_REPLY_BYTES: usize = (4 << 20) - 1024;

/// Never none, and none ends inside a character.
fn pieces(text: &str) -> impl Iterator<Item = String> {
    let mut rest = Some(text);
    std::iter::from_fn(move || {
        let (piece, later) = rest?.split_at(rest?.floor_char_boundary(MOST_REPLY_BYTES));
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
