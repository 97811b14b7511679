//! Single packets to try a change with.

use hopcheck_model::{Header, Interval, Masked, Match, Op};

/// `None` for an operation that names no packets.
pub fn named_by(op: &Op) -> Option<Match> {
    match op {
        Op::SetFilter(filter) => Some(filter.matching),
        _ => op.route().map(|(vrf, dst)| Match::route(vrf, dst)),
    }
}

/// The headers that are in both.
pub fn common(a: Match, b: Match) -> Option<Match> {
    let address = |a: Option<Masked>, b: Option<Masked>| {
        let both = a.zip(b).map(|(a, b)| Masked::new(a.family, a.bits | b.bits, a.mask | b.mask));
        both.or(a).or(b)
    };
    let range = |a: Interval, b: Interval| Interval::new(a.first.max(b.first), a.last.min(b.last));
    a.overlaps(&b).then(|| Match {
        vrf: a.vrf.or(b.vrf),
        dst: address(a.dst, b.dst),
        src: address(a.src, b.src),
        proto: range(a.proto, b.proto),
        sport: range(a.sport, b.sport),
        dport: range(a.dport, b.dport),
        dscp: range(a.dscp, b.dscp),
    })
}

/// As near to HTTPS as the match allows.
pub fn some_header(matching: Match) -> Option<Header> {
    let dst = matching.dst?;
    let any = |it: Masked| {
        it.bits | rand::random::<u128>() & !it.mask & u128::MAX << (128 - it.family.width())
    };
    let near = |range: Interval, wanted| {
        if range.holds(wanted) { wanted } else { range.first }
    };
    Some(Header {
        src: matching.src.map_or(0, any),
        proto: near(matching.proto, 6) as u8,
        sport: matching.sport.first,
        dport: near(matching.dport, 443),
        dscp: matching.dscp.first as u8,
        ..Header::to(matching.vrf.unwrap_or_default(), dst.family, any(dst))
    })
}
