//! Parses an action.

use super::Malformed;
use super::field::{Field, Names, Object, Ports, Text, each, port_set};
use super::list::List;
use crate::{Action, Family, Fields, Header, Rewrite, limits};
use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{Error, MapAccess, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer};
use std::fmt;
use std::net::IpAddr;

pub enum RawAction<'a> {
    Word(Action),
    Parts(RawParts<'a>),
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
pub struct RawParts<'a> {
    ports: Field<Ports<'a>>,
    group: Field<Text<'a>>,
    decap: bool,
    lookup: Field<Text<'a>>,
    set: Field<Box<Object<RawFields<'a>>>>,
    encap: Field<RawTunnels<'a>>,
}

impl RawAction<'_> {
    pub fn resolve(self, network: &impl Names) -> Result<Action, Malformed> {
        let RawParts { ports, group, decap, lookup, set, encap } = match self {
            RawAction::Word(action) => return Ok(action),
            RawAction::Parts(parts) => parts,
        };
        let one = || Malformed::new("", "needs either \"ports\" or \"group\"; give one");
        let then = match (ports.0, group.0) {
            (Some(ports), None) => Some(Action::Ports(port_set(&ports)?)),
            (None, Some(group)) => Some(Action::Group(group.name("group")?)),
            (None, None) => None,
            _ => return Err(one()),
        };
        if !decap && lookup.0.is_none() && set.0.is_none() && encap.0.is_none() {
            return then.ok_or_else(one);
        }
        let set = set.0.map_or(Ok(Fields::default()), |raw| raw.0.setting());
        let vrf = lookup.0.map(|name| name.vrf(network)).transpose();
        let set = Fields {
            vrf: vrf.map_err(|error| Malformed::new("lookup", error.problem))?,
            ..set.map_err(|error| error.inside("set"))?
        };
        let encap = encap.0.map_or(Ok(Vec::new()), |raw| raw.resolve(network))?;
        Ok(Rewrite { decap, set, encap, then }.into())
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum TunnelType {
    Vxlan,
    Ipip,
}

/// The fields of `set`, and of an outer header.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct RawFields<'a> {
    r#type: Field<Text<'a>>,
    vrf: Field<Text<'a>>,
    dst: Field<Text<'a>>,
    src: Field<Text<'a>>,
    proto: Field<u64>,
    sport: Field<u64>,
    dport: Field<u64>,
    dscp: Field<u64>,
}

impl RawFields<'_> {
    fn setting(self) -> Result<Fields, Malformed> {
        if self.vrf.0.is_some() {
            return Err(Malformed::new("vrf", "can't be set here; give the action a \"lookup\""));
        }
        if self.r#type.0.is_some() {
            return Err(Malformed::new("type", "is a field of \"encap\"; remove it"));
        }
        self.values()
    }

    fn outer_header(self, network: &impl Names) -> Result<Header, Malformed> {
        let values = self.values()?;
        let missing = || Malformed::new("dst", "is missing; add the address of the tunnel's end");
        let (family, dst) = Family::split(values.dst.ok_or_else(missing)?);
        if values.src.is_some_and(|src| Family::split(src).0 != family) {
            return Err(Malformed::new(
                "src",
                "is not of dst's family; write both in the same one",
            ));
        }
        let plain =
            Header::to(self.vrf.0.unwrap_or(Text("default".into())).vrf(network)?, family, dst);
        Ok(values.applied_to(&match self.r#type.0.map(|word| word.word("type")).transpose()? {
            Some(TunnelType::Vxlan) => plain.vxlan(),
            Some(TunnelType::Ipip) => Header { proto: 4, ..plain },
            None => plain,
        }))
    }

    fn values(&self) -> Result<Fields, Malformed> {
        Ok(Fields {
            vrf: None,
            dst: address("dst", &self.dst)?,
            src: address("src", &self.src)?,
            proto: number("proto", &self.proto, u8::MAX)?,
            sport: number("sport", &self.sport, u16::MAX)?,
            dport: number("dport", &self.dport, u16::MAX)?,
            dscp: number("dscp", &self.dscp, 63)?,
        })
    }
}

fn address(name: &str, field: &Field<Text>) -> Result<Option<IpAddr>, Malformed> {
    let problem = "is not one IP address; write one like 10.1.0.1 or 2001:db8::1";
    let parse = |text: &Text| text.0.parse().map_err(|_| Malformed::new(name, problem));
    field.0.as_ref().map(parse).transpose()
}

fn number<T>(name: &str, field: &Field<u64>, most: T) -> Result<Option<T>, Malformed>
where
    T: TryFrom<u64> + Ord + fmt::Display,
{
    let narrow = |value| {
        let fitting = T::try_from(value).ok().filter(|value| *value <= most);
        fitting.ok_or_else(|| {
            Malformed::new(name, format!("{value} is out of range; use 0 to {most}"))
        })
    };
    field.0.map(narrow).transpose()
}

/// One outer header, or a list of them.
struct RawTunnels<'a>(Vec<Object<RawFields<'a>>>);

impl RawTunnels<'_> {
    fn resolve(self, network: &impl Names) -> Result<Vec<Header>, Malformed> {
        if self.0.is_empty() {
            return Err(Malformed::new("encap", "is empty; list an outer header, or remove it"));
        }
        let mut headers = each("encap", self.0, |raw| raw.0.outer_header(network))?;
        headers.sort_unstable();
        headers.dedup();
        Ok(headers)
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for RawTunnels<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct ObjectOrList;
        impl<'de> Visitor<'de> for ObjectOrList {
            type Value = RawTunnels<'de>;
            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str(r#"an outer header like {"dst": "10.255.0.2"}, or a list of them"#)
            }
            fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Self::Value, A::Error> {
                let one = Object::deserialize(MapAccessDeserializer::new(map))?;
                Ok(RawTunnels(vec![one]))
            }
            fn visit_seq<A: SeqAccess<'de>>(self, list: A) -> Result<Self::Value, A::Error> {
                let list =
                    List::<_, { limits::PORTS }>::deserialize(SeqAccessDeserializer::new(list))?;
                Ok(RawTunnels(list.0))
            }
        }
        deserializer.deserialize_any(ObjectOrList)
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for RawAction<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct WordOrObject;
        impl<'de> Visitor<'de> for WordOrObject {
            type Value = RawAction<'de>;
            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str(r#"{"ports": [...]}, {"group": "id"}, "deliver", "deny", "discard", "permit" or a rewrite"#)
            }
            fn visit_str<E: Error>(self, word: &str) -> Result<Self::Value, E> {
                Ok(RawAction::Word(match word {
                    "deliver" => Action::Deliver,
                    "deny" => Action::Deny,
                    "discard" => Action::Discard,
                    "permit" => Action::Permit,
                    "decap" => Rewrite::decap().into(),
                    _ => return Err(E::invalid_value(Unexpected::Str(word), &self)),
                }))
            }
            fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Self::Value, A::Error> {
                RawParts::deserialize(MapAccessDeserializer::new(map)).map(RawAction::Parts)
            }
        }
        deserializer.deserialize_any(WordOrObject)
    }
}
