"""A filter cuts off a rack that worked, which pages as critical. Its prefix is waived for a while. When that ends, the same outage is only a `warning`.

Control: the waiver is for a wider prefix.
"""
from scene import *

c, w = paging()
def severities(): return [it["labels"]["severity"] for it in faults_in(listed())]
drain = {"op": "set_filter", "id": "drain", "priority": 10, "match": {"dst": P(1)}, "action": "discard"}
c.must("submit", "-", lines=[w.line("leaf1", ops=[drain])], allow=(1,))
until(lambda: severities() == ["critical"]) or scene("no page")
settle(c)
match = json.dumps({"dst": "10.1.0.0/16" if CONTROL else P(1)})
waiver = c.json("waive", "--kind", "black_hole", "--match", match, "--reason", "working on it", "--for", "1h")[0]
until(lambda: not firing()) or scene("the waiver didn't silence it")
settle(c)
c.must("waivers", "--withdraw", waiver["id"])
until(lambda: "critical" in severities(), 15)
finish("critical" not in severities(), f"{firing()} fires as {severities()}")
