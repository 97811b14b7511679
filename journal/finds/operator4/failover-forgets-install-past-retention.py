"""A failover forgets an awaited, unconfirmed install whose step retention has dropped. A change that loops without it is then `clear`.

The history is at `max_mib`. border's move from spine1 to spine2 is gated and clear. Its install is slow, so its sender waits again, as the
manual says, and then dies. The leader is restarted cleanly. The change should become overdue. Instead spine1 -> border is clear.
--control: no restart. REWIND_S=60 uses the default rewind window, and takes two minutes.
"""
from rig import *
c = Cluster(extra=f"[log]\nsnapshot_after_kib = 256\n[retention]\nmax_mib = 1\n[time]\nrewind_s = {os.environ.get('REWIND_S', 1)}\n").begin()
P = "10.9.0.0/24"

def gate(line):
    verdict = c.submit([line], "--if-safe")[0]
    return verdict if verdict.get("recorded") else scene(f"not recorded: {verdict}")

c.submit([route("leaf1", P, ["hosts"], 1), route("spine1", P, ["eth1"], 1), route("spine2", P, ["eth1"], 1), route("border", P, ["down1"], 1)], "--atomic")
first, seq = gate(route("border", P, ["down2"])), 0
while c.status()["retained_from"] < first["position"] + 600:
    c.must("wait", "border", first["seq"])
    c.http("POST", "/v1/changes", [route("leaf2", f"10.1.2.{n}/32", ["hosts"], seq + n + 1, meta={"pad": os.urandom(500).hex()}) for n in range(50)])
    seq += 50
    time.sleep(0.05)
say(c.must("wait", "border", first["seq"]))
if not CONTROL:
    leader = c.leader()
    c.stop(leader), c.start(leader)
    c.whole() or scene("not whole")
time.sleep(32)
say("overdue:", c.status().get("overdue"))
status, out = c.run("wait", "spine1", gate(route("spine1", P, ["eth3"]))["seq"])
status in (0, 3) or scene(out)
finish(status == 0, "border still points at spine1, nobody has confirmed otherwise, and: " + out)
