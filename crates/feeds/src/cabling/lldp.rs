//! A device's neighbours, from lldpd's JSON or text, or from EOS's JSON.

use anyhow::Context;
use serde_json::Value;

use crate::device::{Device, Neighbour};
use crate::files::{self, Dumps};

pub fn read_lldp(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    dumps.each(&["lldp.json"], |text| {
        // A device with no neighbours may print nothing.
        let Some(dump) =
            (!text.trim().is_empty()).then(|| files::json::<Value>(text)).transpose()?
        else {
            return Ok(());
        };
        match &dump["lldpNeighbors"] {
            Value::Object(ports) => {
                ports.iter().for_each(|(port, heard)| eos_port(device, port, heard))
            }
            // Without `detail`.
            Value::Array(all) => all.iter().for_each(|it| {
                add(
                    device,
                    ["port", "neighborDevice", "neighborPort", ""].map(|key| it[key].as_str()),
                )
            }),
            _ => lldpd_json(
                device,
                dump.get("lldp").context("it is neither lldpd's JSON nor EOS's")?,
            ),
        }
        Ok(())
    })?;
    dumps.each(&["lldp.txt"], |text| lldpd_text(device, text)).map(drop)
}

/// The own port, the neighbour's name, and its port's id and description.
fn add(device: &mut Device, heard: [Option<&str>; 4]) {
    let [port, system, port_id, description] =
        heard.map(|it| it.unwrap_or_default().trim_matches('"').into());
    device.neighbours.push(Neighbour { port, system, port_id, description });
}

/// `-f json` leaves out the brackets of a list that has one item.
fn items(list: &Value) -> &[Value] {
    list.as_array()
        .map_or(if list.is_null() { &[] } else { std::slice::from_ref(list) }, Vec::as_slice)
}

fn eos_port(device: &mut Device, port: &str, heard: &Value) {
    for neighbour in items(&heard["lldpNeighborInfo"]) {
        let info = &neighbour["neighborInterfaceInfo"];
        add(
            device,
            [
                Some(port),
                neighbour["systemName"].as_str(),
                info["interfaceId"].as_str(),
                info["interfaceDescription"].as_str(),
            ],
        );
    }
}

/// `-f json0` gives a name as a field, and `-f json` as the key of the object that has it.
fn named(list: &Value) -> Vec<(Option<&str>, &Value)> {
    let own = |item| -> Vec<(Option<&str>, &Value)> {
        match (text(item, "name"), item as &Value) {
            (None, Value::Object(keyed)) if !keyed.contains_key("id") => {
                keyed.iter().map(|(name, it)| (Some(name.as_str()), it)).collect()
            }
            (name, _) => vec![(name, item)],
        }
    };
    items(list).iter().flat_map(own).collect()
}

fn text<'a>(object: &'a Value, key: &str) -> Option<&'a str> {
    let value = items(&object[key]).first()?;
    value.get("value").unwrap_or(value).as_str()
}

fn lldpd_json(device: &mut Device, lldp: &Value) {
    for (own, heard) in items(lldp).iter().flat_map(|it| named(&it["interface"])) {
        let system = named(&heard["chassis"]).first().and_then(|it| it.0);
        let port = items(&heard["port"]).first().unwrap_or(&Value::Null);
        add(device, [own, system, text(port, "id"), text(port, "descr")]);
    }
}

fn lldpd_text(device: &mut Device, text: &str) -> anyhow::Result<()> {
    let is_lldpd =
        text.trim().is_empty() || text.contains("LLDP neighbors") || text.contains("Interface:");
    anyhow::ensure!(is_lldpd, "it is not what `lldpctl` prints; run that again");
    for block in format!("\n{text}").split("\nInterface:").skip(1) {
        let field = |label: &str| {
            block.lines().find_map(|line| line.trim().strip_prefix(label)).map(str::trim)
        };
        let id = field("PortID:").and_then(|id| id.split_once(' ')).map(|(_, id)| id.trim());
        add(
            device,
            [block.split(',').next().map(str::trim), field("SysName:"), id, field("PortDescr:")],
        );
    }
    Ok(())
}
