"""Four folders show a roll-out: spine1 gets a `prohibit` route, then spine2 the same, and then both leaves change. The first two differences have equal
`ops`, so `import` gives them one `step` number, and the state of the second folder, in which ECMP is inconsistent, is never judged.
--control leaves out the last folder, so that no line has a `step`."""
from lab import *
fabric()
for l in (1, 2): sh(f"leaf{l}", f"ip route replace 10.1.{3-l}.0/24 nexthop via 10.2.{l}1.1 nexthop via 10.2.{l}2.1")
dump("d1")
sh("spine1", "ip route add prohibit 10.1.2.64/26"); dump("d2")
sh("spine2", "ip route add prohibit 10.1.2.64/26"); dump("d3")
for l in (1, 2): sh(f"leaf{l}", f"ip route add 10.1.{3-l}.0/27 via 10.2.{l}1.1")
dump("d4")
need(hc("import", "linux", "d1", "d2", "d3", *["d4"] * (not CONTROL), "--out", "model").returncode == 0, "import")
print([(it.get("step"), it["switch"]) for it in map(json.loads, open("model/changes.jsonl"))])
r = hc("check", "--json", "--network", "model/network.json", "--base", "model/base.jsonl", "model/changes.jsonl")
all = [json.loads(it) for it in r.stdout.splitlines()]; print(*map(brief, all), sep="\n")
finish(all[0]["result"] == "unsafe")
