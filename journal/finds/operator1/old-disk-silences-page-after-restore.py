"""A log node that has been down since before the backup overrules the backup on what was expected.

spine1 has an expected null route for a rack. log3 goes down. The null route is taken out. Later it comes back by
mistake, and pages. A backup is taken, the other two disks are lost, and the backup is restored. log3 starts again.
Its old copy of the alerts counts as newer than the backup, so the page is resolved, and the fault stands unpaged.

--control empties log3's folder first.
"""
from rig import *

P = "10.1.1.0/24"
c = Cluster().begin()
url, alerts = webhook()
c.must("alerts", "--webhook", url, "--after", "1s")


def firing():
    latest = {it["fingerprint"]: it for it in alerts if it["labels"]["alertname"] == "HopcheckFault"}
    return [it["annotations"]["summary"] for it in latest.values() if it["status"] == "firing"]


c.must("submit", "-", lines=[route("spine1", P, "discard", 1, expect=[{"kind": "black_hole", "match": {"dst": P}}])])
c.run("faults")
time.sleep(1.5)
c.stop("log3")
c.must("submit", "-", lines=[route("spine1", P, ["eth1"], 2)])
c.must("faults")
c.must("submit", "-", lines=[route("spine1", P, "discard", 3)], allow=(1,))
until(firing) or scene("the mistake doesn't page")
c.run("faults")
c.must("log", "backup", "--config", "cluster.toml", "backup")
c.kill("log1", "log2")
shutil.rmtree("log2")
if CONTROL:
    shutil.rmtree("log3")
c.restore("backup")
c.start(*c.logs)
c.whole() or scene("the restored cluster isn't whole")
tables = BASE + [route("spine1", P, "discard")]
c.must("submit", "-", lines=[
    {"switch": switch, "seq": 9, "resync": True, "ops": [{"op": "clear"}] + [it["ops"][0] for it in tables if it["switch"] == switch]}
    for switch in (it["name"] for it in NETWORK["switches"])])
time.sleep(15)
faults = c.json("faults")
faults or scene("the fault is gone")
say("faults:", [{key: it.get(key) for key in ("cause", "pages", "expected")} for it in faults], "firing:", firing())
finish(not firing(), "whether the unexpected null route still pages")
