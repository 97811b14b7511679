//! Makes the reports that bring the record to the switch's tables.

use hopcheck_model::{Change, Hook, Match, Meta, Op, Origin, Seq, Tables, Unmodelled, limits};

use super::{Reporter, SeqTurn};
use crate::doubts::Doubt;
use crate::mirror::Reports;

/// A change that is too large for a line is sent in pieces of so many bytes.
const PIECE_BYTES: usize = 8 << 20;
/// A change with no more operations than this isn't weighed.
const FEW_OPS: usize = 100;
/// For a change of more routes, one rule covers all packets.
const MOST_RULES: usize = 1000;
const UNCHECKED_META: &str = r#"{"unchecked": "the agent didn't see every state of this switch"}"#;
const UNDATED_META: &str = r#"{"unchecked": "the agent didn't see just when this switch changed"}"#;
const NEVER_SEEN: &str = r#"{"agent": "a recorded change never showed up on the switch"}"#;
const NEVER_INSTALLED: &str =
    r#"{"agent": "a recorded change never showed up on the switch", "never_installed": true}"#;

#[derive(Clone, Copy, PartialEq)]
enum ReportKind {
    Write,
    /// It takes back a recorded change that never showed up. One that `is_sure` can't have come and gone unseen.
    Correction {
        is_sure: bool,
    },
    Resync,
    /// It begins or ends the doubts of a vague span.
    Undated,
}

impl Reporter {
    /// The rule stands for the whole time, so that no rewind judges others on tables that were gone.
    pub(super) fn send_gap(&mut self, since_us: i64) {
        self.send_doubts(
            since_us,
            [vec![Doubt::Unseen.begin()], vec![Doubt::Unseen.end()]],
            ReportKind::Write,
        );
    }

    /// Likewise, for just the packets that a change bears on.
    pub(super) fn send_undated(&mut self, since_us: i64, change: &[Op]) {
        self.send_doubts(since_us, doubts_for(change), ReportKind::Undated);
    }

    fn send_doubts(&mut self, since_us: i64, [begin, end]: [Vec<Op>; 2], kind: ReportKind) {
        let time_us = self.time_us.replace(since_us - 1);
        self.send(begin, kind);
        self.time_us = self.time_us.max(time_us);
        self.send(end, kind);
    }

    /// Sends all that is known of the router, in place of whatever the record has.
    pub(super) fn catch_up(&mut self) {
        self.behind_us = None;
        if let Some(since_us) = self.unseen_us.take() {
            self.send_gap(since_us);
        }
        // With no tables yet, a resync would take the recorded routes away.
        if !self.mirror.has_tables() {
            let is_away = Doubt::Zebra.is_in(self.mirror.router());
            let doubt = if is_away { Doubt::Zebra.begin() } else { Doubt::Zebra.end() };
            return self.send(vec![doubt], ReportKind::Write);
        }
        if self.under_way.is_empty() {
            self.seq = self.seq.max(self.given_up);
        }
        // `clear` leaves port states alone, so those that were recorded as down are set too.
        let up = self.ports.iter().filter(|port| !self.mirror.router().down.contains(*port));
        let mut ops = vec![Op::Clear];
        ops.extend(up.map(|port| Op::SetPort { port: port.clone(), up: true }));
        ops.extend(self.mirror.take_whole());
        ops.extend(self.ended_local.iter().map(|id| Op::DeleteLocal { id: id.clone() }));
        ops.push(self.claim.clone());
        self.send(ops, ReportKind::Resync);
        self.is_synced = true;
    }

    pub(super) fn send_reports(&mut self, reports: Reports) {
        let Reports { has_gap, ends_of_doubts, written, corrections } = reports;
        if let Some(time_us) = self.time_us.filter(|_| has_gap) {
            self.send_gap(time_us + 1);
        }
        for op in corrections.iter().filter(|it| !it.is_of_a_premise()) {
            tracing::error!(key = ?op.written(), "a recorded change never showed up on the switch");
        }
        let is_sure = ends_of_doubts.is_empty();
        if !is_sure {
            self.send(ends_of_doubts, ReportKind::Write);
        }
        written.into_iter().for_each(|ops| self.send(ops, ReportKind::Write));
        if !corrections.is_empty() {
            self.send(corrections, ReportKind::Correction { is_sure });
        }
        if !self.under_way.is_empty() {
            self.installed_with.insert(self.last_id, self.installed_on_router());
        }
    }

    /// The changes to confirm, since the router was seen to install them, once what came of that is recorded.
    pub fn poll_confirmations(&mut self) -> Vec<Seq> {
        let is_level = self.is_synced && self.under_way.is_empty();
        self.mirror.take_shown(if is_level { self.seq } else { self.installed })
    }

    /// Only their `seq`s change, since the cluster knows a refused report again by the rest.
    pub(super) fn send_again(&mut self) {
        self.turn = SeqTurn::Quiet;
        std::mem::take(&mut self.under_way).into_values().for_each(|it| self.enqueue(it));
    }

    /// The states between the pieces of a change never existed, so they lie under a rule.
    fn send(&mut self, mut ops: Vec<Op>, mut kind: ReportKind) {
        let bytes = |op: &Op| (self.weigh)(op) + 1;
        let fits = ops.len() <= FEW_OPS
            || ops.len() <= limits::OPS
                && ops.iter().map(bytes).sum::<usize>() <= limits::LINE_BYTES - PIECE_BYTES;
        if fits {
            return self.send_whole(ops, kind);
        }
        // These make the first piece a resync, and this agent's claim.
        let leads =
            |op: &mut Op| matches!(op, Op::Clear | Op::SetInterfaces(_)) || *op == self.claim;
        let first = ops.extract_if(.., leads).chain([Doubt::Pieces.begin()]).collect();
        let (mut pieces, mut room) = (vec![first], 0);
        for op in ops {
            let size = bytes(&op);
            if size > room {
                pieces.push(Vec::new());
                room = PIECE_BYTES;
            }
            room = room.saturating_sub(size);
            pieces.last_mut().expect("there is a first").push(op);
        }
        for piece in pieces.into_iter().chain([vec![Doubt::Pieces.end()]]) {
            self.send_whole(piece, std::mem::replace(&mut kind, ReportKind::Write));
        }
    }

    fn send_whole(&mut self, ops: Vec<Op>, kind: ReportKind) {
        let is_of =
            |doubt: Doubt| matches!(&ops[..], [op] if op.written() == doubt.end().written());
        let is_gap = is_of(Doubt::Unseen) || is_of(Doubt::Reading);
        let meta = match kind {
            _ if is_gap => Some(UNCHECKED_META),
            ReportKind::Undated => Some(UNDATED_META),
            ReportKind::Correction { is_sure: true } => Some(NEVER_INSTALLED),
            ReportKind::Correction { is_sure: false } => Some(NEVER_SEEN),
            _ => None,
        };
        let meta = meta.map(|it| Meta::parse(it).expect("it is JSON"));
        let is_sure = kind == ReportKind::Correction { is_sure: true };
        // A progress report has already covered the last time that was observed.
        self.time_us = self.time_us.map(|time_us| time_us + 1);
        // The change that takes a link's subnet away also ends its declaration.
        let ending = Tables { local: self.ending_local.clone(), ..Tables::default() };
        let links = [self.mirror.router(), &ending].map(|it| it.link_expectations(&ops));
        let span_us = self.time_us.zip(self.earliest_us).map_or(0, |(end, start)| end - start);
        self.enqueue(Change {
            span_us: span_us.try_into().unwrap_or(u32::MAX),
            resync: kind == ReportKind::Resync,
            meta,
            origin: if is_sure { Origin::Correction } else { Origin::Unstated },
            time_us: self.time_us,
            expect: [links.concat(), self.mirror.shuts.expectations(&ops)].concat(),
            ..Change::new(self.switch, Seq::default(), ops)
        });
    }

    /// Gives a report the next `seq`.
    fn enqueue(&mut self, change: Change) {
        self.last_id += 1;
        let (id, seq) = (self.last_id, self.last_sent().next());
        self.under_way.insert(id, Change { seq, ..change });
        self.unsent.push_back(id);
        if matches!(self.turn, SeqTurn::Quiet | SeqTurn::Read { .. }) {
            self.turn = SeqTurn::Alone { id, is_looked_up: false };
        }
    }
}

/// The rules to set at the start of a vague span, and their ends. They cover the states that its change leaves out.
fn doubts_for(change: &[Op]) -> [Vec<Op>; 2] {
    let of_route = |op: &Op| {
        let (vrf, dst) = op.route().filter(|_| change.len() <= MOST_RULES)?;
        Some((Match::route(vrf, dst), Some(Hook::Route { length: dst.length() })))
    };
    let packets: Option<Vec<_>> = change.iter().map(of_route).collect();
    let rule = |((matching, hook), number): (_, usize)| {
        let (id, why) = (format!("undated {number}"), "nobody saw just when this changed".into());
        let rule = Unmodelled { id: id.as_str().into(), matching, hook, why };
        (Op::SetUnmodelled(rule.into()), Op::DeleteUnmodelled { id: id.into() })
    };
    let packets = packets.unwrap_or_else(|| vec![(Match::ANY, None)]);
    let (begin, end) = packets.into_iter().zip(1..).map(rule).unzip();
    [begin, end]
}
