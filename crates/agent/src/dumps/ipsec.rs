//! IPsec's policies, with the masks on their ports, which `ip` leaves out. A range of ports has one.

use crate::netlink::Dump;

/// Where `struct xfrm_selector`, with which a policy begins, has each port and then its mask.
const PORTS: [(&str, usize); 2] = [("dport", 32), ("sport", 36)];

/// As `ip xfrm policy` has them, but with `dport PORT/MASK` where not all bits count.
pub fn listing() -> anyhow::Result<String> {
    let text = super::output("ip xfrm policy")?;
    if !PORTS.iter().any(|it| text.contains(it.0)) {
        return Ok(text);
    }
    // Both have the kernel's order. If a policy has changed in between, another reading follows.
    let dump = Dump::of_policies()?;
    let mut policies = dump.messages();
    let with_masks = |line: &str| {
        let mut line = format!("{line}\n");
        let Some(policy) = line.starts_with("src ").then(|| policies.next()).flatten() else {
            return line;
        };
        let number =
            |at: usize| Some(u16::from_be_bytes(*policy.payload().get(at..)?.first_chunk()?));
        for (name, at) in PORTS {
            if let (Some(port), Some(mask)) =
                (number(at), number(at + 2).filter(|&it| it != u16::MAX))
            {
                line =
                    line.replace(&format!(" {name} {port} "), &format!(" {name} {port}/{mask} "));
            }
        }
        line
    };
    Ok(text.lines().map(with_masks).collect())
}
