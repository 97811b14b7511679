//! Searches a `SubmitRequest` or a `ProposeRequest` as it comes, with no more than one line in memory.

use std::io::{self, BufReader, Read};

use hopcheck_api::{ProposeOptions, SubmitOptions};
use hopcheck_model::limits::LINE_BYTES;
use prost::Message;
use tokio::io::AsyncRead;
use tokio_util::io::SyncIoBridge;

use super::{Call, Reporters, are_reports};
use crate::server::Peer;

/// Field numbers of either, and then of `Change`.
const OPTIONS: u64 = 1;
const CHANGES: u64 = 2;
const JSON: u64 = 2;
/// So much of a longer line's end is kept.
const END_BYTES: usize = 1 << 20;

/// Makes the switches of a message of so many bytes blind, unless its call is gated.
pub(crate) async fn search(
    message: impl AsyncRead + Send + Unpin + 'static,
    bytes: usize,
    call: Call,
    peer: Peer,
) {
    let mut is_gated = peer.is_gated.get().copied();
    if is_gated == Some(true) {
        return;
    }
    let message = SyncIoBridge::new(message).take(bytes as u64);
    let read = move || {
        let (mut reporters, is_first) = (Reporters::default(), is_gated.is_none());
        // Whatever was found before the message broke off still counts.
        _ = each_field(&mut BufReader::new(message), |number, field| match number {
            OPTIONS if is_first => {
                let options = &without_middle(field)?[..];
                is_gated = Some(match call {
                    Call::Submit => SubmitOptions::decode(options)?.if_safe,
                    Call::Propose => !are_reports(&ProposeOptions::decode(options)?),
                });
                Ok(())
            }
            CHANGES => each_field(field, |number, json| {
                if number == JSON {
                    reporters.note(&without_middle(json)?);
                }
                Ok(())
            }),
            _ => Ok(()),
        });
        (!is_gated.unwrap_or(matches!(call, Call::Propose))).then_some(reporters)
    };
    if let Some(reporters) = tokio::task::spawn_blocking(read).await.expect("it doesn't panic") {
        // The call fails either way.
        _ = reporters.make_blind(&peer).await;
    }
}

/// Visits the fields that have a length, until the input ends.
fn each_field(
    input: &mut dyn Read,
    mut visit: impl FnMut(u64, &mut dyn Read) -> io::Result<()>,
) -> io::Result<()> {
    while let Ok(key) = varint(input) {
        let length = match key & 7 {
            0 => varint(input).map(|_| 0)?,
            1 => 8,
            2 => varint(input)?,
            5 => 4,
            _ => return Err(io::ErrorKind::InvalidData.into()),
        };
        let mut field = input.take(length);
        if key & 7 == 2 {
            visit(key >> 3, &mut field)?;
        }
        io::copy(&mut field, &mut io::sink())?;
    }
    Ok(())
}

fn varint(input: &mut dyn Read) -> io::Result<u64> {
    let (mut value, mut byte) = (0, [0]);
    for shift in (0..64).step_by(7) {
        input.read_exact(&mut byte)?;
        value |= u64::from(byte[0] & 0x7f) << shift;
        if byte[0] < 0x80 {
            return Ok(value);
        }
    }
    Err(io::ErrorKind::InvalidData.into())
}

/// A line that is too long stays so, and keeps both its ends.
fn without_middle(field: &mut dyn Read) -> io::Result<Vec<u8>> {
    let mut line = Vec::new();
    while field.take(END_BYTES as u64).read_to_end(&mut line)? == END_BYTES {
        if line.len() > LINE_BYTES + END_BYTES {
            line.drain(LINE_BYTES..line.len() - END_BYTES);
        }
    }
    Ok(line)
}
