//! Splits a change that is too large for one line.

use hopcheck_model::json::Json;
use hopcheck_model::{Match, Network, Op, Unmodelled, limits};

/// These leave room for the rest of the line.
const MOST_BYTES: usize = limits::LINE_BYTES - (2 << 20);
const MOST_OPS: usize = limits::OPS - 1;
const ID: &str = "in parts";

/// Between the first part and the last the switch is unmodelled, since it never had those tables.
pub fn split(network: &Network, ops: &[Op]) -> Vec<Vec<Op>> {
    let (mut parts, mut last, mut bytes) = (Vec::new(), Vec::new(), 0);
    for op in ops {
        let size = serde_json::to_vec(&Json(network, op)).expect("it is plain data").len() + 1;
        if last.len() == MOST_OPS || bytes + size > MOST_BYTES {
            parts.push(std::mem::take(&mut last));
            bytes = 0;
        }
        last.push(op.clone());
        bytes += size;
    }
    if let Some(first) = parts.first_mut() {
        let why = "the proxy has yet to report the rest of a large change".into();
        let all = Unmodelled { id: ID.into(), matching: Match::ANY, hook: None, why };
        first.push(Op::SetUnmodelled(all.into()));
        last.push(Op::DeleteUnmodelled { id: ID.into() });
    }
    parts.push(last);
    parts
}
