"""After tunnels on every leaf were routed into themselves, an unrelated outage pages very late.

Thirteen leaves lose their underlay route, and get it back 10 s later. A prefix of another VRF is
then lost, with `--after 1s`. Packets that come out of a tunnel go into another throughout, which is
a loop of the base. The control's leaves have a deny to fall on.
"""

import time

from scene import Cluster, change, main, route, rule, unroute

LEAVES = range(13)
UNDERLAY, TENANT = "10.255.0.0/24", "10.7.0.0/24"
UP, OUT = {"ports": ["u"]}, {"ports": ["h"]}
PATIENCE_S = 60
NETWORK = {
    "vrfs": ["default", "blue"],
    "switches": [
        *({"name": f"leaf{n}", "edge_ports": ["h"]} for n in LEAVES),
        {"name": "spine", "transit": True},
    ],
    "links": [[f"leaf{n}", "u", "spine", f"d{n}"] for n in LEAVES],
}


def leaf(n, control):
    ends = [{"src": f"10.255.0.{n}", "dst": f"10.255.0.{it}"} for it in LEAVES if it != n]
    ops = [rule(f"10.255.0.{n}", "decap"), rule(UNDERLAY, UP)]
    ops += [rule("0.0.0.0/0", {"encap": ends}), rule("0.0.0.0/0", OUT, "blue")]
    ops += [rule(TENANT, OUT if n == 2 else UP, "blue")]
    return change(f"leaf{n}", 0, *ops, *[rule("10.255.0.0/16", "deny")] * control)


def play(binary, control):
    spine = [route(f"10.255.0.{n}", f"d{n}") for n in LEAVES]
    spine += [rule(UNDERLAY, "deny"), rule(TENANT, {"ports": ["d2"]}, "blue")]
    with Cluster(binary, NETWORK) as cluster:
        cluster.boot(*(leaf(n, control) for n in LEAVES), change("spine", 0, *spine))
        pager = cluster.page()
        for seq, op in enumerate((unroute(UNDERLAY), rule(UNDERLAY, UP)), 1):
            cluster.submit(*(change(f"leaf{n}", seq, op) for n in LEAVES), codes=(0, 1, 3))
            time.sleep(10 if seq == 1 else 2)
        cluster.submit(change("leaf1", 3, rule(TENANT, "discard", "blue")), codes=(1,))
        began = time.monotonic()
        while TENANT not in str(pager.news):
            if time.monotonic() - began > PATIENCE_S:
                firing = [it["annotations"]["summary"] for it in pager.firing()]
                return f"no page in {PATIENCE_S} s, while these fire: {firing}"
            time.sleep(0.2)
        print(f"it paged after {time.monotonic() - began:.1f} s")
    return None


main(play)
