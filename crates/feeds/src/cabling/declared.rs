//! Cables from a file beside the dumps: hopcheck's own, containerlab's or Batfish's.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Context;
use hopcheck_model::Name;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::device::LinkEnd;
use crate::files;

#[derive(Default)]
pub struct Declared {
    pub cables: Vec<[LinkEnd; 2]>,
    /// The names of the ports that face the management network, on whichever switch has one.
    pub management: Option<Vec<Name>>,
    /// Those of `cabling.json`, where one may be misspelt.
    pub unknown_keys: Vec<String>,
}

type Reader = fn(&str) -> anyhow::Result<Declared>;

fn reader(path: &Path) -> Option<Reader> {
    match files::name(path) {
        "cabling.json" => Some(own),
        "layer1_topology.json" => Some(batfish),
        name if name.ends_with(".clab.yml") || name.ends_with(".clab.yaml") => Some(containerlab),
        _ => None,
    }
}

pub fn is_cabling_file(path: &Path) -> bool {
    reader(path).is_some()
}

pub fn read(dir: &Path) -> anyhow::Result<Declared> {
    let mut all = Declared::default();
    for path in files::list(dir)? {
        let Some(own) = reader(&path).map(|reader| files::read(&path, reader)).transpose()? else {
            continue;
        };
        all.cables.extend(own.cables);
        all.unknown_keys.extend(own.unknown_keys);
        all.management = all.management.or(own.management);
    }
    Ok(all)
}

fn own(text: &str) -> anyhow::Result<Declared> {
    #[derive(Deserialize)]
    struct Cabling {
        #[serde(default)]
        links: Vec<[Name; 4]>,
        management: Option<Vec<Name>>,
        #[serde(flatten)]
        others: BTreeMap<String, IgnoredAny>,
    }
    let Cabling { links, management, others } = files::json(text)?;
    anyhow::ensure!(text.contains("\"links\"") || management.is_some(), "it has no \"links\"");
    let cables = links
        .iter()
        .map(|[a, a_port, b, b_port]| [LinkEnd::new(a, a_port), LinkEnd::new(b, b_port)]);
    Ok(Declared {
        cables: cables.collect(),
        management,
        unknown_keys: others.into_keys().collect(),
    })
}

fn batfish(text: &str) -> anyhow::Result<Declared> {
    #[derive(Deserialize)]
    struct Layer1 {
        edges: Vec<Edge>,
    }
    #[derive(Deserialize)]
    struct Edge {
        node1: Node,
        node2: Node,
    }
    #[derive(Deserialize)]
    #[serde(rename_all = "camelCase")]
    struct Node {
        hostname: Name,
        interface_name: Name,
    }
    let edges = files::json::<Layer1>(text)?.edges.into_iter();
    let cables = edges.map(|edge| {
        [edge.node1, edge.node2].map(|it| LinkEnd { switch: it.hostname, port: it.interface_name })
    });
    Ok(Declared { cables: cables.collect(), ..Declared::default() })
}

fn containerlab(text: &str) -> anyhow::Result<Declared> {
    #[derive(Deserialize)]
    struct Lab {
        topology: Topology,
    }
    #[derive(Deserialize)]
    struct Topology {
        #[serde(default)]
        links: Vec<Link>,
    }
    /// A link to the host or the management network has a single `endpoint` instead.
    #[derive(Deserialize)]
    struct Link {
        endpoints: Option<[Endpoint; 2]>,
    }
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Endpoint {
        Brief(String),
        Full { node: Name, interface: Name },
    }
    let end = |endpoint| match endpoint {
        Endpoint::Full { node, interface } => Ok(LinkEnd { switch: node, port: interface }),
        Endpoint::Brief(text) => {
            let end = text
                .split_once(':')
                .map(|(node, port)| LinkEnd { switch: node.into(), port: port.into() });
            end.with_context(|| format!("write the endpoint {text:?} as node:interface"))
        }
    };
    let links = serde_yaml_ng::from_str::<Lab>(text)?.topology.links.into_iter();
    let cables = links.filter_map(|link| link.endpoints).map(|[a, b]| Ok([end(a)?, end(b)?]));
    let cables: Vec<[LinkEnd; 2]> = cables.collect::<anyhow::Result<_>>()?;
    // It keeps `eth0` for management, unless a node has no such network and a link takes the name.
    let is_free = cables.iter().flatten().all(|end| end.port != "eth0");
    Ok(Declared { cables, management: is_free.then(|| vec!["eth0".into()]), ..Declared::default() })
}
