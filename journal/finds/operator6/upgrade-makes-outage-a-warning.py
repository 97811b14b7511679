"""A rack is cut off under a waiver on 0.7.0. If the waiver ends during or after an upgrade, the outage is only a `warning`. Needs OLD_HOPCHECK.

MOVE=logs upgrades only the log nodes. Control: nothing is upgraded.
"""
from scene import *

OLD or scene("no OLD_HOPCHECK")
c = Mixed()
c.bins = dict.fromkeys(c.all(), OLD)
w = World(c, [1, 2])
start_am()
c.begin(w.base())
c.must("alerts", "--webhook", AM_URL, "--after", "1s")
waiver = c.json("waive", "--kind", "black_hole", "--match", json.dumps({"dst": P(1)}), "--reason", "maintenance", "--for", "1h")[0]
drain = {"op": "set_filter", "id": "drain", "priority": 10, "match": {"dst": P(1)}, "action": "discard"}
c.must("submit", "-", lines=[w.line("leaf1", ops=[drain])])
settle(c, 6)
firing() and scene("the waived outage pages")
moved = [] if CONTROL else c.logs if os.environ.get("MOVE") == "logs" else c.all()
for name in moved:
    c.move(name, BIN) or scene("not whole")
if moved == c.all():
    c.must("log", "raise-format", "--config", "cluster.toml")
settle(c)
c.must("waivers", "--withdraw", waiver["id"])
def severities(): return [it["labels"]["severity"] for it in faults_in(listed())]
until(lambda: "critical" in severities(), 15)
finish("critical" not in severities(), f"{firing()} fires as {severities()}")
