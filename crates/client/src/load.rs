//! Sends a base in blocks, which gateways parse on all their cores.

use std::collections::VecDeque;

pub use hopcheck_api::BadLine;
use hopcheck_api::{LOAD_HEADER, LoadRequest};
use hopcheck_model::input::{Input, ReadError};
use tokio::sync::mpsc;
use tokio_stream::wrappers::UnboundedReceiverStream;

use crate::error::Failure;
use crate::gateways::GatewayConnection;
use crate::{Client, Error};

const BLOCK_BYTES: usize = 2 << 20;
/// Blocks sent and not yet confirmed, which are kept for sending again.
const WINDOW_BLOCKS: usize = 64;

/// How a load ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Loaded {
    pub operations: u64,
    pub bad_lines: u64,
}

struct Load {
    id: u64,
    blocks: mpsc::Receiver<Result<LoadRequest, ReadError>>,
    unconfirmed: VecDeque<LoadRequest>,
    sent: u64,
    is_read: bool,
    has_sent_end: bool,
    read_error: Option<ReadError>,
    loaded: Loaded,
}

impl Client {
    /// Loads the base, through any outage, and returns when the cluster can judge changes.
    /// Verdicts on part of a base would be wrong, so with a malformed line, or a file that can't be
    /// read to its end, the cluster is left with no base, and refuses changes until it has one.
    pub async fn load(
        &self,
        input: Input,
        mut report: impl FnMut(BadLine),
    ) -> Result<Loaded, Error> {
        let (sender, blocks) = mpsc::channel(4);
        std::thread::spawn(move || read_blocks(input, &sender));
        let mut load = Load {
            id: rand::random(),
            blocks,
            unconfirmed: VecDeque::new(),
            sent: 0,
            is_read: false,
            has_sent_end: false,
            read_error: None,
            loaded: Loaded::default(),
        };
        self.gateways.persist(None, async |route| load.resume(route, &mut report).await).await?;
        load.read_error.map_or(Ok(load.loaded), |error| Err(error.into()))
    }
}

impl Load {
    async fn resume(
        &mut self,
        route: GatewayConnection,
        report: &mut impl FnMut(BadLine),
    ) -> Result<(), Failure> {
        let (call, requests) = mpsc::unbounded_channel();
        let mut request = tonic::Request::new(UnboundedReceiverStream::new(requests));
        request.metadata_mut().insert(LOAD_HEADER, self.id.into());
        // No block goes out before the leader has heard of the load, or it could begin after a later one.
        let mut responses = route.stub.clone().load(request).await?.into_inner();
        // A send fails only if the call has, and the responses say why.
        self.unconfirmed.iter().for_each(|request| drop(call.send(request.clone())));
        while !(self.has_sent_end && self.unconfirmed.is_empty()) {
            if self.is_read && !self.has_sent_end && self.unconfirmed.is_empty() {
                self.has_sent_end = true;
                let abort = self.read_error.is_some() || self.loaded.bad_lines > 0;
                let end = LoadRequest { finish: !abort, abort, ..LoadRequest::default() };
                drop(call.send(self.number(end)));
            }
            let has_room = !self.is_read && self.unconfirmed.len() < WINDOW_BLOCKS;
            tokio::select! {
                block = self.blocks.recv(), if has_room => match block {
                    Some(Ok(block)) => drop(call.send(self.number(block))),
                    Some(Err(error)) => self.read_error = Some(error),
                    None => self.is_read = true,
                },
                response = responses.message() => {
                    let response = response?.ok_or_else(Failure::ended_early)?;
                    route.note_answer();
                    self.unconfirmed.pop_front();
                    self.loaded.operations += response.operations;
                    self.loaded.bad_lines += response.bad_line_count;
                    response.bad_lines.into_iter().for_each(&mut *report);
                }
            }
        }
        Ok(())
    }

    fn number(&mut self, request: LoadRequest) -> LoadRequest {
        let request = LoadRequest { load_id: self.id, index: self.sent, ..request };
        self.sent += 1;
        self.unconfirmed.push_back(request.clone());
        request
    }
}

fn read_blocks(input: Input, blocks: &mpsc::Sender<Result<LoadRequest, ReadError>>) {
    let (mut text, mut first_line, mut last_line) = (Vec::new(), 1, 1);
    let send = |text: Vec<u8>, first_line| {
        let block = LoadRequest { lines: text.into(), first_line, ..LoadRequest::default() };
        blocks.blocking_send(Ok(block)).is_ok()
    };
    for line in input {
        let line = match line {
            Ok(line) => line,
            Err(error) => return drop(blocks.blocking_send(Err(error))),
        };
        // Blank lines are kept, so that the gateway counts lines as the file does.
        let breaks = (line.number - last_line) as usize;
        if text.len() + breaks + line.bytes.len() <= BLOCK_BYTES {
            text.resize(text.len() + breaks, b'\n');
        } else {
            let full = std::mem::replace(&mut text, Vec::with_capacity(BLOCK_BYTES));
            if !send(full, std::mem::replace(&mut first_line, line.number)) {
                return;
            }
        }
        text.extend_from_slice(&line.bytes);
        last_line = line.number;
    }
    send(text, first_line);
}
