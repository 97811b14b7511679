"""In `observe`, a prefix is retired with `hopcheck-expect`, behind 1,000 other writes in an outage of the log. The proxy replaces that report
by a resync with no `expect`, so the retired prefix pages as critical. --control: only 100 other writes."""
from rig import *

cluster(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("b", RACK, ["to-c"])] + [rule(it, "10.8.0.0/24", "deliver") for it in "ab"])
c = P4Switch(ROUTER, [route(RACK, 9), route("10.8.0.0/24", 2)])
proxy([c.config("c", {1: "to-a", 2: "to-b", 9: "hosts"})], ROUTER_MAPPING)
alerts, controller = pager(), Controller()
for name in LOGS:
    stop(name)
for turn in range(100 if CONTROL else 1000):
    need(controller.write(MODIFY, route("10.8.0.0/24", 1 + turn % 2)) == "OK", "a write failed")
expect = json.dumps([{"kind": "black_hole", "match": {"dst": RACK}}])
need(controller.write(DELETE, route(RACK, 9), metadata=[("hopcheck-expect", expect)]) == "OK", "the deletion failed")
for name in LOGS:
    start(name)
time.sleep(25)
print(*[brief(it) for it in watched() if kinds(it)], sep="\n")
pages = [(it["labels"]["severity"], it["annotations"]["summary"]) for it in firing(alerts) if it["labels"]["alertname"] == "HopcheckFault"]
verdict(pages, f"an expected loss pages: {pages}")
