"""A controller gates a repair before the outage has stood for --after, waits for it at once, and dies before it installs.
The outage never pages, even once `status` calls the repair overdue.

Control: the same repair after the page, which then stays. See late-wait-leaves-outage-resolved.py for the five tries.
"""
from scene import *

c, w = paging()
c.must("alerts", "--webhook", AM_URL, "--after", "4s")
for _ in range(5 if CONTROL else 1):
    w.set(1, state(1, "null1"))
    if CONTROL:
        until(lambda: pages_for(1)) or scene("no page")
    settle(c, 0.5)
    repair = w.line("spine1", ops=[op(P(1), ["eth1"])])
    c.http("POST", "/v1/changes?if_safe=true", [repair])
    "clear" in c.http("POST", "/v1/wait", [{"switch": "spine1", "seq": repair["seq"]}])[1] or scene("not clear")
    CONTROL or not pages_for(1) or scene("it paged before the repair")
    settle(c)
    if pages_for(1) or not CONTROL:
        break
    c.must("confirm", "spine1", repair["seq"])
    w.tables["spine1"][P(1)] = ["eth1"]
until(lambda: c.status().get("overdue"), 40, 1) or say("the repair never became overdue")
settle(c, 6)
finish(not pages_for(1), f"the outage has stood for 40 s, its repair is overdue; `faults` exits with {c.run('faults')[0]}, and these fire: {brief(listed())}")
