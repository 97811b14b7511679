//! Passes on searches of the history, and turns times into positions.

use hopcheck_api::{HISTORY_LINES, HistoryRequest};
use hopcheck_messages::{Inquiry, Search};
use hopcheck_model::{At, Outcome, Position};
use tonic::Status;

use crate::inquiries::{check_size, name};
use crate::questions::{Lines, Questions};

const DEFAULT_LINES: u32 = 100;

impl Questions {
    pub async fn history(&self, request: HistoryRequest) -> Lines {
        check_size(&request)?;
        let search = search_of(request).map_err(Status::invalid_argument)?;
        self.inquire(Inquiry::History(search)).await
    }

    /// A time names the latest position that had been logged by then.
    pub async fn locate(&self, at: At) -> Result<u64, Status> {
        match at {
            At::Position(position) => Ok(position.0),
            At::Time(unix_us) => {
                let position = self.inquire(Inquiry::Locate { unix_us }).await?.concat();
                position.parse().map_err(|_| Status::internal("the leader sent no position"))
            }
        }
    }
}

fn search_of(request: HistoryRequest) -> Result<Search, String> {
    fn given<T: std::str::FromStr<Err: ToString>>(text: &str) -> Result<Option<T>, String> {
        (!text.is_empty()).then(|| text.parse()).transpose().map_err(|it: T::Err| it.to_string())
    }
    let result = |word| match word {
        "safe" => Ok(Outcome::Safe),
        "unsafe" => Ok(Outcome::Unsafe),
        "unknown" => Ok(Outcome::Unknown),
        _ => Err(format!("{word:?} is not a result; write safe, unsafe or unknown")),
    };
    let cursor = |text: &str| {
        let mut parts = text.splitn(3, '.');
        let place = (Position(parts.next()?.parse().ok()?), parts.next()?.parse().ok()?);
        Some((place, parts.next().map(str::parse).transpose().ok()?))
    };
    let cursor =
        name(request.cursor).map(|it| cursor(&it).ok_or("`cursor` must be a page's `next`"));
    let (cursor, log) = cursor.transpose()?.unzip();
    if request.limit > HISTORY_LINES {
        return Err(format!("`limit` may be {HISTORY_LINES} at most; ask for the next page too"));
    }
    Ok(Search {
        switch: name(request.switch),
        prefix: given(&request.prefix)?,
        exact: request.exact,
        results: request.result.split_terminator(',').map(result).collect::<Result<_, _>>()?,
        sender: name(request.sender),
        from: given(&request.from)?,
        until: given(&request.until)?,
        turned_down: request.turned_down,
        limit: if request.limit == 0 { DEFAULT_LINES } else { request.limit },
        cursor,
        log: log.flatten(),
    })
}
