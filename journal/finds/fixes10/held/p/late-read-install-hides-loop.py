"""X (leaf1 goes by spine2) is clear. leaf1's agent stalls for 0.4 s. Meanwhile spine1, which has an agent too, turns back to leaf1, so packets loop for 0.1 s until X is installed.
leaf1 then adds one unrelated route. `watch` must tell of the loop, or doubt that time for those packets. --control: no unrelated route."""
from lab import *
fabric()
nets = [f"10.40.{i}.0/24" for i in range(6)]
for d in nets:
    for r, via in (("leaf1", "10.2.11.1"), ("spine1", "10.2.21.2"), ("spine2", "10.2.22.2"), ("leaf2", "10.1.2.10")): sh(r, f"ip route add {d} via {via}")
cluster(); agents("leaf1", "spine1"); watch(); hidden = 0
def batch(r):
    p = subprocess.Popen(["nsenter", f"--net=/run/netns/{r}", "ip", "-batch", "-"], stdin=subprocess.PIPE, text=True, start_new_session=True); PROCS.append(p)
    return lambda line: print(line, file=p.stdin, flush=True)
leaf, spine = batch("leaf1"), batch("spine1")
for i, d in enumerate(nets):
    x = passed("leaf1", route(d, "up2")); need(hc("wait", "leaf1", str(x)).returncode == 0, "not clear"); time.sleep(.5); before = len(verdicts("watch"))
    AGENTS["leaf1"].send_signal(signal.SIGSTOP); time.sleep(.1)
    spine(f"route replace {d} via 10.2.11.2"); time.sleep(.1); leaf(f"route replace {d} via 10.2.12.1"); time.sleep(.1)
    CONTROL or leaf(f"route add 10.41.{i}.0/24 via 10.1.1.10"); time.sleep(.1)
    AGENTS["leaf1"].send_signal(signal.SIGCONT); time.sleep(2); new = verdicts("watch")[before:]
    print([(v["switch"], v["seq"], v.get("result"), v.get("reason"), v.get("unchecked")) for v in new])
    hidden += not any(v["switch"] == "spine1" and (v.get("unchecked") or v.get("violations")) for v in new)
print(hidden, "of 6 have no line for spine1's report"); finish(not hidden)
