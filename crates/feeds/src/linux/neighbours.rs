//! The neighbour entries that may send a route's packets astray, from `ip -j neigh`.

use std::net::IpAddr;

use hopcheck_model::Name;
use serde::Deserialize;

use crate::device::{Device, Resolution};
use crate::files;

#[derive(Deserialize)]
struct Entry {
    dst: IpAddr,
    dev: Name,
    #[serde(default)]
    lladdr: String,
    #[serde(default)]
    state: Vec<String>,
}

/// Call it once the device has its interfaces.
pub(super) fn add_neighbours(device: &mut Device, text: &str) -> anyhow::Result<()> {
    for Entry { dst, dev, lladdr, state } in files::json::<Vec<Entry>>(text)? {
        let resolution = match state.first().map(String::as_str) {
            Some("FAILED") => Resolution::Failed,
            Some("PERMANENT") => {
                let octets = lladdr.split(':').filter_map(|it| u8::from_str_radix(it, 16).ok());
                Resolution::Fixed(octets.collect())
            }
            _ => continue,
        };
        if let Some(interface) = device.interfaces.get_mut(&dev) {
            interface.resolutions.insert(dst, resolution);
        }
    }
    Ok(())
}
