//! Looks for another witness among a step's own routes, when the shards' retrials can't tell of one.
//!
//! No audit lists a prefix that is lost everywhere, so its alarm mustn't be left to audits.

use std::collections::BTreeSet;
use std::time::Duration;

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{
    End, Family, Header, Interval, KeyRange, Kind, Match, Op, Position, Prefix, Row, Step,
    SwitchId, Violation, VrfId, Waiver,
};
use serde::{Deserialize, Serialize};

use super::alarm::{Alarm, Phase};
use super::in_time;
use super::retrial::Kept;
use crate::cuts::{Cut, Cuts};
use crate::network_of;
use crate::probes::spread_over;
use crate::waivers::covers;

/// The tables are read for so many headers at once, times the network's switches.
const MOST_WORK: usize = 100_000;
/// It follows them from so many switches.
pub(super) const MOST_STARTS: usize = 8;
/// It reads so many rules, for where they divide those routes.
const MOST_READ: usize = 200_000;

/// How far the search has got since the alarm last stood.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Search {
    /// The routes are tried in order, each with a header for each of its parts.
    tried: Option<(Prefix, Header)>,
    has_met_a_waiver: bool,
    is_done: bool,
}

impl Alarm {
    pub(super) fn is_searching(&self) -> bool {
        self.phase == Phase::Unsettled
            && self.witness.kind == Kind::BlackHole
            && self.kept.is_some()
            && !self.is_guess
            && self.search.as_ref().is_none_or(|it| !it.is_done)
    }

    /// Tries the next routes that are left of its step and its sequel. One that the step cut off, and
    /// that still is, becomes its witness.
    pub(super) fn search_routes(
        &mut self,
        ledger: &Ledger,
        now: Position,
        waivers: &[Waiver],
        spent: &dyn Fn() -> Duration,
    ) -> Result<(), Error> {
        let kept = self.kept.clone().expect("only then it searches");
        let undos = [kept.undo(), self.sequel.as_ref().map(|it| it.undo()).unwrap_or_default()];
        let mut untried = self.untried_headers(ledger, &undos, now)?.into_iter();
        let most = MOST_WORK / network_of(ledger)?.switch_slots().clamp(400, MOST_WORK);
        let batches = std::iter::repeat_with(|| Vec::from_iter(untried.by_ref().take(most)));
        for next in in_time(batches, spent) {
            self.search.get_or_insert_default().is_done = next.len() < most;
            self.try_headers(ledger, (now, waivers), (&kept, &undos), &next)?;
            if !self.is_searching() {
                break;
            }
        }
        Ok(())
    }

    fn untried_headers(
        &self,
        ledger: &Ledger,
        undos: &[Step],
        now: Position,
    ) -> Result<BTreeSet<(Prefix, Header)>, Error> {
        let own = self.header().resolve(&*network_of(ledger)?);
        let written = matches_of(ledger, undos, now)?;
        let written = written.into_iter().filter_map(|it| {
            let own_address = own.map(|it| (it.vrf, Prefix::host(it.family, it.dst)));
            let (vrf, dst) = destination_of(&it).or(own_address)?;
            Some((it.vrf.unwrap_or(vrf), dst, it))
        });
        let written = Vec::from_iter(written);
        let starts =
            starts_of_parts(ledger, &written.iter().map(|it| (it.0, it.1)).collect(), now)?;
        let like = written.iter().flat_map(|&(vrf, dst, matching)| {
            let like = own.filter(|it| it.family == dst.family());
            let like = like.unwrap_or(Header::to(vrf, dst.family(), 0));
            let first = Header { vrf, dst: dst.bits(), ..like };
            BTreeSet::from([first, moved_into(&matching, first)])
                .into_iter()
                .map(move |it| (dst, it))
        });
        let all = like.flat_map(|(dst, first)| {
            let vrf = first.vrf;
            let own =
                starts.range((vrf, dst.family(), dst.bits())..=(vrf, dst.family(), dst.last()));
            let parts = own.map(move |it| Header { dst: it.2, ..first });
            spread_over(first, &dst.to_string()).chain(parts).map(move |header| (dst, header))
        });
        let tried = self.search.as_ref().and_then(|it| it.tried);
        Ok(all.filter(|&it| Some(it) > tried).collect())
    }

    fn try_headers(
        &mut self,
        ledger: &Ledger,
        (now, waivers): (Position, &[Waiver]),
        (kept, undos): (&Kept, &[Step; 2]),
        next: &[(Prefix, Header)],
    ) -> Result<(), Error> {
        let (network, mut search) = (network_of(ledger)?, self.search.take().unwrap_or_default());
        let own = self.header().resolve(&network);
        let is_dropped = self.is_dropped(ledger.oldest());
        let around = [self.before(), self.opened.position].into_iter().filter(|_| !is_dropped);
        let headers = next.iter().map(|it| it.1).collect();
        let undone = undos.iter().filter(|_| is_dropped);
        let cuts = Cuts::read(ledger, &around.chain([now]).collect(), headers, undone)?;
        let now = &cuts.at[&now];
        let stand_in = is_dropped.then(|| kept.around(now).1.after(&undos[1]));
        let before = stand_in.as_ref().unwrap_or_else(|| &cuts.at[&self.before()]);
        let after = if is_dropped { now } else { &cuts.at[&self.opened.position] };
        let changed = undos.iter().flat_map(|it| &it.changes).map(|it| it.switch);
        let starts = self.starts.iter().filter_map(|it| network.switch_id(it)).chain(changed);
        let starts = BTreeSet::from_iter(starts.take(MOST_STARTS));
        let cut_off = |cut: &Cut, header: &Header, start| {
            let all = cut.oracle.findings_from(header, &[start]).unwrap_or_default().into_iter();
            Vec::from_iter(all.filter(|it| it.row == Row::CutsOff).map(|it| it.kind))
        };
        let loss = Violation { finding: Some(Row::CutsOff), blame: None, ..self.witness.clone() };
        let kind = if is_dropped { Kind::BlackHole } else { self.first_kind() };
        for &(dst, header) in next {
            search.tried = Some((dst, header));
            let is_meant = covers(kept.expect.iter(), &loss, Some(header))
                || self.retired.iter().any(|it| it.matching.holds(&header));
            let is_its_doing = |&&start: &&SwitchId| {
                cut_off(now, &header, start).contains(&Kind::BlackHole)
                    && cut_off(after, &header, start).contains(&kind)
                    && before
                        .oracle
                        .ends_from(&header, &[start])
                        .iter()
                        .any(|it| it.1 == End::Delivered)
            };
            let mut starts = starts.iter().filter(|_| !is_meant);
            let Some(&start) = starts.find(is_its_doing) else { continue };
            let (named, addresses) = (header.named(&network), vec![dst.to_string()]);
            let witness = Violation { header: named, addresses, ..loss.clone() };
            let starts = vec![network.switch_name(start).clone()];
            if covers(waivers.iter().map(|it| &it.expect), &loss, Some(header)) {
                search.has_met_a_waiver = true;
            } else {
                (self.witness, self.starts) = (witness, starts);
                (self.phase, self.findings) = (Phase::Due, Vec::new());
                self.search = Some(Search { is_done: false, ..search });
                return Ok(());
            }
        }
        let is_waived = covers(waivers.iter().map(|it| &it.expect), &self.witness, own);
        if search.is_done && (search.has_met_a_waiver || is_waived && !self.findings.is_empty()) {
            self.findings.clear();
            self.excuse(waivers);
        } else {
            self.search = Some(search);
        }
        Ok(())
    }
}

fn match_of(op: &Op) -> Option<Match> {
    match op {
        Op::SetFilter(it) => Some(it.matching),
        _ => op.route().map(|(vrf, dst)| Match::route(vrf, dst)),
    }
}

/// `None` if it is for all destinations.
fn destination_of(matching: &Match) -> Option<(VrfId, Prefix)> {
    Some((matching.vrf.unwrap_or(VrfId(0)), matching.dst?.enclosing()))
}

/// The nearest header that the match holds, as far as that takes other fields than the destination.
fn moved_into(matching: &Match, header: Header) -> Header {
    let within = |range: Interval, value: u16| value.max(range.first).min(range.last);
    let src = matching.src.filter(|it| it.family == header.family);
    Header {
        src: src.map_or(header.src, |it| header.src & !it.mask | it.bits),
        proto: within(matching.proto, header.proto.into()) as u8,
        sport: within(matching.sport, header.sport),
        dport: within(matching.dport, header.dport),
        dscp: within(matching.dscp, header.dscp.into()) as u8,
        ..header
    }
}

/// Those of the rules that the steps would put back, and of the filters that they would replace.
fn matches_of(ledger: &Ledger, undos: &[Step], now: Position) -> Result<BTreeSet<Match>, Error> {
    let ops = || undos.iter().flat_map(Step::ops);
    let mut all = BTreeSet::from_iter(ops().filter_map(|it| match_of(it.1)));
    let filters = ops().filter(|it| matches!(it.1, Op::SetFilter(_) | Op::DeleteFilter { .. }));
    let filters = foldhash::HashSet::from_iter(filters.map(|it| (it.0, it.1.written())));
    if !filters.is_empty() {
        let any = KeyRange::of(VrfId(0), Prefix::host(Family::V4, 0));
        for rules in ledger.tables(&[any].into_iter().collect(), now)? {
            rules?.for_each(|switch, op| {
                all.extend(match_of(op).filter(|_| filters.contains(&(switch, op.written()))));
            });
        }
    }
    Ok(all)
}

/// The addresses in and around these routes at which any switch's rule begins, or has just ended.
fn starts_of_parts(
    ledger: &Ledger,
    routes: &BTreeSet<(VrfId, Prefix)>,
    now: Position,
) -> Result<BTreeSet<(VrfId, Family, u128)>, Error> {
    let scope = routes.iter().map(|&(vrf, dst)| KeyRange::of(vrf, dst)).collect();
    let (mut starts, mut read) = (BTreeSet::new(), 0);
    for rules in ledger.tables(&scope, now)? {
        let rules = rules?;
        read += rules.len();
        rules.for_each(|_, op| {
            let Some((vrf, dst)) = match_of(op).as_ref().and_then(destination_of) else { return };
            let ends = [Some(dst.bits()), dst.last().checked_add(1)].into_iter().flatten();
            starts.extend(ends.map(|it| (vrf, dst.family(), it)));
        });
        if read > MOST_READ {
            break;
        }
    }
    Ok(starts)
}
