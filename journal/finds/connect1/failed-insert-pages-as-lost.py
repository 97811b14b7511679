"""In `enforce`, a new rack's route fails on its switch, whose table is full. The proxy undoes it. A prefix that no switch ever had
then pages as a critical outage. --control: `observe`."""
from rig import *

up(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("b", RACK, ["to-c"])])
c = P4Switch(ROUTER, [route(RACK, 9)])
proxy([c.config("c", {9: "hosts"})], ROUTER_MAPPING, mode="observe" if CONTROL else "enforce")
alerts, c.update = pager(), lambda *_: 8
controller = Controller()
answer = controller.write(INSERT, route("10.7.0.0/24", 9))
need(answer == "RESOURCE_EXHAUSTED", answer + controller.why)
time.sleep(20)
print(*map(brief, watched()), sep="\n")
pages = [(it["labels"]["severity"], it["annotations"]["summary"]) for it in firing(alerts)]
verdict(pages, f"a prefix that was never installed pages: {pages}")
