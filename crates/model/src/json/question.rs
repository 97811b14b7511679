//! Parses the parts of questions about a cut.

use super::edit::apply_edit_line;
use super::{Malformed, is_edit_line, parse_match};
use crate::{
    Change, Header, KeyRange, Masked, Name, Network, Prefix, Scope, Step, SwitchId, limits,
};

/// Parses a header, which is written like a `match` of single values. Only `dst` is needed.
pub fn parse_header(network: &Network, text: &[u8]) -> Result<Header, Malformed> {
    let matching = parse_match(network, text)?;
    matching.check_ranges()?;
    let address = |field, masked: Masked| {
        let is_one = masked == Prefix::host(masked.family, masked.bits).into();
        is_one.then_some(masked.bits).ok_or(Malformed::new(field, "is a range; give one address"))
    };
    let dst = matching.dst.ok_or(Malformed::new("dst", "is missing; give an address"))?;
    let vrf = matching.vrf.or(network.vrf_id("default"));
    let vrf = vrf.ok_or(Malformed::new("vrf", "is missing, and the network has no \"default\""))?;
    if matching.src.is_some_and(|src| src.family != dst.family) {
        return Err(Malformed::new("src", "is of another family than dst"));
    }
    let [proto, sport, dport, dscp] = matching.intervals().map(|interval| interval.first);
    Ok(Header {
        src: matching.src.map_or(Ok(0), |src| address("src", src))?,
        proto: proto as u8,
        sport,
        dport,
        dscp: dscp as u8,
        ..Header::to(vrf, dst.family, address("dst", dst)?)
    })
}

/// Looks up a switch, and a port of it that a packet can arrive on.
pub fn find_state(
    network: &Network,
    switch: &str,
    port: Option<Name>,
) -> Result<(SwitchId, Option<Name>), String> {
    let id = network.switch_id(switch).ok_or_else(|| format!("there is no switch {switch:?}"))?;
    match port {
        Some(port) if !network.switch(id).ports.contains_key(&port) => {
            Err(format!("{switch:?} has no edge port or link named {port:?}"))
        }
        port => Ok((id, port)),
    }
}

/// The keys of some prefixes, each in a VRF or, with an empty name, in all. None at all is everything.
/// Removed VRFs count, since their routes stay, and a diff may span the removal.
pub fn parse_scope<'a>(
    network: &Network,
    prefixes: impl IntoIterator<Item = (&'a str, &'a str)>,
) -> Result<Scope, String> {
    let mut ranges = Vec::new();
    for (vrf, text) in prefixes {
        let prefix: Prefix = text.parse().map_err(|error| format!("{text:?}: {error}"))?;
        if vrf.is_empty() {
            let vrfs = (0..network.vrf_slots() as u32).map(crate::VrfId);
            ranges.extend(vrfs.map(|vrf| KeyRange::of(vrf, prefix)));
        } else {
            let id = network.past_vrf_id(vrf).ok_or_else(|| format!("there is no VRF {vrf:?}"))?;
            ranges.push(KeyRange::of(id, prefix));
        }
        if ranges.len() > limits::ENTRIES {
            return Err(format!(
                "over {} prefixes are named, counting each VRF's",
                limits::ENTRIES
            ));
        }
    }
    Ok(if ranges.is_empty() { Scope::everything() } else { ranges.into_iter().collect() })
}

/// Reads numbered lines of edits and changes as one step. Also gives the network after it.
pub fn parse_step(
    network: &Network,
    lines: &[(u64, impl AsRef<[u8]>)],
    parse_change: impl Fn(&Network, &[u8]) -> Result<Change, Malformed>,
) -> Result<(Step, Network), String> {
    let (mut step, mut network) = (Step::default(), network.clone());
    for (number, line) in lines {
        let located = |error: Malformed| format!("line {number}: {error}");
        if is_edit_line(line.as_ref()) {
            let (mut own, _) = apply_edit_line(&mut network, line.as_ref()).map_err(located)?;
            step.edits.append(&mut own.edits);
            step.expect.append(&mut own.expect);
        } else {
            step.changes.push(parse_change(&network, line.as_ref()).map_err(located)?);
        }
    }
    Ok((step, network))
}
