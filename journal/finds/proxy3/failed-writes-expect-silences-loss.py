"""In `observe`, a proxy starts during an outage of the log. A write with `hopcheck-expect` fails on the switch, so nothing is retired.
Another write, with no `expect`, then loses the rack. The resync has the failed write's `expect`, so nothing pages. --control: the failed write has none.
MODE=long: no restart, but 1,000 earlier writes in the outage, which the last release can run too."""
from rig import *

cluster(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("b", RACK, ["to-c"])] + [rule(it, "10.8.0.0/24", "deliver") for it in "ab"])
c = P4Switch(ROUTER, [route(RACK, 9), route("10.8.0.0/24", 2)])
begin = lambda **more: proxy([c.config("c", {1: "to-a", 2: "to-b", 9: "hosts"})], ROUTER_MAPPING, late_write_ms=1000, **more)
child, alerts = begin(), pager()
time.sleep(3)
for name in LOGS: stop(name)
if os.environ.get("MODE") == "long":
    controller = Controller()
    for turn in range(1000): need(controller.write(MODIFY, route("10.8.0.0/24", 1 + turn % 2)) == "OK", "a write failed")
else:
    child.kill(); child.wait(); begin(wait=False); time.sleep(3); controller = Controller()
expect = json.dumps([{"kind": "black_hole", "match": {"dst": RACK}}])
plain, c.update = c.update, lambda *_: 7
need(controller.write(DELETE, route(RACK, 9), metadata=[] if CONTROL else [("hopcheck-expect", expect)]) == "PERMISSION_DENIED", "it didn't fail")
c.update = plain
need(controller.write(DELETE, route(RACK, 9)) == "OK", "the deletion failed")
for name in LOGS: start(name)
pages = until(lambda: [it["annotations"]["summary"] for it in firing(alerts) if it["labels"]["alertname"] == "HopcheckFault"], 35)
print(*[brief(it) for it in watched()[-2:]], pages, routes_of("c"), sep="\n")
need(RACK not in routes_of("c"), "no resync")
verdict(not pages, "a lost rack doesn't page")
