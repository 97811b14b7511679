//! Reads a line, and says what the leader is to know of a bad one.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use hopcheck_api::Key;
use hopcheck_messages::{Fingerprint, Refused, RefusedReport, Ticket};
use hopcheck_model::json::{
    Refusal, parse_line_of_changes, refusal_anywhere, reporters_of, step_of,
};
use hopcheck_model::{Change, Edit, Name, Network, Seq, SwitchId, Verdict, VrfId, limits};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::{CallId, Core, Mode};

/// The leader keeps no more names that the network lacks.
const MOST_STRANGERS: usize = 1024;
/// A stream doesn't say where a step ends, and a part of one is a state that never stood.
const PART_OF_A_STEP: &str = "it has a `step`, so it can't be judged alone; send each step's lines \
    together with `atomic`, give the file's first line a `step` too, or import with --order";

/// Reads lines against one network, on any thread.
pub struct Parser {
    pub(super) network: Arc<Network>,
    /// The same with what edits have removed put back, once a line has needed it.
    past: OnceLock<Network>,
}

pub struct Parsed(Result<Change, Bad>);

struct Bad {
    refusal: Box<Refusal>,
    /// Whether some other network would take it.
    could_pass: bool,
    /// What can be read of it, if it is a report.
    report: Box<RefusedReport>,
    others: BTreeMap<Name, Option<Seq>>,
    by: Arc<Parser>,
}

impl Parser {
    pub(super) fn new(network: Arc<Network>) -> Self {
        Self { network, past: OnceLock::new() }
    }

    pub fn parse(self: &Arc<Self>, json: &[u8], needs_seq: bool) -> Parsed {
        Parsed(parse_line_of_changes(&self.network, json, needs_seq).or_else(|refusal| {
            let could_pass = refusal_anywhere(json, needs_seq).is_none();
            // It may be a copy of a change that was taken before an edit, which only the leader can tell.
            let past =
                could_pass.then(|| self.past.get_or_init(|| with_the_removed(&self.network)));
            let change = past.and_then(|past| parse_line_of_changes(past, json, needs_seq).ok());
            change.ok_or_else(|| {
                let others = self.other_reporters(json, &refusal);
                let has_bad_ops = refusal.error.field.starts_with("ops");
                let report =
                    if needs_seq { self.salvage(json, has_bad_ops) } else { Default::default() };
                let report = RefusedReport { seq: refusal.seq.or(report.seq), ..report }.into();
                Bad { refusal, could_pass, report, others, by: self.clone() }
            })
        }))
    }

    /// Reads each field of a bad line by itself.
    fn salvage(&self, json: &[u8], has_bad_ops: bool) -> RefusedReport {
        #[derive(Serialize, Deserialize)]
        struct Fields<'a> {
            #[serde(borrow)]
            switch: &'a RawValue,
            ops: Option<&'a RawValue>,
            #[serde(skip_serializing)]
            seq: Option<&'a RawValue>,
            #[serde(skip_serializing)]
            time_us: Option<&'a RawValue>,
            #[serde(skip_serializing)]
            resync: Option<&'a RawValue>,
        }
        let Ok(fields) = serde_json::from_slice::<Fields>(json) else {
            let is_resync = memchr::memmem::find(json, b"resync").is_some();
            let fingerprint = Fingerprint { is_resync, ..Fingerprint::default() };
            return RefusedReport { seq: None, fingerprint };
        };
        let resync = fields.resync.is_some_and(|it| it.get() != "false");
        let may_have_ops = !has_bad_ops && json.len() <= limits::LINE_BYTES;
        let bare = may_have_ops.then(|| serde_json::to_vec(&fields).ok());
        let change =
            bare.flatten().and_then(|it| parse_line_of_changes(&self.network, &it, false).ok());
        let fingerprint = match change {
            Some(change) => Fingerprint::of(&Change { resync, ..change }),
            None => Fingerprint { is_resync: resync, ..Fingerprint::default() },
        };
        let seq = fields.seq.and_then(whole_number).filter(|&it| it <= limits::COUNTER);
        let time_us = fields.time_us.and_then(whole_number).and_then(|it| it.try_into().ok());
        RefusedReport { seq: seq.map(Seq), fingerprint: Fingerprint { time_us, ..fingerprint } }
    }

    /// What a bad line may report beside what its refusal names.
    fn other_reporters(&self, json: &[u8], refusal: &Refusal) -> BTreeMap<Name, Option<Seq>> {
        let (mut others, mut strangers) = (reporters_of(json), 0);
        others.retain(|name, seq| {
            let is_known = self.network.past_switch_id(name).is_some();
            strangers += usize::from(!is_known);
            (refusal.switch.as_ref() != Some(name) || *seq > refusal.seq)
                && (is_known || strangers <= MOST_STRANGERS)
        });
        others
    }
}

impl Core {
    pub(super) fn refused(&self, ticket: Ticket, verdict: Box<Verdict>) -> Refused {
        let entry = self.entry(ticket);
        let settings = &self.calls[&entry.call].settings;
        let could_pass = match entry.line.parsed.as_deref() {
            Some(Parsed(Err(bad))) => bad.could_pass,
            // A caller who may not change the switch can't use up a key. Nor has it recorded any later
            // line of that switch, so a retry with more rights keeps them in order.
            _ => !settings.has_users_key() || self.reporter(entry.call, &verdict).is_some(),
        };
        let reports = match settings.mode {
            Mode::Record | Mode::RecordStep => self.reports_in(ticket, &verdict),
            _ => Vec::new(),
        };
        let own = || settings.sending_of(ticket, &entry.line);
        // A number apart, by which only its copies are known, and not the report once it is mended.
        let malformed = || Key::new(&format!("{} {:?}", own(), verdict.seq)).attempt();
        let sending = could_pass.then(own).or_else(|| (!reports.is_empty()).then(malformed));
        let attempt =
            (settings.mode == Mode::IfSafe).then(|| settings.attempt_of(ticket, &entry.line));
        Refused { ticket, reports, sending, attempt, verdict }
    }

    /// Those of the switches that its sender may speak for.
    fn reports_in(&self, ticket: Ticket, refusal: &Verdict) -> Vec<(Name, RefusedReport)> {
        let entry = self.entry(ticket);
        let (mut own, others) = match entry.line.parsed.as_deref() {
            Some(Parsed(Err(bad))) => ((*bad.report).clone(), Some(&bad.others)),
            _ if self.reporter(entry.call, refusal).is_none() => return Vec::new(),
            // It is sound, but excuses more than its credential may.
            _ => {
                let parser = self.network.as_ref().expect("a linked core has a network");
                (parser.salvage(&entry.line.json, false), None)
            }
        };
        let Fingerprint { time_us, is_resync, .. } = own.fingerprint;
        own.fingerprint.time_us = time_us.map(|it| shifted(it, entry.time_offset_us));
        let other = |(name, &seq): (&Name, _)| {
            let fingerprint = Fingerprint { is_resync, ..Fingerprint::default() };
            (name.clone(), RefusedReport { seq, fingerprint })
        };
        let own = refusal.switch.clone().map(|name| (name, own));
        let all = own.into_iter().chain(others.into_iter().flatten().map(other));
        let access = &self.calls[&entry.call].settings.caller.access;
        all.filter(|(name, _)| access.may_change(name)).collect()
    }

    /// The switch that a refused line is a report of, if its sender may speak for one.
    fn reporter(&self, id: CallId, refusal: &Verdict) -> Option<Name> {
        let access = &self.calls[&id].settings.caller.access;
        refusal.switch.clone().filter(|it| access.may_change(it))
    }

    /// Reads a line, and gives it its place in its switch's lane if it has none yet.
    pub(super) fn parse(&mut self, ticket: Ticket) -> Result<Change, Box<Verdict>> {
        let parser = self.network.as_ref().expect("a linked core has a network");
        let network = &parser.network;
        let entry = self.entries.get_mut(ticket).expect("an unsent line is open");
        let call = self.calls.get_mut(&entry.call).expect("an open line has its call");
        let holds = |Parsed(it): &Parsed| {
            it.as_ref().err().is_none_or(|bad| !bad.could_pass || Arc::ptr_eq(&bad.by, parser))
        };
        let Parsed(parsed) = (entry.line.parsed.take().map(|it| *it).filter(holds))
            .unwrap_or_else(|| parser.parse(&entry.line.json, call.settings.needs_seq()));
        let identity = match &parsed {
            Ok(change) => Some((change.switch, change.seq)),
            Err(Bad { refusal, .. }) => {
                refusal.switch.as_ref().and_then(|name| network.switch_id(name)).zip(refusal.seq)
            }
        };
        if entry.change.is_none() {
            entry.change = identity;
            match entry.lane_key() {
                Some((switch, seq)) => {
                    call.laneless.remove(&ticket);
                    call.lanes.entry(switch).or_default().join(seq, ticket);
                }
                None => _ = call.laneless.insert(ticket),
            }
        }
        // A bad line comes here again once the network is confirmed, and may be very long.
        let mut change = parsed.map_err(|bad| {
            let Refusal { switch, seq, error } = &*bad.refusal;
            let refusal = Verdict::refused(switch.clone(), *seq, error);
            entry.line.parsed = Some(Parsed(Err(bad)).into());
            refusal
        })?;
        let name = network.switch_name(change.switch);
        let is_dry = matches!(call.settings.mode, Mode::DryRun { .. });
        if !is_dry && let Err(reason) = call.settings.caller.may_record(name, &change) {
            return Err(Verdict::refused(Some(name.clone()), Some(change.seq), reason).into());
        }
        if !call.settings.mode.is_one_step() && step_of(&entry.line.json).is_some() {
            return Err(
                Verdict::refused(Some(name.clone()), Some(change.seq), PART_OF_A_STEP).into()
            );
        }
        if !call.settings.mode.takes_reports()
            && let Err(typo) = change.check_ranges()
        {
            return Err(Verdict::refused(Some(name.clone()), Some(change.seq), typo).into());
        }
        if change.time_us.is_some() && call.settings.mode == Mode::Record {
            let last = call.timed.entry(change.switch).or_default();
            *last = change.seq.max(*last);
        }
        let shift = |time_us| shifted(time_us, entry.time_offset_us);
        (change.time_us, change.at_us) = (change.time_us.map(shift), None);
        change.sender = call.settings.caller.name();
        change.will_confirm = call.settings.will_confirm;
        entry.meta.clone_from(&change.meta);
        Ok(change)
    }
}

fn shifted(time_us: i64, offset_us: i64) -> i64 {
    let limit = limits::COUNTER as i64;
    time_us.saturating_add(offset_us).clamp(-limit, limit)
}

/// Also one that is in quotes, or is written like `7.0`.
fn whole_number(value: &RawValue) -> Option<u64> {
    let text = value.get().trim_matches('"');
    text.strip_suffix(".0").unwrap_or(text).parse().ok()
}

fn with_the_removed(network: &Network) -> Network {
    let switches = (0..network.switch_slots() as u32).map(SwitchId).map(|id| {
        let name = network.switch_name(id).clone();
        Edit::AddSwitch { id, name, transit: false, u_turns: true }
    });
    let vrfs = (0..network.vrf_slots() as u32).map(|id| VrfId(id as _));
    let vrfs = vrfs.map(|id| Edit::AddVrf { id, name: network.vrf_name(id).clone() });
    let mut past = network.clone();
    // Those that are present can't be added.
    switches.chain(vrfs).for_each(|edit| _ = past.apply(&edit));
    past
}
