"""What an `output` chain does to the router's own packets is still passed over, with no note, and `trace` is firmly wrong.

dscp    iptables -t mangle -A OUTPUT -j DSCP, and the next router drops by DSCP.
filter  A stateless rewrite (`ip daddr set`) in a chain of type `filter` on the output hook.
mark    A mark from OUTPUT, by which POSTROUTING does SNAT (as kube-proxy does); the next router drops by source.
With --control the output chain has no rule.
"""
from routers import *
CASES = {
 "dscp": ("iptables -t mangle -A OUTPUT -p udp --dport 53 -j DSCP --set-dscp 46", "true", "iptables -A FORWARD -m dscp --dscp 46 -j DROP"),
 "filter": ("nft 'add table ip t; add chain ip t o { type filter hook output priority -300; }; add rule ip t o ip daddr 10.2.0.10 ip daddr set 10.7.7.7'", "true", "true"),
 "mark": ("iptables -t mangle -A OUTPUT -p udp --dport 53 -j MARK --set-mark 7", "iptables -t nat -A POSTROUTING -m mark --mark 7 -j SNAT --to 10.9.0.1", "iptables -A FORWARD -s 10.9.0.0/30 -j DROP"),
}
wrong = []
for name, (own, r1, r2) in CASES.items():
    pair(); sh("r1", r1); sh("r2", r2)
    if not CONTROL: sh("r1", own)
    settle(); dump(); shutil.rmtree("model", ignore_errors=True)
    r = hc("import", "linux", "dumps", "--out", "model"); need(r.returncode == 0, r.stderr)
    real = send("r1", "10.1.0.1", "10.2.0.10", wait=2)
    ends, is_sure, _ = trace("r1", None, "10.1.0.1", "10.2.0.10")
    print(f"{name}: really {'delivered' if real else 'lost'}; trace says {ends}, {'surely' if is_sure else 'perhaps'}; notes: {[l for l in r.stderr.splitlines() if 'unmod' in l]}")
    if is_sure and bool(real) != (ends == {"delivered"}): wrong.append(name)
judge(not wrong, f"wrong answers: {wrong}")
