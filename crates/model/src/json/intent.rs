//! Parses an intents file.

use super::field::{Field, Object, Text, WithRemoved, each, forbid, parse_line};
use super::list::List;
use super::matching::{RawMatch, match_field};
use super::{FileError, Json, Malformed, place};
use crate::input::Input;
use crate::{Intent, Match, Must, Network, Place, Switch, limits};
use serde::Deserialize;

/// Reads a whole file, which is malformed if any line is, or if an id is repeated.
pub fn read_intents(network: &Network, input: Input) -> Result<Vec<Intent>, FileError> {
    let file = input.name().to_owned();
    let mut first_lines = foldhash::HashMap::default();
    let (mut intents, mut bytes, mut exceptions) = (Vec::new(), 0, 0);
    for line in input {
        let line = line?;
        let malformed = |error| FileError::Malformed { place: place(&file, line.number), error };
        let intent = parse_intent(network, &line.bytes).map_err(malformed)?;
        (bytes, exceptions) = (bytes + line.bytes.len(), exceptions + intent.except.len());
        if bytes > limits::INTENTS_BYTES || exceptions > limits::ENTRIES {
            let (mib, most) = (limits::INTENTS_BYTES >> 20, limits::ENTRIES);
            let problem = format!(
                "the intents may have {mib} MiB, and {most} exceptions in all; declare fewer"
            );
            return Err(malformed(Malformed::new("", problem)));
        }
        if let Some(first) = first_lines.insert(intent.id.clone(), line.number) {
            let problem = format!("{:?} is also on line {first}; give each its own id", intent.id);
            return Err(malformed(Malformed::new("id", problem)));
        }
        intents.push(intent);
    }
    Ok(intents)
}

type RawPlaces<'a> = List<Object<RawPlace<'a>>, { limits::ENTRIES }>;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct RawIntent<'a> {
    id: Field<Text<'a>>,
    must: Field<Text<'a>>,
    from: Field<RawPlaces<'a>>,
    #[serde(rename = "match")]
    matching: Field<Object<RawMatch<'a>>>,
    except: List<Object<RawMatch<'a>>, { limits::MATCHES }>,
    to: Field<RawPlaces<'a>>,
    via: Field<RawPlaces<'a>>,
    ports: Field<u32>,
    may_be_empty: bool,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct RawPlace<'a> {
    switch: Field<Text<'a>>,
    port: Field<Text<'a>>,
}

/// What a list of places picks.
#[derive(Clone, Copy, PartialEq)]
enum Picks {
    Entries,
    Deliveries,
    Switches,
}

pub fn parse_intent(network: &Network, line: &[u8]) -> Result<Intent, Malformed> {
    parse(network, line, true)
}

/// For an intent that a cluster holds, whose places an edit may have emptied.
pub fn parse_held_intent(network: &Network, line: &[u8]) -> Result<Intent, Malformed> {
    parse(network, line, false)
}

/// A line of an intents file for an intent that a cluster holds.
pub fn held_intent_line(network: &Network, intent: &Intent) -> String {
    let line = Json(network, intent).to_string();
    match line.strip_suffix('}').filter(|_| parse_intent(network, line.as_bytes()).is_err()) {
        Some(open) => format!(r#"{open},"may_be_empty":true}}"#),
        None => line,
    }
}

fn parse(network: &Network, line: &[u8], must_match: bool) -> Result<Intent, Malformed> {
    let mut raw: RawIntent = parse_line(line)?;
    let (is_new, must_match) = (must_match, must_match && !raw.may_be_empty);
    let places = |field, raw, picks| places(field, raw, picks, must_match.then_some(network));
    let id = raw.id.require("id", "\"a-name\"")?.name("id")?;
    if is_new && id.starts_with(Intent::BUILT_IN) {
        let problem = format!(
            "begins with {:?}, as only built-in intents may; choose another",
            Intent::BUILT_IN
        );
        return Err(Malformed::new("id", problem));
    }
    let word = raw.must.require("must", "\"reach\"")?;
    let must = word.word("must")?;
    let (mut via, mut ports, mut from_picks) = (Vec::new(), 0, Picks::Entries);
    match must {
        Must::Pass | Must::Avoid => {
            let raw = raw.via.require("via", "[{\"switch\": \"firewall*\"}]")?;
            via = places("via", raw, Picks::Switches)?;
        }
        Must::Spread | Must::Uplinks => {
            (ports, from_picks) = (raw.ports.require("ports", "2")?, Picks::Switches);
            let least = if must == Must::Uplinks { 2 } else { 1 };
            if ports < least || ports as usize > limits::PORTS {
                let problem = format!("is out of range; use {least} to {}", limits::PORTS);
                return Err(Malformed::new("ports", problem));
            }
        }
        Must::Reach | Must::NotReach | Must::Agree | Must::Own => {}
    }
    let unused = [
        ("to", raw.to.0.is_some() && matches!(must, Must::Avoid | Must::Spread | Must::Uplinks)),
        ("via", raw.via.0.is_some()),
        ("ports", raw.ports.0.is_some()),
    ];
    forbid(&unused, &word.0)?;
    let matching = |raw: Option<Object<RawMatch>>| match must_match {
        true => match_field(raw, network).and_then(|it| {
            it.check_not_empty().map(|()| it).map_err(|error| error.inside("match"))
        }),
        false => match_field(raw, &WithRemoved(network)),
    };
    let except = |Object(raw): Object<RawMatch>| match must_match {
        true => raw.resolve(network).and_then(|it: Match| it.check_not_empty().map(|()| it)),
        false => raw.resolve(&WithRemoved(network)),
    };
    Ok(Intent {
        id,
        must,
        from: raw.from.0.map(|from| places("from", from, from_picks)).transpose()?,
        matching: matching(raw.matching.0)?,
        except: each("except", raw.except.0, except)?,
        to: raw.to.0.map(|to| places("to", to, Picks::Deliveries)).transpose()?,
        via,
        ports,
    })
}

/// With a network, each must match something in it.
fn places(
    field: &str,
    raw: RawPlaces,
    picks: Picks,
    network: Option<&Network>,
) -> Result<Vec<Place>, Malformed> {
    if raw.is_empty() {
        return Err(Malformed::new(field, "is empty, so it matches nothing; name a place"));
    }
    each(field, raw.0, |Object(mut raw)| {
        forbid(&[("port", picks == Picks::Switches && raw.port.0.is_some())], "this place")?;
        let place = Place {
            switch: raw.switch.require("switch", "\"tor*\"")?.name("switch")?,
            port: raw.port.0.map(|port| port.name("port")).transpose()?,
        };
        let Some(network) = network else { return Ok(place) };
        let picked = |switch: &Switch| {
            let itself = picks != Picks::Entries || !switch.transit;
            itself && place.holds(&switch.name, None) || place.holds_an_edge_port(switch)
        };
        let named = network.switch_id(&place.switch).map(|id| network.switch(id));
        if !named.into_iter().chain(network.switches().map(|(_, switch)| switch)).any(picked) {
            let what = match (picks, &place.port) {
                (_, Some(_)) => "edge port",
                (Picks::Entries, None) => "switch where traffic enters",
                (_, None) => "switch",
            };
            let problem = format!("matches no {what}; check it against the network");
            return Err(Malformed::new("", problem));
        }
        Ok(place)
    })
}
