"""gate.md's way out of an inverse's `gate_again`, with real agents."""
from lab import *
RACK, VIA = "10.1.2.0/24", {"up1": "10.2.11.1", "up2": "10.2.12.1"}
fabric(); cluster(); agents("leaf1", "spine1"); watch()
undo = lambda sw, seq, *f: json.loads(hc("undo", "--json", *f, sw, str(seq)).stdout)["seq"]
def wait(sw, seq):
    t = time.time(); r = hc("wait", sw, str(seq)); print(f"  wait {sw} {seq}: {r.stdout.strip()} {time.time() - t:.2f}"); return r.returncode == 0
put = lambda port: sh("leaf1", f"ip route replace {RACK} via {VIA[port]}")
for flags in ((), ("--not-installed",)):
  for regate in (1, 0):
    print(flags, regate)
    x = passed("leaf1", route(RACK, "up2")); wait("leaf1", x); put("up2"); time.sleep(.5)
    p = passed("spine2", route("10.1.2.0/25", "dn2")); wait("spine2", p)
    i = undo("leaf1", x); time.sleep(.3); undo("spine2", p, "--not-installed")
    if not wait("leaf1", i):
        i2 = undo("leaf1", i, *flags)
        if not regate: time.sleep(1); wait("leaf1", i2)
        i = passed("leaf1", route(RACK, "up1")); wait("leaf1", i)
    y = passed("spine2", route("10.1.2.128/25", "dn2")); w = waiter("spine2", y); time.sleep(1.5); print("  behind, too early:", w.poll())
    put("up1"); time.sleep(1); print("  behind:", w.poll(), w.poll() is not None and w.stdout.read()); undo("spine2", y, "--not-installed")
    print("  ", [it for it in hc("show", "leaf1").stdout.splitlines() if RACK in it])
time.sleep(6); print(doubted(), log("leaf1")[-600:], hc("status").stdout[-400:])
