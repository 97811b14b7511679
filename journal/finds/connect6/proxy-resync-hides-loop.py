"""A variant of connect1's cut-off-proxy-hides-loop. An observing proxy passes over 1,000 writes to a while the log is down for some seconds.
The next two make a loop for a second. One untimed resync stands for them, with no gap, and `watch` says nothing of that time.

--control: only 100 writes come before. With RESTART=1 there are none, but the proxy restarts in the outage."""
from rig import *

RESTART = os.environ.get("RESTART")
cluster(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("b", RACK, ["to-a"]), rule("c", RACK, ["hosts"]), rule("c", "10.8.0.0/16", ["hosts"])])
other = lambda turn: route("10.8.0.0/16", 2) if turn % 2 else route("10.8.0.0/16", 1)
a, b = P4Switch(ROUTER, [route(RACK, 2), other(1)], device=1), P4Switch(ROUTER, [route(RACK, 1), other(1)], device=2)
switches = [a.config("a", {1: "to-b", 2: "to-c"}), b.config("b", {1: "to-a", 2: "to-c"})]
first = proxy(switches, ROUTER_MAPPING, late_write_ms=1000)
seen = len(watched())
for name in LOGS:
    stop(name)
if RESTART and not CONTROL:
    first.terminate(), first.wait()
    proxy(switches, ROUTER_MAPPING, late_write_ms=1000, wait=False)
    time.sleep(2)
controller = Controller(1)
for turn in range(0 if RESTART else 100 if CONTROL else 1100):
    need(controller.write(MODIFY, other(turn)) == "OK", "a write failed")
for port in (1, 2):
    need(controller.write(MODIFY, route(RACK, port)) == "OK", "a write failed")
    time.sleep(1)
for name in LOGS:
    start(name)
need(until(lambda: is_whole() and not blind(), 40), "it stayed blind")
time.sleep(6)
lines = watched()[seen:]
told = [it for it in lines if it.get("result") != "safe" or it.get("unchecked")]
# A slow write's own doubt is about its own route only.
told = [it for it in told if "just when" not in str(it.get("meta"))]
print(len(lines), "lines, of which these aren't safe:", *map(brief, told), "The last:", *(brief(it) + str(it.get("meta")) for it in lines[-2:]), sep="\n")
verdict(not told, "a real loop of a second was never told of, nor was its time called unchecked")
