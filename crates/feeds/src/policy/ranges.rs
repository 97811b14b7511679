//! Sets of numbers, and the names that tools print for some.

use hopcheck_model::{Family, Interval, Match, Prefix};

use super::Case;

/// Inclusive, and in no order.
pub type Ranges = Vec<(u128, u128)>;

/// The values up to `top` that are in none of the ranges.
pub fn complement(mut ranges: Ranges, top: u128) -> Ranges {
    ranges.sort_unstable();
    let (mut gaps, mut next) = (Vec::new(), Some(0));
    for (first, last) in ranges {
        gaps.extend(next.filter(|next| *next < first).map(|next| (next, first - 1)));
        next = next.zip(last.checked_add(1)).map(|(next, after)| next.max(after));
    }
    gaps.extend(next.filter(|next| *next <= top).map(|next| (next, top)));
    gaps
}

/// The fewest prefixes that hold a range of addresses, whose bits are as [`Prefix::bits`] has them.
pub fn prefixes(family: Family, (first, last): (u128, u128)) -> impl Iterator<Item = Prefix> {
    let widest = move |first: u128| {
        let all = (0..=family.width()).map(move |length| Prefix::new(family, first, length));
        all.into_iter().find(|it| it.bits() == first && it.last() <= last)
    };
    std::iter::successors(widest(first), move |it| widest(it.last().checked_add(1)?))
}

/// A numeric field of the header.
#[derive(Clone, Copy, PartialEq)]
pub enum Number {
    Proto,
    Sport,
    Dport,
    Dscp,
}

impl Number {
    pub fn top(self) -> u128 {
        Match::ANY.intervals()[self as usize].last.into()
    }

    /// The packets in which it is `VALUE` or `VALUE/MASK`.
    pub fn equal_to(self, text: &str) -> Option<Vec<Case>> {
        masked_number(text).map(|(value, mask)| self.cases(mask, &[(value, value)]))
    }

    /// The packets in which its `mask` bits are in one of the ranges.
    pub fn cases(self, mask: u128, ranges: &[(u128, u128)]) -> Vec<Case> {
        let top = self.top();
        let runs = if mask & top == top {
            ranges.iter().filter(|it| it.0 <= top).map(|it| (it.0, it.1.min(top))).collect()
        } else {
            let values = Vec::from_iter((0..=top).filter(|it| holds(ranges, it & mask)));
            Vec::from_iter(
                values.chunk_by(|a, b| a + 1 == *b).map(|run| (run[0], run[run.len() - 1])),
            )
        };
        let case = |(first, last): (u128, u128)| {
            let mut all = Match::ANY.intervals();
            all[self as usize] = Interval::new(first as u16, last as u16);
            let [proto, sport, dport, dscp] = all;
            Match { proto, sport, dport, dscp, ..Match::ANY }.into()
        };
        runs.into_iter().map(case).collect()
    }
}

pub fn holds(ranges: &[(u128, u128)], value: u128) -> bool {
    ranges.iter().any(|&(first, last)| first <= value && value <= last)
}

/// In decimal, or in hexadecimal after `0x`.
pub fn number(text: &str) -> Option<u128> {
    text.strip_prefix("0x").map_or_else(|| text.parse(), |hex| u128::from_str_radix(hex, 16)).ok()
}

/// Reads `VALUE` or `VALUE/MASK` as the value's bits within the mask, and the mask.
pub fn masked_number(text: &str) -> Option<(u128, u128)> {
    let (value, mask) =
        text.split_once('/').map_or((text, Some(u128::MAX)), |it| (it.0, number(it.1)));
    Some((number(value)? & mask?, mask?))
}

/// By its number or its name in `/etc/protocols`.
pub fn protocol(text: &str) -> Option<u128> {
    Some(match text {
        "ip" | "hopopt" => 0,
        "icmp" => 1,
        "igmp" => 2,
        "ipencap" | "ipv4" => 4,
        "tcp" => 6,
        "egp" => 8,
        "udp" => 17,
        "dccp" => 33,
        "ipv6" => 41,
        "ipv6-route" => 43,
        "ipv6-frag" => 44,
        "rsvp" => 46,
        "gre" => 47,
        "esp" => 50,
        "ah" => 51,
        "icmpv6" | "ipv6-icmp" => 58,
        "ipv6-nonxt" => 59,
        "ipv6-opts" => 60,
        "eigrp" => 88,
        "ospf" | "ospfigp" => 89,
        "ipip" => 94,
        "etherip" => 97,
        "pim" => 103,
        "comp" | "ipcomp" => 108,
        "vrrp" => 112,
        "l2tp" => 115,
        "isis" => 124,
        "sctp" => 132,
        "udplite" => 136,
        _ => return number(text.strip_prefix("ipproto-").unwrap_or(text)),
    })
}

/// A DSCP's name, in either case.
pub fn dscp(name: &str) -> Option<u128> {
    let digit = |byte: &u8| char::from(*byte).to_digit(8).map(u128::from);
    Some(match name.to_ascii_lowercase().as_bytes() {
        b"be" | b"default" => 0,
        b"lephb" => 1,
        b"va" => 44,
        b"ef" => 46,
        [b'c', b's', class] => 8 * digit(class)?,
        [b'a', b'f', class, drop] => 8 * digit(class)? + 2 * digit(drop)?,
        _ => return None,
    })
}
