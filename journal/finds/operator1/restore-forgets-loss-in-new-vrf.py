"""A lost prefix stops paging for good after a restore, if its VRF was added since the backup.

The VRF blue is added after the backup, with two racks. One is lost everywhere, and pages. The backup is restored, and
two log nodes keep their disks. The manual's steps follow in their order: the switches resync what the network has
(4), and the edit is repeated (5). The switches then send blue's tables too. The rack is still lost, and nothing pages.

--control repeats the edit before the resyncs.
"""
from rig import *

P = "10.1.1.0/24"
base = [it for it in BASE if it["ops"][0]["dst"] != "0.0.0.0/0"]
base += [route(f"leaf{n}", f"10.1.{3 - n}.0/24", ["up1", "up2"]) for n in (1, 2)]
blue = [{**it, "ops": [{**it["ops"][0], "vrf": "blue"}]} for it in base]
broken = base + [it for it in blue if it["ops"][0]["dst"] != P]
c = Cluster().begin(base)
url, alerts = webhook()
c.must("alerts", "--webhook", url, "--after", "1s")
c.must("faults")
add_vrf = lambda: c.must("edit", "-", lines=[{"edits": [{"op": "add_vrf", "vrf": "blue"}]}])


def resync(seq, tables):
    c.must("submit", "--atomic", "-", allow=(0, 1), lines=[
        {"switch": name, "seq": seq, "resync": True, "ops": [{"op": "clear"}] + [it["ops"][0] for it in tables if it["switch"] == name]}
        for name in (it["name"] for it in NETWORK["switches"])])
    c.run("faults")


def firing():
    latest = {it["fingerprint"]: it for it in alerts if it["labels"]["alertname"] == "HopcheckFault"}
    return [it["annotations"]["summary"] for it in latest.values() if it["status"] == "firing"]


c.must("log", "backup", "--config", "cluster.toml", "backup")
add_vrf()
resync(1, base + blue)
resync(2, broken)
until(firing) or scene("the loss doesn't page")
time.sleep(1)
c.stop(*c.logs)
c.restore("backup")
c.start(*c.logs)
c.whole() or scene("the restored cluster isn't whole")
time.sleep(3)
CONTROL and add_vrf()
resync(3, base)
CONTROL or add_vrf()
resync(4, broken)
time.sleep(12)
say("faults:", c.run("faults")[1][:70], "firing:", firing())
finish(not firing(), "whether the lost rack still pages")
