"""If a switch was blind when the backup was taken, a late copy of a timed resync that the restore lost ends its blind spot.

border has a refused report at the backup. It then resyncs (timed), and moves a route to spine1 alone. After the restore, that old resync comes
again, as from a sender that retries. border is trusted with tables that it no longer has, and the gate passes a real loop.
--control: border wasn't blind at the backup, so the resync is seen to be old.
"""
from rig import *
c = Cluster().begin()
P = "10.1.1.0/24"
if not CONTROL:
    c.submit([route("border", "nonsense", ["isp"], 1)])
c.must("log", "backup", "--config", "cluster.toml", "backup")
ops = [op for line in BASE + [route("border", P, ["down2"])] if line["switch"] == "border" for op in line["ops"]]
resync = {"switch": "border", "seq": 10, "resync": True, "time_us": int(time.time() * 1e6), "ops": [{"op": "clear"}] + ops}
c.must("submit", "-", lines=[resync])
c.must("submit", "-", lines=[route("border", P, ["down1"], 11, time_us=int(time.time() * 1e6))])
time.sleep(3)
c.stop(*c.logs), c.restore("backup"), c.start(*c.logs)
c.whole() or scene("not whole")
for name in ("leaf1", "leaf2", "spine1", "spine2"):
    c.must("submit", "-", lines=[{"switch": name, "seq": 20, "resync": True, "ops": [{"op": "clear"}] + [op for it in BASE if it["switch"] == name for op in it["ops"]]}])
c.submit([resync])[0].get("position") or scene("the copy wasn't recorded")
say("blind:", c.status().get("blind_spots"))
verdict = c.submit([route("spine1", P, ["eth3"])], "--if-safe")[0]
finish(verdict["recorded"], f"spine1 -> border, which really points at spine1: {verdict}")
