"""The gateways are down, and an observing proxy passes two writes to a, which make a loop for a second. It is killed, and started again once they are back.
Its resync is followed by the empty report, but `watch` has no `unchecked` line, as docs/proxy.md says it has.
--control: it isn't killed. With MODE=enforce the new proxy enforces, and sends no such report. With ALL=1 all nodes are down."""
from rig import *

cluster(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("b", RACK, ["to-a"]), rule("c", RACK, ["hosts"])])
a = P4Switch(ROUTER, [route(RACK, 2)], device=1)
switches, ALL = [a.config("a", {1: "to-b", 2: "to-c"})], os.environ.get("ALL")
first = proxy(switches, ROUTER_MAPPING, late_write_ms=1000)
down = list(PORTS) if ALL else ["gateway1", "gateway2"]
for name in down:
    stop(name)
controller = Controller(1)
for port in (1, 2):
    need(controller.write(MODIFY, route(RACK, port)) == "OK", "a write failed")
    time.sleep(1)
CONTROL or (first.kill(), first.wait())
for name in down:
    start(name)
need(until(is_whole, 40), "no cluster")
CONTROL or proxy(switches, ROUTER_MAPPING, late_write_ms=1000, mode=os.environ.get("MODE", "observe"))
need(until(lambda: not blind(), 40), "it stayed blind")
background("later.log", "--json", "watch", "--from", 0)
time.sleep(float(os.environ.get("S", 8)))
lines = [json.loads(it) for it in open("later.log") if it.startswith("{")]
print(*(brief(it) + str(it.get("meta", "")) for it in lines), sep="\n")
os.environ.get("V") and print(*run("history")[1], sep="\n")
verdict(all(it.get("result") == "safe" and not it.get("unchecked") for it in lines), "a real loop of a second was never told of, nor was its time called unchecked")
