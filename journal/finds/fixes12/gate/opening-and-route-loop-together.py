"""script BINARY [--control] [--plan]. Real kernels, with an agent on each router. leaf1's up2 is shut, so spine2's dn1 has no carrier.
spine2's static route for 10.7.0.0/24 is by dn1, and leaf1 has none. The opening of up2 is safe alone, and so is leaf1's new route by spine1. Together they loop.
The route is judged on top of the opening with the far end still down, so the gate records both.
With --plan, a third change on spine1 makes the end state safe, and `plan` lets the other two go before it.
The control sends the route first, and the opening is turned down."""
from lab import *
fabric()
for r, via in (("spine1", "via 10.2.21.2"), ("leaf2", "via 10.2.22.1"), ("spine2", "via 10.2.12.2")):
    sh(r, f"ip route add 10.7.0.0/24 {via}")
time.sleep(2); cluster(); agents(*ROUTERS)
sh("leaf1", "sysctl -qw net.ipv6.conf.all.keep_addr_on_down=1; ip link set up2 down"); time.sleep(3)
lines = [{"switch": "leaf1", "ops": [{"op": "set_port", "port": "up2", "up": True}]},
         {"switch": "leaf1", "ops": [{"op": "set_route", "dst": "10.7.0.0/24", "action": {"ports": ["up1"]}}]}][::-1 if CONTROL else 1]
if "--plan" in sys.argv: lines.append({"switch": "spine1", "ops": [{"op": "set_route", "dst": "10.7.0.0/24", "action": "discard"}]})
text = "".join(json.dumps(it) + "\n" for it in lines)
for name, words in (("plan", ["plan"]), ("dry run", ["submit", "--dry-run"]), ("atomic dry run", ["submit", "--dry-run", "--atomic"]), ("gate", ["submit", "--if-safe"])):
    r = hc(*words, "-", input=text); print(f"{name}: exit {r.returncode}\n{r.stdout}{r.stderr}")
    if name == ("plan" if "--plan" in sys.argv else "gate"): break
sh("leaf1", "ip link set up2 up; ip route replace 10.7.0.0/24 via 10.2.11.1")
need(until(lambda: any(loops(f"10.7.0.{i}") for i in range(1, 6)), 12), "no real loop"); print("real packets loop")
rounds = [json.loads(it) for it in r.stdout.splitlines() if '"round"' in it]
last = lambda switch: max(it["meta"]["round"] for it in rounds if it["switch"] == switch)
finish(r.returncode != 0 or bool(rounds) and last("spine1") < last("leaf1"))
