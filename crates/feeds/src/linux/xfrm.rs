//! IPsec policies, from `ip xfrm policy` and `ip xfrm policy getdefault`.
//!
//! A policy has no route or device of its own. The kernel asks for one after the route lookup: `fwd`
//! for whether a packet may pass, and `out` for whether it must be encrypted. Which tunnels are up is
//! not read, so such packets are denied, as with no tunnel, and in doubt.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use hopcheck_model::{Action, Family, Match, Name, Prefix};
use serde_json::Value;

use super::nft::{CT_STATUS, DNAT, MARK, SNAT, discovery_headers, marking_discovery};
use crate::device::{Device, Interface, InterfaceKind, RouteTarget};
use crate::policy::ranges::{Number, masked_number, protocol};
use crate::policy::{self, Case, ChainRule, Condition, Hooks, OWN, RuleStep, Test, both};

#[derive(Default)]
pub struct Policies(Vec<XfrmPolicy>);

#[derive(Clone, Default)]
struct XfrmPolicy {
    /// Its first line.
    selector: String,
    direction: String,
    /// The lowest acts.
    priority: i64,
    cases: Vec<Case>,
    blocks: bool,
    templates: usize,
    /// Those of its templates that let clear text pass.
    optional: usize,
    /// Those of [`DISCOVERY`] that its type or code of ICMP rules out.
    misses: Vec<u8>,
}

/// The types of ICMPv6 that ask for a neighbour, and that answer.
const DISCOVERY: [u8; 2] = [135, 136];

impl Policies {
    /// `shows_masks` if a port that has one is written as `PORT/MASK`, which `ip` doesn't do.
    pub fn read(&mut self, text: &str, shows_masks: bool) -> anyhow::Result<()> {
        let mut entries: Vec<Vec<&str>> = Vec::new();
        for line in text.lines().filter(|it| !it.trim().is_empty()) {
            match (Vec::from_iter(line.split_whitespace()).as_slice(), entries.last_mut()) {
                (["Default", "policies:"] | ["in:" | "fwd:" | "out:", "accept"], _) => {}
                (&[direction @ ("in:" | "fwd:" | "out:"), "block"], _) => self.0.push(XfrmPolicy {
                    selector: "default".into(),
                    direction: direction.trim_end_matches(':').into(),
                    priority: i64::MAX,
                    cases: vec![Case::default()],
                    blocks: true,
                    ..XfrmPolicy::default()
                }),
                (["src", ..], _) => entries.push(vec![line]),
                (_, Some(lines)) => lines.push(line),
                _ => bail!("it is not `ip xfrm policy`, which begins with `src`"),
            }
        }
        for lines in entries {
            let policy = XfrmPolicy::read(&lines, shows_masks);
            self.0.extend(policy.with_context(|| format!("the policy {:?}", lines[0].trim()))?);
        }
        Ok(())
    }

    /// Call it once the device has its routes and its other rules.
    pub fn add_to(&self, device: &mut Device) {
        if self.0.is_empty() {
            return;
        }
        let exempt = &Family::ALL.map(|it| maybe_exempt(device, it)).concat();
        let nat =
            |bit, is_set| Case::from(Test::equals(CT_STATUS, bit, if is_set { bit } else { 0 }));
        // An incoming packet is matched as it was before NAT.
        let incoming = |direction| {
            [
                self.rule(direction, exempt, vec![nat(DNAT, false)], |it| it),
                self.rule(direction, exempt, vec![nat(DNAT, true)], |mut it| {
                    let matching = &mut it.condition.matching;
                    let any = matching.dst.map(|it| Prefix::all(it.family).into());
                    (matching.dst, matching.dport) = (any, Match::ANY.dport);
                    doubted(it, "it may select the destination that NAT has replaced")
                }),
            ]
        };
        let own = device.routes.iter().filter(|it| it.target == RouteTarget::Deliver);
        let own = Vec::from_iter(own.map(|it| doubted(it.dst.into(), "a socket may have its own")));
        let taken = ChainRule {
            id: "".into(),
            cases: own,
            steps: vec![RuleStep::Block(incoming("in").into())],
        };
        let passing = incoming("fwd");
        let forwarded = self.rule("out", exempt, vec![Case::default()], |it| it);
        let sent = self.rule("out", exempt, vec![Case::arriving([OWN])], |it| it);
        let translated = self.rule("out", exempt, vec![nat(SNAT, true)], |it| {
            doubted(it, "it may select the source that NAT has written")
        });
        let orders = &mut Arc::make_mut(&mut device.policy).orders;
        orders.extend(orders.is_empty().then(Hooks::default));
        for hooks in orders {
            hooks.arriving.push(taken.clone());
            hooks.forwarding.splice(0..0, passing.iter().chain([&forwarded]).cloned());
            hooks.leaving.insert(0, sent.clone());
            hooks.leaving.push(translated.clone());
        }
    }

    /// IPv6's neighbour discovery meets the policies like any packet that the router takes or sends.
    /// `objects` are the firewall's.
    pub fn doubt_discovery(&self, device: &mut Device, objects: &[Value]) -> anyhow::Result<()> {
        let ports = device.ports().filter(|(_, it)| it.kind == InterfaceKind::Port && !it.is_down);
        let reads_marks = self.0.iter().flat_map(|it| &it.cases).any(|it| !it.tests.is_empty());
        let marking = reads_marks.then(|| marking_discovery(device, objects)).transpose()?;
        let stops = |name, port: &Interface, policy: &XfrmPolicy| {
            let is_unmarked = marking.as_ref().is_none_or(|it| !it.contains::<Name>(name));
            let is_passed = |it: &XfrmPolicy| {
                (&it.direction, it.blocks, it.templates) == (&policy.direction, false, 0)
                    && it.priority < policy.priority
            };
            let mut messages = DISCOVERY.into_iter().flat_map(|kind| {
                let all = discovery_headers(port, policy.direction == "in", kind == DISCOVERY[0]);
                all.into_iter().map(move |it| (Condition::from(it), kind))
            });
            messages.any(|(header, kind)| {
                let takes_unmarked =
                    |it: &Case| it.tests.iter().all(|it| it.passes(0, 0) == Some(true));
                let may_fit = |it: &Case| {
                    it.condition.overlaps(&header) && (!is_unmarked || takes_unmarked(it))
                };
                let fits = |it: &Case| {
                    it.condition.covers(&header)
                        && (it.tests.is_empty() || is_unmarked && takes_unmarked(it))
                };
                let meets =
                    |it: &XfrmPolicy| !it.misses.contains(&kind) && it.cases.iter().any(may_fit);
                let exempts =
                    |it: &XfrmPolicy| !it.misses.contains(&kind) && it.cases.iter().any(fits);
                meets(policy) && !self.0.iter().any(|it| is_passed(it) && exempts(it))
            })
        };
        let acting = self.0.iter().filter(|it| it.direction != "fwd");
        let acting = Vec::from_iter(acting.filter(|it| it.blocks || it.templates > it.optional));
        let stopped = ports.filter(|&(name, port)| acting.iter().any(|it| stops(name, port, it)));
        for port in Vec::from_iter(stopped.map(|it| it.0.clone())) {
            let why = "an IPsec policy may drop it, and then no packet crosses the port";
            device.doubt_neighbours(
                &port,
                Family::V6,
                &format!("neighbour discovery on {port}"),
                why,
            );
        }
        Ok(())
    }

    /// The lookup of some packets' policy, with each selector as `adapt` makes it.
    fn rule(
        &self,
        direction: &str,
        exempt: &[Case],
        cases: Vec<Case>,
        adapt: impl Fn(Case) -> Case,
    ) -> ChainRule {
        let rule = |policy: &XfrmPolicy| {
            let id = format!("xfrm {direction} {}", policy.selector).into();
            let cases = policy.cases.iter().cloned().map(&adapt).collect();
            (-policy.priority, ChainRule { steps: policy.steps(&id), id, cases })
        };
        let own = self.0.iter().filter(|it| it.direction == direction);
        let mut rules = policy::by_priority(own.map(rule).collect());
        let skipping = rules.iter().flat_map(|it| both(exempt, &it.cases)).collect();
        rules.insert(
            0,
            ChainRule { id: "xfrm".into(), cases: skipping, steps: vec![RuleStep::Accept] },
        );
        let steps = vec![RuleStep::Stage(rules)];
        ChainRule { id: "".into(), cases, steps }
    }
}

/// Which of a packet's two ports must have `disable_policy` or `disable_xfrm` differs among kernels.
fn maybe_exempt(device: &Device, family: Family) -> Vec<Case> {
    let ports = device.ports().filter(|it| it.1.may_skip_ipsec.contains(&family));
    let ports = Vec::from_iter(ports.map(|it| it.0.clone()));
    let why = doubted(family.into(), "a port has `disable_policy` or `disable_xfrm`");
    both(&[why], &[Case::arriving(ports.clone()), Case::leaving(ports)])
}

fn doubted(case: Case, why: &str) -> Case {
    Case { doubt: case.doubt.clone().or(Some(why.into())), ..case }
}

impl XfrmPolicy {
    /// `None` for one that is a socket's or an xfrm device's, since no other packet meets it.
    fn read(lines: &[&str], shows_masks: bool) -> anyhow::Result<Option<XfrmPolicy>> {
        let selector = Vec::from_iter(lines[0].split_whitespace());
        let misses = |&kind: &u8| {
            selector.chunks(2).any(|pair| match *pair {
                ["type", number] => number.parse().is_ok_and(|it: u8| it != kind),
                ["code", number] => number.parse().is_ok_and(|it: u8| it != 0),
                _ => false,
            })
        };
        let mut policy = XfrmPolicy {
            selector: selector.join(" "),
            cases: selected(&selector, shows_masks)?,
            misses: DISCOVERY.into_iter().filter(misses).collect(),
            ..XfrmPolicy::default()
        };
        for line in &lines[1..] {
            let words = Vec::from_iter(line.split_whitespace());
            let after = |name| words.windows(2).find(|it| it[0] == name).map(|it| it[1]);
            match words[..] {
                ["socket", ..] | ["dir", "3" | "4", ..] => return Ok(None),
                ["if_id", id] if masked_number(id).is_some_and(|it| it.0 != 0) => return Ok(None),
                ["dir", direction @ ("in" | "fwd" | "out"), ..] => {
                    policy.direction = direction.into();
                    policy.blocks = after("action") == Some("block");
                    let priority = after("priority").and_then(|it| it.parse::<u32>().ok());
                    policy.priority = priority.context("it has no priority")?.into();
                    if after("ptype") == Some("sub") {
                        // These come first, and the main one then acts too.
                        policy.priority -= 1 << 32;
                        policy.narrow(Case::maybe("it is a sub-policy"));
                    }
                }
                ["mark", mark, ..] => {
                    let (value, mask) = masked_number(mark).context("its mark is no number")?;
                    policy.narrow(Test::equals(MARK, mask, value).into());
                }
                ["tmpl", ..] => policy.templates += 1,
                ["level", "use", ..] => policy.optional += 1,
                ["security", "context", ..] | ["crypto", "offload", ..] => {
                    policy.narrow(Case::maybe(format!("it has a {} {}", words[0], words[1])))
                }
                _ => {}
            }
        }
        ensure!(!policy.direction.is_empty(), "it has no `dir`, so it is cut short");
        Ok(Some(policy))
    }

    fn narrow(&mut self, case: Case) {
        self.cases = both(&self.cases, &[case]);
    }

    fn steps(&self, id: &Name) -> Vec<RuleStep> {
        let deny = RuleStep::End(Action::Deny);
        let doubt = match self.direction.as_str() {
            _ if self.blocks => return vec![deny],
            "out" if self.templates > 0 => {
                ChainRule::always(id.clone(), [RuleStep::unmodelled("it sends packets by IPsec")])
            }
            _ if self.templates > self.optional => {
                let why = "it takes only packets that came by IPsec";
                ChainRule::new(id.clone(), Case::maybe(why), [RuleStep::Accept])
            }
            _ => return vec![RuleStep::Accept],
        };
        vec![RuleStep::Block(vec![doubt]), deny]
    }
}

/// A range of ports is its first, with a mask that leaves out some of that one's trailing zeros.
fn ports(field: Number, text: &str, shows_masks: bool) -> Option<Vec<Case>> {
    let mut cases = field.equal_to(text)?;
    if let Some(first) = text.parse::<u16>().ok().filter(|it| !shows_masks && it % 2 == 0) {
        let last = first | ((1 << first.trailing_zeros().min(15)) - 1);
        let others = field.cases(u128::MAX, &[((first + 1).into(), last.into())]);
        let why = "its port may begin a range, since `ip` shows no mask; write `PORT/65535` if it doesn't";
        cases.extend(others.into_iter().map(|it| doubted(it, why)));
    }
    Some(cases)
}

fn selected(words: &[&str], shows_masks: bool) -> anyhow::Result<Vec<Case>> {
    let mut cases = vec![Case::default()];
    for pair in words.chunks(2) {
        let prefix = || pair.get(1)?.parse::<Prefix>().ok();
        let own = match *pair {
            ["dst", _] => prefix().map(|it| vec![it.into()]),
            ["src", _] => {
                prefix().map(|it| vec![Match { src: Some(it.into()), ..Match::ANY }.into()])
            }
            ["uid", _] => continue,
            ["proto", name] => protocol(name).map(|it| vec![Case::protocol(it as u16)]),
            ["sport", port] => ports(Number::Sport, port, shows_masks),
            ["dport", port] => ports(Number::Dport, port, shows_masks),
            _ => None,
        };
        ensure!(own.is_some() || !matches!(pair[0], "src" | "dst"), "its {} is no prefix", pair[0]);
        let own = own.unwrap_or_else(|| vec![Case::maybe(format!("it selects by {}", pair[0]))]);
        cases = both(&cases, &own);
    }
    Ok(cases)
}
