"""An outage pages. Its repair is gated by the manual's recipe, and `hopcheck wait` comes PAUSE (0.5) seconds after `submit`. The sender then
dies before it installs. The page has been resolved meanwhile, and doesn't come back, even once `status` calls the repair overdue.

Control: the wait follows within milliseconds, over HTTP. It has five tries, since a sweep can come in between even so.
"""
from scene import *

c, w = paging()
for _ in range(5 if CONTROL else 1):
    w.set(1, state(1, "null1"))
    until(lambda: pages_for(1)) or scene("no page")
    settle(c, 1)
    repair = w.line("spine1", ops=[op(P(1), ["eth1"])])
    if CONTROL:
        c.http("POST", "/v1/changes?if_safe=true", [repair])
        answer = json.loads(c.http("POST", "/v1/wait", [{"switch": "spine1", "seq": repair["seq"]}])[1])
    else:
        c.submit([repair], "--if-safe")
        time.sleep(float(os.environ.get("PAUSE", 0.5)))
        answer = c.json("wait", "spine1", repair["seq"])[0]
    answer["install"] == "clear" or scene(f"not clear: {answer}")
    settle(c)
    if pages_for(1) or not CONTROL:
        break
    c.must("confirm", "spine1", repair["seq"])
    w.tables["spine1"][P(1)] = ["eth1"]
until(lambda: c.status().get("overdue"), 40, 1) or say("the repair never became overdue")
settle(c, 4)
finish(not pages_for(1), f"the repair was waited for, is overdue and unconfirmed; `faults` exits with {c.run('faults')[0]}, and these fire: {brief(listed())}")
