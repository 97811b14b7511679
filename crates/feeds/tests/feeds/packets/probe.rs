//! The first packet of a UDP or TCP flow, which ends in its number.

use std::net::IpAddr;

use serde_json::{Value, json};

use super::Draw;

/// Every port has it, so that it takes any probe.
pub const MAC: &str = "02:00:00:00:00:01";
const MARK: &[u8] = b"a probe from hopcheck's tests ";
/// An EtherType for local experiments.
pub const SENTINEL: u16 = 0x88b5;

pub struct Probe {
    pub id: u32,
    pub switch: &'static str,
    /// `None` if the switch itself sends it.
    pub port: Option<&'static str>,
    pub src: IpAddr,
    pub dst: IpAddr,
    pub proto: u8,
    pub sport: u16,
    pub dport: u16,
    pub dscp: u8,
}

impl Probe {
    /// Each has its own source port, so that no connection is tracked twice.
    pub fn draw(draw: &mut Draw, id: u32, switch: &'static str, port: &'static str) -> Probe {
        let is_v6 = draw.chance(0.4);
        let [src, dst] = [(); 2].map(|()| draw.address(is_v6).parse().unwrap());
        let sport = draw.one_of(&[2000, 40000]) + (id % 1000) as u16;
        let (proto, dport, dscp) =
            (draw.one_of(&[6, 17]), draw.one_of(&[22, 53, 80, 8080]), draw.one_of(&[0, 0, 4, 46]));
        Probe { id, switch, port: Some(port), src, dst, proto, sport, dport, dscp }
    }

    pub fn packet(&self) -> Value {
        let Probe { switch, port, src, dst, proto, sport, dport, dscp, .. } = self;
        json!({"from": switch, "port": port, "src": src, "dst": dst, "proto": proto, "sport": sport, "dport": dport, "dscp": dscp})
    }

    pub fn frame(&self) -> Vec<u8> {
        let octets = |ip| match ip {
            IpAddr::V4(it) => it.octets().to_vec(),
            IpAddr::V6(it) => it.octets().to_vec(),
        };
        let (addresses, payload) =
            ([octets(self.src), octets(self.dst)].concat(), payload(self.id));
        let ports = [self.sport.to_be_bytes(), self.dport.to_be_bytes()].concat();
        let (header, checksum_at) = match self.proto {
            6 => (vec![0, 0, 0, 1, 0, 0, 0, 0, 0x50, 2, 0x10, 0, 0, 0, 0, 0], 16),
            _ => (vec![0, 8 + payload.len() as u8, 0, 0], 6),
        };
        let mut segment = [ports, header, payload].concat();
        let length = segment.len() as u8;
        let sum = checksum(&[&addresses[..], &[0, self.proto, 0, length], &segment].concat());
        segment[checksum_at..][..2].copy_from_slice(&sum);
        if self.dst.is_ipv6() {
            let header = [0x60 | self.dscp >> 2, self.dscp << 6, 0, 0, 0, length, self.proto, 16];
            return frame(0x86dd, &[&header[..], &addresses, &segment].concat());
        }
        let mut header = [
            &[0x45, self.dscp << 2, 0, 20 + length, 0, 0, 0, 0, 16, self.proto, 0, 0][..],
            &addresses,
        ]
        .concat();
        let sum = checksum(&header);
        header[10..12].copy_from_slice(&sum);
        frame(0x0800, &[header, segment].concat())
    }
}

pub fn payload(id: u32) -> Vec<u8> {
    [MARK, &id.to_be_bytes()].concat()
}

pub fn frame(ether_type: u16, packet: &[u8]) -> Vec<u8> {
    [&[2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2][..], &ether_type.to_be_bytes(), packet].concat()
}

fn checksum(bytes: &[u8]) -> [u8; 2] {
    let sum: u32 = bytes.chunks(2).map(|it| u32::from(it[0]) << 8 | u32::from(it[1])).sum();
    (0xffff - (sum % 0xffff) as u16).to_be_bytes()
}

pub fn in_payload(bytes: &[u8]) -> Option<u32> {
    let (rest, id) = bytes.split_last_chunk()?;
    rest.ends_with(MARK).then(|| u32::from_be_bytes(*id))
}

/// An ICMP error quotes a probe, and isn't one.
pub fn in_frame(frame: &[u8]) -> Option<u32> {
    let is_icmp = matches!(
        (frame.get(12..14)?, frame.get(20)?, frame.get(23)?),
        ([8, 0], _, 1) | ([0x86, 0xdd], 58, _)
    );
    in_payload(frame).filter(|_| !is_icmp)
}
