"""After a restore, a mix of one switch's present tables and another's from the backup pages as a critical loop.

Since the backup, 10.9.0.0/24 has moved, safely: first spine1 stopped sending it to leaf1, and then leaf1 began to send
it to spine1. The backup is restored. leaf1 resyncs first, while spine1 is still a blind spot with the backup's tables.
A critical HopcheckFault fires for a loop between the two, which never existed.

--control has spine1 resync first, and leaf1 be the slow one.
"""
from rig import *

P = "10.9.0.0/24"
c = Cluster().begin(BASE + [route("spine1", P, ["eth1"]), route("leaf1", P, ["up2"])])
url, alerts = webhook()
c.must("alerts", "--webhook", url, "--after", "2s")
c.must("faults")
c.must("log", "backup", "--config", "cluster.toml", "backup")
moves = [route("spine1", P, ["eth3"], 1), route("leaf1", P, ["up1"], 1)]
for line in moves:
    c.must("submit", "-", lines=[line])
c.must("faults")
c.stop(*c.logs)
c.restore("backup")
c.start(*c.logs)
c.whole() or scene("the restored cluster isn't whole")


def resync(switch):
    ops = [{"op": "clear"}] + [it["ops"][0] for it in BASE + moves if it["switch"] == switch]
    c.must("submit", "-", lines=[{"switch": switch, "seq": 2, "resync": True, "ops": ops}], allow=(0, 1))


first, slow = ("spine1", "leaf1") if CONTROL else ("leaf1", "spine1")
for switch in (first, "leaf2", "spine2", "border"):
    resync(switch)
time.sleep(8)
blind = [(it["switch"], it["cause"]) for it in c.status()["blind_spots"]]
blind == [(slow, "restored")] or scene(f"the blind spots are {blind}")
resync(slow)
c.must("audit")
time.sleep(2)
fired = [it for it in alerts if it["labels"]["alertname"] == "HopcheckFault" and it["status"] == "firing"]
for it in fired:
    say(it["labels"], it["annotations"]["summary"])
finish(bool(fired), "whether a loop that never existed pages after a restore")
