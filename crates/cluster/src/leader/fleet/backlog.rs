//! Deals out each shard's backlog: the steps that it owes, and that no replica has open.
//!
//! Replicas have parked them, or were built after them, so the leader keeps no list of its own. One replica
//! judges them all, in order, since that takes it a second copy of the tables which can't go back.

use std::collections::BTreeMap;

use hopcheck_model::Position;

use super::Fleet;
use super::cursor::Cursor;
use super::judges::{OVERDUE_US, Shown, extent};
use super::shard::Shard;
use crate::leader::{LinkId, Outbox};
use crate::message::{News, ToReplica};

const DEAL_US: u64 = 20_000;
/// While verdicts queue up for a gateway. One that never reads mustn't stop the backlog.
const SLOW_DEAL_US: u64 = 1_000_000;
/// So many are dealt at a time.
const MOST_DEALT: usize = 512;
/// How long to wait for a replica that needn't fetch tables, as while they come to follow a new leader.
const CHOICE_US: u64 = 300_000;

#[derive(Default)]
pub struct Backlog {
    /// Since when there has been one.
    since_us: Option<u64>,
    dealt_to: Option<LinkId>,
}

impl Fleet {
    pub(super) fn deal_backlogs(&mut self, outbox: &mut Outbox) {
        let period_us = if self.has_slow_gateway { SLOW_DEAL_US } else { DEAL_US };
        if self.now_us < self.dealt_us + period_us || !self.has_room_to_settle {
            return;
        }
        self.dealt_us = self.now_us;
        let up = self.links.iter().filter(|it| self.is_up(it.1));
        let mut burdens = BTreeMap::from_iter(up.map(|it| (*it.0, 0)));
        for link in self.shards.iter().filter_map(|it| it.backlog.dealt_to) {
            burdens.entry(link).and_modify(|it| *it += 1);
        }
        for shard in &mut self.shards {
            shard.deal(&mut burdens, &self.shown, self.now_us, outbox);
        }
    }
}

impl Shard {
    pub(super) fn has_backlog(&self) -> bool {
        self.backlog.since_us.is_some()
    }

    /// `burdens` has the verifiers that are up, with how many backlogs each has.
    fn deal(
        &mut self,
        burdens: &mut BTreeMap<LinkId, usize>,
        shown: &Shown,
        now_us: u64,
        outbox: &mut Outbox,
    ) {
        let up = Vec::from_iter(self.cursors().filter(|it| burdens.contains_key(&it.link)));
        let Some(mut due) = self.due(&up, now_us) else { return };
        let mut backlog = Backlog::default();
        if let Some(&first) = due.first() {
            let since_us = self.backlog.since_us.unwrap_or(now_us);
            let start = |it: &Cursor| it.replays_after.map_or(u64::MAX, |it| it.0.max(first.0 - 1));
            let last = up.iter().find(|it| Some(it.link) == self.backlog.dealt_to);
            let best = up.iter().min_by_key(|it| (start(it), burdens[&it.link]));
            let best = best.filter(|it| start(it) < first.0 || now_us >= since_us + CHOICE_US);
            let Some(chosen) = last.or(best) else {
                self.backlog.since_us = Some(since_us);
                return;
            };
            burdens.entry(chosen.link).and_modify(|it| *it += usize::from(last.is_none()));
            due.retain(|&it| it <= chosen.answered);
            backlog = Backlog { since_us: Some(since_us), dealt_to: Some(chosen.link) };
        }
        for cursor in self.replicas.iter_mut().filter_map(|it| it.cursor.as_mut()) {
            let link = cursor.link;
            let mut tell = |news| outbox.tell_replica(link, self.id, ToReplica::News(news));
            let own = if backlog.dealt_to == Some(link) { &due[..] } else { &[] };
            if cursor.dealt.as_ref().is_none_or(|it| !it.keys().eq(own)) {
                tell(News::Backlog(own.to_vec()));
                let last = cursor.dealt.take().unwrap_or_default();
                let heard = |it: &Position| (*it, last.get(it).copied().unwrap_or(0));
                cursor.dealt = Some(own.iter().map(heard).collect());
            }
            for (&position, heard) in cursor.dealt.iter_mut().flatten() {
                if let Some(found) = shown.get(position).filter(|it| extent(it) > *heard) {
                    *heard = extent(found);
                    tell(News::Shown(position, found.clone()));
                }
            }
        }
        self.backlog = backlog;
    }

    /// The first steps of the backlog. They end before any that a replica may yet park, and are `None` if that
    /// leaves none of a backlog that may not have ended.
    fn due(&self, up: &[&Cursor], now_us: u64) -> Option<Vec<Position>> {
        let reached = up.iter().map(|it| it.answered).max()?;
        let mut due = Vec::new();
        for position in self.answers.owed().take_while(|&it| it <= reached) {
            let open = || up.iter().filter_map(|it| it.open.get(&position));
            let is_to_come = |it: &&Cursor| it.answered < position && position <= it.judges_through;
            let may_be_parked = match open().find(|it| it.is_running) {
                Some(running) if now_us >= running.since_us + OVERDUE_US => continue,
                Some(_) => true,
                None => open().next().is_some() || up.iter().any(is_to_come),
            };
            if may_be_parked && due.is_empty() {
                let is_known = |it: &&Cursor| it.dealt.is_some();
                let is_next = |it: &&Cursor| it.dealt.iter().flatten().any(|it| *it.0 > position);
                return (up.iter().all(is_known) && !up.iter().any(is_next)).then_some(due);
            }
            if may_be_parked || due.len() == MOST_DEALT {
                break;
            }
            due.push(position);
        }
        Some(due)
    }
}
