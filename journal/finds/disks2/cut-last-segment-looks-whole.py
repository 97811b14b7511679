"""After a clean stop, a sole log node's last segment loses its last 4 KiB. The start takes that for a torn write, and serves the log as whole,
with no blind spot (D8, D2). --control zeroes a block in the middle, and the node then waits.
"""
from rig import *
import glob
HOW = os.environ.get("HOW", "stopped")
c = Cluster(logs=1, extra="[log]\nscrub_every_s = 1\n")
c.start()
until(c.leader, 30) or scene("no leader")
c.must("load", "-", lines=BASE)
for seq in range(1, 101):
    c.http("POST", "/v1/changes", [route("leaf1", f"10.1.1.{seq}/32", ["hosts"], seq)])
[last] = c.submit([route("spine1", "10.9.0.0/24", ["eth2"], 1)])
def damage():
    path = [it for it in sorted(glob.glob("log1/log/segments/*")) if open(it, "rb").read().strip(b"\0")][-1]
    with open(path, "r+b") as file:
        length = len(file.read().rstrip(b"\0"))
        file.seek(length // 3 if CONTROL else length - 4096); file.write(bytes(4096)); file.flush(); os.fsync(file.fileno())
if HOW == "stopped":
    c.stop(); damage()
else:
    damage()
    until(lambda: "is damaged" in open("log1.out").read(), 15) or scene("the scrub found nothing")
    say("before the restart:", c.run("log", "status", "--config", "cluster.toml")[1])
    c.stop()
c.start()
until(c.leader, 8)
say("after it:", c.run("log", "status", "--config", "cluster.toml")[1])
cut = c.cut(5)
say("acknowledged through", last["position"], "; the cut:", cut, "; audit exits with", c.run("audit", seconds=5)[0])
finish(cut.get("position", 1e9) < last["position"], "whether a log that lacks acknowledged changes is served")
