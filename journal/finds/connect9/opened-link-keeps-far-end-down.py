"""leaf1's up2 is shut, so its far end on spine2 has no carrier, and is recorded as down too. A static route there is a black hole.
The gate calls the opening of up2 `safe`, since the far end stays down in the model. Really it comes up, and packets loop.
--control opens both ends in one atomic step. --no-agents has an import alone."""
from lab import *
fabric()
for r, via in (("leaf1", "10.2.11.1"), ("spine1", "10.2.21.2"), ("leaf2", "10.2.22.1"), ("spine2", "10.2.12.2")): sh(r, f"ip route add 10.7.0.0/24 via {via}")
def shut(): sh("leaf1", "sysctl -qw net.ipv6.conf.all.keep_addr_on_down=1; ip link set up2 down"); time.sleep(2)
if "--no-agents" in sys.argv: shut(); cluster()
else: cluster(); agents(*ROUTERS); shut(); time.sleep(1)
need(not loops("10.7.0.1"), "it loops already")
ends = [("leaf1", "up2")] + [("spine2", "dn1")] * CONTROL
r = hc("submit", "--if-safe", "--json", *["--atomic"] * CONTROL, "-", input="".join(json.dumps({"switch": s, "ops": [{"op": "set_port", "port": p, "up": True}]}) + "\n" for s, p in ends))
need(r.stdout, r.stderr); v = json.loads(r.stdout.splitlines()[0]); print("the gate:", brief(v))
sh("leaf1", "ip link set up2 up")
need(until(lambda: loops("10.7.0.1"), 8), "no real loop"); print("real packets loop")
finish(not v.get("recorded"))
