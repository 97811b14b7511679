//! Strict building blocks for the parsers.
//!
//! Serde's defaults are too lenient for rules: it would take `null` for an absent field, and an
//! array for an object.

use super::Malformed;
use super::list::List;
use crate::{Name, Network, PortSet, SwitchId, VrfId, limits};
use serde::de::value::MapAccessDeserializer;
use serde::de::{DeserializeSeed, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::error::Category;
use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;

/// A field that may be absent, but not `null`. Its struct needs `#[serde(default)]`.
pub struct Field<T>(pub Option<T>);

impl<T> Default for Field<T> {
    fn default() -> Self {
        Field(None)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Field<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(|value| Field(Some(value)))
    }
}

impl<T> Field<T> {
    /// Takes the value out, so that what is left over can be reported as out of place.
    pub fn require(&mut self, name: &str, example: &str) -> Result<T, Malformed> {
        let missing = || Malformed::new(name, format!("is missing; add \"{name}\": {example}"));
        self.0.take().ok_or_else(missing)
    }
}

/// Fails on the first of these fields that is present.
pub fn forbid(present: &[(&str, bool)], owner: &str) -> Result<(), Malformed> {
    match present.iter().find(|(_, present)| *present) {
        Some((name, _)) => {
            Err(Malformed::new(name, format!("is not a field of {owner}; remove it")))
        }
        None => Ok(()),
    }
}

/// A struct that must be written as an object.
pub struct Object<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Fields<T>(PhantomData<T>);
        impl<'de, T: Deserialize<'de>> Visitor<'de> for Fields<T> {
            type Value = T;
            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("a JSON object")
            }
            fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<T, A::Error> {
                T::deserialize(MapAccessDeserializer::new(map))
            }
        }
        deserializer.deserialize_map(Fields(PhantomData)).map(Object)
    }
}

/// The switches and VRFs that a line may name.
pub trait Names {
    fn switch(&self, name: &str) -> Option<SwitchId>;
    fn vrf(&self, name: &str) -> Option<VrfId>;
}

impl Names for Network {
    fn switch(&self, name: &str) -> Option<SwitchId> {
        self.switch_id(name)
    }

    fn vrf(&self, name: &str) -> Option<VrfId> {
        self.vrf_id(name)
    }
}

/// For tables and intents as they stand, which outlast the switches and VRFs that they name.
pub struct WithRemoved<'a>(pub &'a Network);

impl Names for WithRemoved<'_> {
    fn switch(&self, name: &str) -> Option<SwitchId> {
        self.0.past_switch_id(name)
    }

    fn vrf(&self, name: &str) -> Option<VrfId> {
        self.0.past_vrf_id(name)
    }
}

/// For checking a line without the network.
pub struct AnyNames;

impl Names for AnyNames {
    fn switch(&self, _: &str) -> Option<SwitchId> {
        Some(SwitchId(0))
    }

    fn vrf(&self, _: &str) -> Option<VrfId> {
        Some(VrfId(0))
    }
}

/// A string that is borrowed from the line unless it has escapes.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(transparent)]
pub struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

impl Text<'_> {
    fn as_name(&self, field: &str) -> Result<&str, Malformed> {
        if self.0.len() > limits::NAME_BYTES || self.0.as_bytes().contains(&0) {
            let most = limits::NAME_BYTES;
            let problem = format!("a name has at most {most} bytes and no NUL; choose another");
            return Err(Malformed::new(field, problem));
        }
        Ok(&self.0)
    }

    pub fn name(&self, field: &str) -> Result<Name, Malformed> {
        self.as_name(field).map(Name::new)
    }

    pub fn switch(&self, field: &str, network: &impl Names) -> Result<SwitchId, Malformed> {
        let name = self.as_name(field)?;
        network.switch(name).ok_or_else(|| {
            let problem =
                format!("unknown switch {name:?}; use a name from the network's switches");
            Malformed::new(field, problem)
        })
    }

    pub fn vrf(&self, network: &impl Names) -> Result<VrfId, Malformed> {
        let name = self.as_name("vrf")?;
        network.vrf(name).ok_or_else(|| {
            Malformed::new(
                "vrf",
                format!("unknown VRF {name:?}; use a name from the network's vrfs"),
            )
        })
    }

    /// One of an enum's words.
    pub fn word<T: for<'de> Deserialize<'de>>(&self, field: &str) -> Result<T, Malformed> {
        let word = serde::de::value::StrDeserializer::<serde_json::Error>::new(&self.0);
        T::deserialize(word).map_err(|error| Malformed::new(field, plain(&error)))
    }
}

pub type Ports<'a> = List<Text<'a>, { limits::PORTS }>;

pub fn port_set(ports: &[Text]) -> Result<PortSet, Malformed> {
    ports.iter().map(|port| port.as_name("ports")).collect()
}

/// Converts each item of a list, and names the one that fails.
pub fn each<T, U>(
    field: &str,
    items: Vec<T>,
    mut convert: impl FnMut(T) -> Result<U, Malformed>,
) -> Result<Vec<U>, Malformed> {
    let mut converted = Vec::with_capacity(items.len());
    for (index, item) in items.into_iter().enumerate() {
        converted.push(convert(item).map_err(|it| it.inside(format_args!("{field}[{index}]")))?);
    }
    Ok(converted)
}

/// Parses one line that holds an object.
pub fn parse_line<'a, T: Deserialize<'a>>(line: &'a [u8]) -> Result<T, Malformed> {
    parse_line_with(line, PhantomData).map(|Object(value)| value)
}

/// The same, for a reader that has a state of its own.
pub fn parse_line_with<'a, S: DeserializeSeed<'a> + Copy>(
    line: &'a [u8],
    seed: S,
) -> Result<S::Value, Malformed> {
    if line.len() > limits::LINE_BYTES {
        let limit = limits::LINE_BYTES >> 20;
        return Err(Malformed::new("", format!("the line is over {limit} MiB; split it up")));
    }
    let fix = "write one whole JSON object on each line";
    parse(line, seed, |error| format!("at column {}; {fix}", error.column()))
}

/// Parses any document. `locate` ends the message about a syntax error.
pub fn parse<'a, S: DeserializeSeed<'a> + Copy>(
    bytes: &'a [u8],
    seed: S,
    locate: impl Fn(&serde_json::Error) -> String,
) -> Result<S::Value, Malformed> {
    let text = std::str::from_utf8(bytes).map_err(|error| {
        let byte = error.valid_up_to() + 1;
        Malformed::new("", format!("byte {byte} is not UTF-8; save the file as UTF-8"))
    })?;
    let mut json = serde_json::Deserializer::from_str(text);
    seed.deserialize(&mut json).and_then(|value| json.end().map(|()| value)).map_err(|error| {
        if error.classify() != Category::Data {
            return Malformed::new("", format!("not JSON: {} {}", plain(&error), locate(&error)));
        }
        // Tracking the path is slow, so only a line that has failed is parsed again for it.
        let again = &mut serde_json::Deserializer::from_str(text);
        let mut track = serde_path_to_error::Track::new();
        drop(seed.deserialize(serde_path_to_error::Deserializer::new(again, &mut track)));
        Malformed::new(track.path().to_string().trim_start_matches('.'), plain(&error))
    })
}

/// Serde's message without its position, in the words of JSON instead of Rust's.
fn plain(error: &serde_json::Error) -> String {
    const LONGEST: usize = 300;
    let message = error.to_string();
    let position = format!(" at line {} column {}", error.line(), error.column());
    let mut message = message.strip_suffix(&position).unwrap_or(&message).to_owned();
    message.truncate(message.floor_char_boundary(LONGEST));
    [
        ("expected u64", "expected a whole number, 0 or more"),
        ("expected u32", "expected a whole number, 0 or more"),
        ("expected i64", "expected a whole number"),
        ("expected a sequence", "expected a list"),
        ("invalid type: sequence", "invalid type: list"),
        ("invalid type: map", "invalid type: object"),
        ("unknown variant", "unknown word"),
    ]
    .iter()
    .fold(message, |message, (rust, json)| message.replace(rust, json))
}
