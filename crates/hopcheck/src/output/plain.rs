//! Verdicts and witnesses in words: what breaks, for which addresses, from where, and by which path.

use hopcheck_model::{End, Fault, Hop, Kind, NamedHeader, Notice, Outcome, Path};
use hopcheck_model::{Row, Verdict, Violation};
use hopcheck_order::{Trust, TrustedSwitch};
use std::fmt::{self, Display, Formatter, Write};
use std::time::{Duration, UNIX_EPOCH};

const ADDRESSES_SHOWN: usize = 8;

/// Displays a report for people, with no line break at its end.
pub struct Plain<'a, T>(pub &'a T);

/// Displays users' text with control characters spelled out, so it can't steer a terminal.
/// So are the two others that XML forbids.
pub struct Escaped<T>(pub T);

impl<T: AsRef<str>> Display for Escaped<T> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.0.as_ref().chars().try_for_each(|c| {
            match c.is_control() || matches!(c, '\u{fffe}' | '\u{ffff}') {
                true => c.escape_default().fmt(f),
                false => f.write_char(c),
            }
        })
    }
}

impl Display for Plain<'_, Verdict> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let verdict = self.0;
        f.write_str(match verdict.result {
            Outcome::Safe => "safe    ",
            Outcome::Unsafe => "UNSAFE  ",
            Outcome::Unknown => "unknown ",
            Outcome::Refused => "REFUSED ",
        })?;
        match &verdict.switch {
            Some(switch) => write!(f, "{}", Escaped(switch))?,
            None if verdict.result == Outcome::Refused => f.write_str("a line")?,
            None => f.write_str("the network")?,
        }
        verdict.seq.map_or(Ok(()), |seq| write!(f, " #{seq}"))?;
        verdict.position.map_or(Ok(()), |position| write!(f, " at position {position}"))?;
        let notes = [
            (verdict.settles, "settled late"),
            (verdict.expected, "as expected"),
            (verdict.recorded == Some(false), "not recorded"),
            (verdict.undone, "but UNDONE since"),
            (verdict.unchecked, "reported too late to judge the past again"),
        ];
        notes.iter().filter(|(holds, _)| *holds).try_for_each(|(_, note)| write!(f, ", {note}"))?;
        for text in verdict.reason.iter().chain(&verdict.detail) {
            write!(f, ": {}", Escaped(text))?;
        }
        verdict.meta.as_ref().map_or(Ok(()), |meta| write!(f, "  {}", Escaped(meta.json())))?;
        verdict.violations.iter().try_for_each(|witness| write!(f, "\n  {}", Plain(witness)))?;
        verdict
            .suspected
            .iter()
            .try_for_each(|witness| write!(f, "\n  suspected {}", Plain(witness)))
    }
}

impl Display for Plain<'_, Notice> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Notice { switch, seq, position, violations, withdrawn, .. } = self.0;
        let change = match self.0.edit {
            Some(edit) => format!("the edit at position {edit}"),
            None => format!("{} #{seq}", Escaped(switch)),
        };
        let kinds = withdrawn.iter().map(Kind::to_string).collect::<Vec<_>>().join(" or ");
        match self.0 {
            Notice { restored: Some(restored), .. } => {
                write!(
                    f,
                    "RESTORE the log was replaced, and is the same only through position {position}"
                )?;
                let mut void = restored.void_through.iter();
                void.try_for_each(|last| {
                    write!(f, ": verdicts {} to {last} are void", position.next())
                })
            }
            Notice { expired: true, .. } => {
                write!(f, "expired {change}: no proof either way of the suspected {kinds}")
            }
            Notice { unchecked: true, others, .. } => {
                let others =
                    if *others > 0 { format!(" and {others} more") } else { String::new() };
                write!(
                    f,
                    "unsure  {change}{others}: the past couldn't be judged in full, and may hide a fault"
                )
            }
            Notice { late: false, .. } => write!(f, "cleared {change} caused no {kinds} after all"),
            Notice { audit: true, .. } => {
                write!(f, "LATE    {change} touches a fault, and its past couldn't be judged")
            }
            Notice { expected: true, .. } => write!(f, "late    {change} was unsafe, as expected"),
            _ => write!(f, "LATE    {change} was unsafe, found at position {position}"),
        }?;
        if self.0.unsure_cycle {
            f.write_str("; the loop's cycle kept changing, and may never have been this one")?;
        }
        violations.iter().try_for_each(|witness| write!(f, "\n  {}", Plain(witness)))
    }
}

impl Display for Plain<'_, TrustedSwitch> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let TrustedSwitch { switch, trust: trust @ Trust { since_us, until_us, .. } } = self.0;
        let time = |us| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_micros(us));
        match *until_us {
            Some(us) => write!(f, "{} is vouched for until {}", Escaped(switch), time(us)),
            None => write!(f, "{} was retired at {}", Escaped(switch), time(*since_us)),
        }?;
        write_grounds(f, trust)
    }
}

/// An administrator's word that a switch needs no agent.
pub struct Agentless<'a>(pub &'a TrustedSwitch);

impl Display for Agentless<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{} is said to need no agent", Escaped(&self.0.switch))?;
        write_grounds(f, &self.0.trust)
    }
}

fn write_grounds(f: &mut Formatter<'_>, Trust { reason, by, .. }: &Trust) -> fmt::Result {
    by.iter().try_for_each(|by| write!(f, " by {}", Escaped(by)))?;
    write!(f, ": {}", Escaped(reason))
}

impl Display for Plain<'_, Fault> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "FAULT   {}\n  {}", Escaped(&self.0.cause), Plain(&self.0.witness))
    }
}

impl Display for Plain<'_, Violation> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let witness = self.0;
        match witness.kind {
            Kind::Loop => f.write_str("loop")?,
            Kind::BlackHole => f.write_str("black hole")?,
            Kind::Inconsistent => f.write_str("inconsistent handling")?,
            Kind::Intent => {
                write!(f, "broken intent {}", Escaped(witness.intent.as_deref().unwrap_or("")))?
            }
        }
        if let Some(first) = witness.hops().next() {
            write!(f, " for traffic from {}", Escaped(&first.switch))?;
            first.arrival.as_ref().map_or(Ok(()), |port| write!(f, " port {}", Escaped(port)))?;
        }
        if witness.finding == Some(Row::CutsOff) {
            f.write_str(", which is cut off")?;
        }
        if !witness.addresses.is_empty() {
            let shown = &witness.addresses[..witness.addresses.len().min(ADDRESSES_SHOWN)];
            write!(f, "\n    to:      {}", Escaped(shown.join(", ")))?;
            match witness.addresses.len() - shown.len() {
                0 => {}
                more => write!(f, " and {more} more")?,
            }
        }
        write!(f, "\n    example: {}", Plain(&witness.header))?;
        witness.blame.as_ref().map_or(Ok(()), |it| write!(f, "\n    blame:   {}", Escaped(it)))?;
        witness.paths.iter().try_for_each(|path| write!(f, "\n    {}", Plain(path)))
    }
}

impl Display for Plain<'_, NamedHeader> {
    /// Leaves out the fields that are zero.
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let NamedHeader { vrf, dst, src, proto, sport, dport, dscp } = self.0;
        write!(f, "vrf {} dst {dst}", Escaped(vrf))?;
        if !src.is_unspecified() {
            write!(f, " src {src}")?;
        }
        [("proto", (*proto).into()), ("sport", *sport), ("dport", *dport), ("dscp", (*dscp).into())]
            .iter()
            .filter(|(_, value)| *value != 0)
            .try_for_each(|(name, value)| write!(f, " {name} {value}"))
    }
}

impl Display for Plain<'_, Path> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(match self.0.end {
            End::Loop => "a path that loops:",
            End::Delivered => "a path that is delivered:",
            End::Denied => "a path that is denied:",
            End::NoRoute => "a path that is lost for want of a route:",
            End::Discard => "a path that is lost to a null route:",
            End::NoLivePort => "a path that is lost for want of a live port:",
            End::UnlinkedPort => "a path that is lost on a port that leads nowhere:",
        })?;
        let rows: Vec<[String; 3]> = self.0.hops.iter().map(columns).collect();
        let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
        let (switch_width, ports_width) = (width(0).unwrap_or(0), width(1).unwrap_or(0));
        let mut stack: &[NamedHeader] = &[];
        for (index, [switch, ports, rule]) in rows.iter().enumerate() {
            let now = &self.0.hops[index].headers[..];
            if std::mem::replace(&mut stack, now) != now {
                let headers: Vec<String> = now.iter().map(|it| Plain(it).to_string()).collect();
                match now {
                    [] => f.write_str("\n        now as it started")?,
                    _ => write!(f, "\n        now {}", headers.join(", around "))?,
                }
            }
            let again = self.0.end == End::Loop && index + 1 == rows.len();
            let rule = if again { "(has been here before)" } else { rule };
            let line = format!("{switch:switch_width$}  {ports:ports_width$}  {rule}");
            write!(f, "\n      {}", line.trim_end())?;
        }
        Ok(())
    }
}

fn columns(hop: &Hop) -> [String; 3] {
    let ports = [("in", &hop.arrival), ("out", &hop.out)];
    let ports: Vec<String> = ports
        .iter()
        .filter_map(|(way, port)| Some(format!("{way} {}", Escaped(port.as_ref()?))))
        .collect();
    let rule = Escaped(hop.rule.as_deref().unwrap_or_default());
    [format!("{} #{}", Escaped(&hop.switch), hop.seq), ports.join(", "), rule.to_string()]
}

/// Follows the webhook's name.
impl Display for Plain<'_, hopcheck_cluster::message::WebhookStatus> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hopcheck_cluster::message::WebhookStatus {
            failure,
            failing_s,
            unsent,
            former,
            unproved,
        } = self.0;
        if *former {
            f.write_str("(a former one) ")?;
        }
        write!(f, "has {unsent} alerts waiting")?;
        if *unproved && !*former && failure.is_none() {
            f.write_str(
                ", and is unproved: it has taken no post yet; try `hopcheck alerts --test`",
            )?;
        }
        let mut failure = failure.iter().map(Escaped);
        failure.try_for_each(|why| write!(f, ", and has failed for {failing_s} s: {why}"))
    }
}
