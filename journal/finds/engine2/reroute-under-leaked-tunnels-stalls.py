"""Harmless reroutes of the underlay take seconds each, once the tunnels' outer headers are leaked into an underlay VRF.

100 leaves and 4 spines carry 100 tenants, with 128,000 host routes. Each tunnel has one end, and no fault stands. Each leaf takes one uplink
out of its underlay default route, as when a spine is drained. By hand, all 100 changes are safe. The control names the underlay VRF in the `encap`, and has no leak.
"""
from scene import *

LEAVES, TENANTS, HOSTS, UP = 100, 100, 20, ["u0", "u1", "u2", "u3"]


def play():
    network, _ = fabric(LEAVES, 4)
    network["vrfs"] = ["default", "under"] + [f"v{k}" for k in range(TENANTS)]
    end = lambda i: f"10.255.0.{i}"
    tunnel = lambda i: {"encap": {"type": "vxlan", "dst": end(i), "vrf": "under" if CONTROL else "default"}}
    base = [on(f"spine{j}", *(route(end(i), [f"d{i}"], "under") for i in range(LEAVES))) for j in range(4)]
    for i in range(LEAVES):
        ops = [route("0.0.0.0/0", UP, "under"), route(end(i), "decap", "under")]
        ops += [] if CONTROL else [route(end(m), {"lookup": "under"}) for m in range(LEAVES)]
        for k in range(TENANTS):
            members = [(k * 7 + j) % LEAVES for j in range(8)]
            ops += [route(f"20.{m}.0.{h}", ["h"] if m == i else tunnel(m), f"v{k}") for m in members if i in members for h in range(HOSTS)]
        base.append(on(f"leaf{i}", *ops))
    lay_out(network, base, [on(f"leaf{i}", route("0.0.0.0/0", UP[1:], "under")) for i in range(LEAVES)])
    with Cluster("--verifiers", "1", "--replicas", "1") as cluster:
        began = time.time()
        _, verdicts, _ = cluster.ask("submit", "--deadline-ms", "30000", "changes.jsonl", timeout=90)
        results = collections.Counter((v["result"], v.get("reason")) for v in verdicts)
        print(f"after {time.time() - began:.1f} s:", dict(results))
    return results["safe", None] != LEAVES


main(play)
