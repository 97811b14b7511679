"""The gate passes a route's deletion (or what follows it), and real packets then loop by a route that it hid. Real agents run.

(default)  The backup has the same next hop, as while a static route and a daemon's stand side by side.
--table    The hidden route is in `main`, behind a table that an `ip rule` for all packets asks first.
--inner    As --table, but the hidden route is a longer one inside the deleted prefix.
--default  The route is a null default route, which hides a floating default. Its deletion expects a black hole, but no loop.
--control  There is no hidden route.
"""
from lab import *
flags = sys.argv[2:]
fabric()
P, dst = "10.1.2.0/25", H2
drop = lambda it: {"op": "delete_route", "dst": it}
if "--table" in flags or "--inner" in flags:
    sh("spine1", f"ip rule add pref 100 lookup 100; ip route add {P} via 10.2.21.2 table 100")
    hidden = ("spine1", f"ip route add {'10.1.2.0/26' if '--inner' in flags else P} via 10.2.11.2")
    steps = [("spine1", drop(P), f"ip route del {P} table 100")]
elif "--default" in flags:
    dst = "198.51.100.1"
    sh("leaf1", "ip route replace default via 10.2.11.1"); sh("spine1", "ip route add blackhole default metric 10")
    hidden = ("spine1", "ip route add default via 10.2.11.2 metric 200")
    steps = [("spine1", drop("0.0.0.0/0"), "ip route del blackhole default metric 10")]
else:
    # leaf1 sends the /25 by spine1 and the /24 by spine2. The /25 is withdrawn, and spine1 is then drained by way of leaf1.
    sh("spine2", "ip route replace 10.1.2.0/24 via 10.2.22.2")
    sh("leaf1", f"ip route replace 10.1.2.0/24 via 10.2.12.1; ip route add {P} via 10.2.11.1")
    hidden = ("leaf1", f"ip route add {P} via 10.2.11.1 metric 200")
    steps = [("leaf1", drop(P), f"ip route del {P}"), ("spine1", route(P, "dn1"), f"ip route add {P} via 10.2.11.2")]
if not CONTROL: sh(*hidden)
cluster()
if "--no-agents" not in flags: agents(*ROUTERS)
need(ping() and trace() == "delivered" and not loops(dst), "unhealthy at the start")
for switch, op, command in steps:
    verdict = gate(switch, op, **({"expect": [{"kind": "black_hole"}]} if "--default" in flags else {}))
    print("  the gate:", op, "->", brief(verdict), "recorded:", verdict.get("recorded"))
    if not verdict.get("recorded"): finish(not CONTROL)
    w = hc("wait", switch, str(verdict["seq"])); print("  wait:", w.stdout.strip())
    if w.returncode: finish(not CONTROL)
    sh(switch, command); time.sleep(.5)
    hc("confirm", switch, str(verdict["seq"]))
real = loops(dst)
print("  a real packet loops:", real, "; trace now says", trace(dst))
finish(not real)
