"""A filter cuts a rack off on 0.7.0, which pages. After a whole upgrade the rack is withdrawn everywhere, and the filter removed.

The page is resolved and `faults` is clean, with the rack still lost. Needs OLD_HOPCHECK.
Control: the same restarts, with the new release throughout. With ONLY_OLD=1, 0.7.0 throughout.
"""
from scene import *

OLD or scene("no OLD_HOPCHECK")
before, after = (OLD, OLD) if os.environ.get("ONLY_OLD") else (BIN if CONTROL else OLD, BIN)
c = Mixed()
c.bins = dict.fromkeys(c.all(), before)
w = World(c, [1, 2])
start_am()
c.begin(w.base())
c.must("alerts", "--webhook", AM_URL, "--after", "1s")
drain = {"op": "set_filter", "id": "drain", "priority": 10, "match": {"dst": P(1)}, "action": "discard"}
c.must("submit", "-", lines=[w.line("leaf1", ops=[drain])], allow=(1,))
until(lambda: pages_for(1)) or scene("no page")
settle(c)
for name in c.all():
    c.move(name, after) or scene("not whole")
c.run("log", "raise-format", "--config", "cluster.toml")
settle(c)
pages_for(1) or scene("the page ended in the upgrade")
for switch in SW:
    c.must("submit", "-", lines=[w.line(switch, ops=[op(P(1), None)])], allow=(0, 1))
c.must("submit", "-", lines=[w.line("leaf1", ops=[{"op": "delete_filter", "id": "drain"}])], allow=(0, 1))
settle(c, 10)
finish(not pages_for(1), f"the rack is lost everywhere; `faults` exits with {c.run('faults')[0]}, and these fire: {firing()}")
