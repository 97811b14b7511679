"""Ordinary maintenance, with a real Alertmanager: maintenance.py BINARY SCENE [OLD_BINARY]

With an old binary the scene begins on that, and the cluster is upgraded at its `UPGRADE`.
A set in a scene is what must be critical at that point.
"""
import pathlib, sys

sys.path.insert(0, str(pathlib.Path(__file__).parent.parent / "pages7"))
from scene import *

R1, R2, R3, VIP, UPGRADE, QUIET = rack(1), rack(2), rack(3), "203.0.113.7/32", "upgrade", set()
UPS, ALL = ["up1", "up2"], ["leaf1", "leaf2", "leaf3", "spine1", "spine2"]


def do(switch, *ops): return (switch, ops, {})
def meant(switch, *ops): return (switch, ops, {"expect": expect()})
def down(*ports): return [port(it, False) for it in ports]
def up(*ports): return [port(it, True) for it in ports]
def way(switch, k): return route(rack(k), [f"d{k}"] if "spine" in switch else ["h1"] if switch == f"leaf{k}" else UPS)
def withdraw(k): return [do(it, unroute(rack(k))) for it in ALL if it != f"leaf{k}"]
def announce(k): return [do(it, way(it, k)) for it in reversed(ALL) if it != f"leaf{k}"]
def only(leaf, ports): return do(leaf, *[route(rack(k), ports) for k in (1, 2, 3) if leaf != f"leaf{k}"])


SPINES = ["spine1", "spine2"]
DRAINED = [meant("leaf2", *down(*UPS)), *[do(it, unroute(R2)) for it in SPINES], do("leaf2", unroute(R1), unroute(R3), unroute(VIP)), QUIET]
SCENES = {
    "rolling-spines": [meant("spine1", *down("d1", "d2", "d3")), QUIET, UPGRADE, meant("spine1", *up("d1")), QUIET, do("spine1", *up("d2", "d3")),
                       meant("spine2", *down("d1", "d2", "d3")), QUIET, do("spine2", *up("d1", "d2", "d3")), QUIET],
    "one-uplink-first": [*DRAINED, UPGRADE, do("leaf2", *up("up1")), do("spine1", way("spine1", 2)), only("leaf2", ["up1"]), do("leaf2", route(VIP, ["up1"])), QUIET,
                         do("leaf2", *up("up2")), *announce(2), only("leaf2", UPS), QUIET],
    "not-back": [*DRAINED, UPGRADE, do("leaf2", *up(*UPS), route(VIP, UPS)), only("leaf2", UPS), {R2}, *announce(2), QUIET],
    "leaf-routes-not-back": [*DRAINED, UPGRADE, do("leaf2", *up(*UPS), route(VIP, UPS), route(R1, UPS)), *announce(2), {R3}],
    "rack-dies-in-a-drain": [*DRAINED, do("leaf3", *down("h1")), {R3}, UPGRADE, do("leaf3", *up("h1")), QUIET],
    "rack-dies-after-upgrade": [*DRAINED, UPGRADE, do("leaf3", *down("h1")), {R3}, do("leaf3", *up("h1")), QUIET],
    "rack-withdrawn-in-a-drain": [*DRAINED, do("leaf3", unroute(R3)), *withdraw(3)[:1], *withdraw(3)[2:], {R3}, UPGRADE,
                                  do("leaf3", way("leaf3", 3)), *announce(3)[:2], announce(3)[3], QUIET],
    "server-withdrawn-in-a-drain": [*DRAINED, UPGRADE, do("leaf1", unroute(R1)), *withdraw(1)[1:], {R1, VIP},
                                    do("leaf1", way("leaf1", 1)), *announce(1)[:3], QUIET],
    "routes-go-after-upgrade": [DRAINED[0], QUIET, UPGRADE, *DRAINED[1:], do("leaf2", *up(*UPS)), {R1, R2, R3, VIP}],
    "null-route-again": [meant("spine1", route(R2, "discard")), QUIET, UPGRADE, do("spine1", way("spine1", 2)), do("spine1", route(R2, "discard")), {R2}],
    "null-route-lifted-wrongly": [meant("spine1", route(R2, "discard")), QUIET, UPGRADE, do("spine1", *down("d2")), do("spine1", way("spine1", 2)), {R2}],
    "host-port-back-then-null": [meant("leaf2", *down("h1")), QUIET, UPGRADE, do("leaf2", route(R2, "discard")), QUIET, do("leaf2", *up("h1")), {R2}],
    "drain-beside-a-dead-rack": [do("leaf3", *down("h1")), {R3}, meant("leaf2", *down(*UPS)), {R3}, UPGRADE, do("leaf3", *up("h1")), QUIET],
    "drain-beside-a-cut-leaf": [do("leaf3", *down(*UPS)), {R1, R2, R3, VIP}, meant("spine1", *down("d2")), UPGRADE, do("leaf3", *up(*UPS)), QUIET],
    "two-drains-one-back": [meant("leaf2", *down(*UPS)), meant("leaf1", *down("up1")), QUIET, UPGRADE, do("leaf2", *up(*UPS)), QUIET,
                            do("leaf1", *down("up2")), {R1, R2, R3, VIP}, do("leaf1", *up("up2")), QUIET],
    "server-dies-beside-a-shut": [meant("leaf1", *down("up1")), QUIET, UPGRADE, do("leaf1", *down("h1")), {R1, VIP}, do("leaf1", *up("h1")), QUIET],
    "server-down-on-purpose": [meant("leaf1", *down("h1")), do("leaf1", unroute(R1)), *withdraw(1), QUIET, UPGRADE,
                               do("leaf1", *up("h1")), {R1, VIP}, do("leaf1", way("leaf1", 1)), *announce(1), QUIET],
    "translation-goes-in-a-drain": [meant("spine1", *down("d1", "d2", "d3")), QUIET, UPGRADE, do("leaf3", unroute(VIP)), {VIP}],
    "shut-again-by-mistake": [meant("leaf2", *down("h1")), QUIET, UPGRADE, do("leaf2", *up("h1")), do("leaf2", *down("h1")), {R2}],
    "both-ends-shut": [meant("leaf2", *down("up1")), do("spine1", *down("d2")), QUIET, UPGRADE, do("leaf2", *up("up1")), QUIET, do("spine1", *up("d2")), QUIET],
    "both-ends-expected": [meant("leaf2", *down("up1")), meant("spine1", *down("d2")), QUIET, UPGRADE, do("leaf2", *up("up1")), QUIET],
}


def play(binary, _):
    network, tables = fabric()
    for name, ops in tables.items():
        ops.append(route(VIP, {"set": {"dst": "10.1.1.9"}} if name == "leaf3" else ["d3"] if "spine" in name else UPS))
    old, wrong = sys.argv[3:], []
    with Cluster(old[0] if old else binary, network, tables, after="3s") as c:
        def critical(): return {it for it in (R1, R2, R3, VIP) if c.pages_for(it)}
        for number, step in enumerate(SCENES[sys.argv[2]]):
            if step == UPGRADE and old:
                nodes = [it for it in c.processes if it != "manager"]
                for it in nodes: c.kill(it)
                c.binary = os.path.abspath(binary)
                for it in nodes: c.start(it)
                need(wait(lambda: c.run("faults").stdout, 40), "it didn't come back")
            elif isinstance(step, set):
                c.run("faults")
                time.sleep(6)
                if not wait(lambda: critical() == step, 12):
                    wrong.append(f"at {number}, {sorted(step)} should page: {brief(c.alerts())}")
            elif step != UPGRADE:
                c.change(step[0], *step[1], **step[2])
    return "; ".join(wrong)


main(play)
