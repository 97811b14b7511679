//! Reads input files, however they were saved: gzipped, with a byte-order mark, CRLF or blank lines.

use crate::limits;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::sync_channel;

const BUFFER_BYTES: usize = 256 << 10;
const SMALL_BYTES: u64 = 1 << 20;
const GZIP_FIRST_BYTE: u8 = 0x1f;

#[derive(Debug, thiserror::Error)]
#[error("can't read {file}: {error}")]
pub struct ReadError {
    pub file: String,
    pub error: io::Error,
}

/// A line that isn't blank.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line {
    /// Counts from 1, blank lines included.
    pub number: u64,
    /// Without its line ending. A line past the limit is cut to just past it, for the parser to refuse.
    /// It keeps both its ends, which may say whose it is.
    pub bytes: Vec<u8>,
}

/// How much of a file has been read, for a progress bar.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    read_bytes: Arc<AtomicU64>,
    /// Known for regular files.
    pub total_bytes: Option<u64>,
}

impl Progress {
    pub fn read_bytes(&self) -> u64 {
        self.read_bytes.load(Ordering::Relaxed)
    }

    /// Whether so little has been read that starting a thread for each core would cost more time.
    pub fn is_small(&self) -> bool {
        self.read_bytes() < SMALL_BYTES
    }
}

struct Counted<R>(R, Progress);

impl<R: Read> Read for Counted<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(buffer)?;
        self.1.read_bytes.fetch_add(count as u64, Ordering::Relaxed);
        Ok(count)
    }
}

/// An open input, and an iterator over its lines that ends at the first read error.
pub struct Input {
    name: String,
    reader: BufReader<Box<dyn Read + Send>>,
    progress: Progress,
    lines_read: u64,
    failed: bool,
    peeked: Option<Line>,
}

impl Input {
    /// `-` is standard input. It opens only once, since a second file would pass for empty.
    pub fn open(path: impl AsRef<Path>) -> Result<Input, ReadError> {
        static IS_STDIN_TAKEN: AtomicBool = AtomicBool::new(false);
        let path = path.as_ref();
        if path == Path::new("-") {
            if IS_STDIN_TAKEN.swap(true, Ordering::Relaxed) {
                let error = io::Error::other("`-` is given for two files; name one of them");
                return Err(ReadError { file: "standard input".into(), error });
            }
            return Input::new("standard input", io::stdin());
        }
        let name = path.display().to_string();
        let file = File::open(path).map_err(|error| ReadError { file: name.clone(), error })?;
        let total_bytes = file.metadata().ok().filter(|it| it.is_file()).map(|it| it.len());
        let mut input = Input::new(&name, file)?;
        input.progress.total_bytes = total_bytes;
        Ok(input)
    }

    /// Waits for the first bytes, which tell whether the input is compressed.
    pub fn new(name: &str, source: impl Read + Send + 'static) -> Result<Input, ReadError> {
        let progress = Progress::default();
        let mut raw = BufReader::with_capacity(BUFFER_BYTES, Counted(source, progress.clone()));
        let first = raw.fill_buf().map_err(|error| ReadError { file: name.into(), error })?;
        let plain: Box<dyn Read + Send> = match first.first() {
            Some(&GZIP_FIRST_BYTE) => Box::new(flate2::bufread::MultiGzDecoder::new(raw)),
            _ => Box::new(raw),
        };
        let text = encoding_rs_io::DecodeReaderBytesBuilder::new()
            .utf8_passthru(true)
            .strip_bom(true)
            .build(plain);
        let reader = BufReader::with_capacity(BUFFER_BYTES, Box::new(text) as _);
        Ok(Input {
            name: name.into(),
            reader,
            progress,
            lines_read: 0,
            failed: false,
            peeked: None,
        })
    }

    /// The name to use in messages.
    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn progress(&self) -> Progress {
        self.progress.clone()
    }

    /// The next line, which is still to be taken.
    pub fn peek(&mut self) -> Result<Option<&Line>, ReadError> {
        self.peeked = self.next().transpose()?;
        Ok(self.peeked.as_ref())
    }

    /// The whole of a file that is one document.
    pub fn read_all(mut self) -> Result<Vec<u8>, ReadError> {
        let mut bytes = Vec::new();
        match self.reader.by_ref().take(limits::NETWORK_BYTES + 1).read_to_end(&mut bytes) {
            Ok(count) if count as u64 <= limits::NETWORK_BYTES => Ok(bytes),
            Ok(_) => {
                let limit = limits::NETWORK_BYTES >> 20;
                Err(self.fail(io::Error::other(format!("it is over the limit of {limit} MiB"))))
            }
            Err(error) => Err(self.fail(error)),
        }
    }

    /// The lines that can be had without waiting, and at least one. `None` at the end.
    pub fn next_batch(&mut self) -> Option<Result<Vec<Line>, ReadError>> {
        let mut batch = match self.next()? {
            Ok(line) => vec![line],
            Err(error) => return Some(Err(error)),
        };
        while self.reader.buffer().trim_ascii_start().contains(&b'\n') {
            // A whole line is in the buffer, so this neither waits nor fails.
            batch.extend(self.next().and_then(Result::ok));
        }
        Some(Ok(batch))
    }

    /// Runs `work` on batches of lines on all cores, and yields the results in file order.
    pub fn map_batches<T: Send + 'static>(
        mut self,
        work: impl Fn(Vec<Line>) -> T + Send + Sync + 'static,
    ) -> impl Iterator<Item = Result<T, ReadError>> + Send {
        let work = Arc::new(work);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (queue, results) = sync_channel(2 * cores);
        std::thread::spawn(move || {
            while let Some(batch) = self.next_batch() {
                let (done, result) = sync_channel(1);
                if queue.send(result).is_err() {
                    return;
                }
                let work = work.clone();
                let job = move || drop(done.send(batch.map(&*work)));
                if self.progress.is_small() { job() } else { rayon::spawn(job) }
            }
        });
        results.into_iter().map(|result| result.recv().expect("every batch is answered"))
    }

    fn read_line(&mut self) -> io::Result<Option<Line>> {
        loop {
            let mut bytes = Vec::new();
            let most = limits::LINE_BYTES as u64 + "\r\n".len() as u64;
            let count = self.reader.by_ref().take(most).read_until(b'\n', &mut bytes)?;
            if count == 0 {
                return Ok(None);
            }
            self.lines_read += 1;
            if count as u64 == most && !bytes.ends_with(b"\n") {
                self.skip_middle(&mut bytes)?;
            } else {
                bytes.truncate(bytes.trim_ascii_end().len());
            }
            if !bytes.is_empty() {
                return Ok(Some(Line { number: self.lines_read, bytes }));
            }
        }
    }

    /// Reads the rest of a line that is too long, and writes its end over the end of `bytes`.
    fn skip_middle(&mut self, bytes: &mut [u8]) -> io::Result<()> {
        let kept = bytes.len() - limits::LINE_END_BYTES;
        let mut end = bytes[kept..].to_vec();
        while !end.ends_with(b"\n")
            && self.reader.by_ref().take(BUFFER_BYTES as u64).read_until(b'\n', &mut end)? > 0
        {
            end.drain(..end.len() - limits::LINE_END_BYTES);
        }
        bytes[kept..].copy_from_slice(&end);
        bytes.last_mut().filter(|it| **it == b'\n').into_iter().for_each(|it| *it = b' ');
        Ok(())
    }

    fn fail(&mut self, error: io::Error) -> ReadError {
        self.failed = true;
        ReadError { file: self.name.clone(), error }
    }
}

impl Iterator for Input {
    type Item = Result<Line, ReadError>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.failed || self.peeked.is_some() {
            return self.peeked.take().map(Ok);
        }
        self.read_line().map_err(|error| self.fail(error)).transpose()
    }
}
