"""If verifiers are upgraded before the log nodes, a false `safe` of 0.7.0 outlasts the finished upgrade (shards/route-beside-filter-skips-shards.py).

The old leader (OLD_HOPCHECK) doesn't feed a followed switch's route to the other shards. The new verifiers keep that gap for as long as they run.
With every node upgraded and the format raised, the gate records a change for which `check` says `unknown`.
--control: the log nodes go first.
"""
from mixed import *

def op(dst, ports):
    return {"op": "set_route", "dst": dst, "action": {"ports": ports}}

def deny(name, dst):
    return {"op": "set_filter", "id": name, "priority": 10, "match": {"vrf": "default", "dst": dst, "proto": 6, "dport": 23}, "action": "deny"}

network = {"switches": [{"name": "leaf1", "edge_ports": ["hosts"]}, {"name": "leaf2", "edge_ports": ["hosts"]}, {"name": "spine", "transit": True}],
           "links": [["leaf1", "up1", "spine", "a1"], ["leaf1", "up2", "spine", "a2"], ["leaf2", "up", "spine", "b"]]}
premise = {"op": "set_premise", "id": "rp", "why": "rp_filter", "subject": "sources", "dst": "10.1.0.0/24", "each": [["a1"]], "never": ["a2", "b"]}
racks = [f"10.{n}.0.0/24" for n in range(2, 201)]
c = Mixed(network=network, binary=OLD, extra="shards = 2\n").begin([
    {"switch": "leaf1", "ops": [op("10.1.0.0/24", ["hosts"])] + [op(it, ["up2"]) for it in racks]},
    {"switch": "leaf2", "ops": [op("10.1.0.0/24", ["up"])] + [op(it, ["hosts"]) for it in racks]},
    {"switch": "spine", "ops": [op("10.1.0.0/24", ["a1"]), premise] + [op(it, ["b"]) for it in racks]}])

def upgrade(names):
    for name in names:
        c.move(name, BIN) or scene("not whole after upgrading " + name)

first, second = (c.logs, c.verifiers) if CONTROL else (c.verifiers, c.logs)
upgrade(first)
c.submit([{"switch": "leaf2", "seq": 1 + n, "ops": [deny(f"telnet {n}", racks[n])]} for n in range(40)])
time.sleep(1)
position = c.submit([{"switch": "spine", "seq": 1, "ops": [op("10.1.0.0/24", ["a2"]), deny("telnet", "10.1.0.0/24")]}])[0]["position"]
time.sleep(1)
upgrade(second + c.gateways)
c.bin = BIN
c.must("log", "raise-format", "--config", "cluster.toml")
later = [{"switch": "leaf1", "seq": 1, "ops": [op(racks[-1], ["up1"])]}]
verdict = c.submit(later, "--if-safe")[0]
c.must("export", "--at", position, "--out", "cut")
checked = c.json("check", "--network", "cut/network.json", "--base", "cut/base.jsonl", "-", lines=later)[0]
checked["result"] == "unknown" or scene("it doesn't depend on the premise")
finish(verdict["recorded"], f"`check` says unknown, and the upgraded cluster: {verdict}")
