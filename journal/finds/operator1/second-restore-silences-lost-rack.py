"""If an older backup was restored first, the right backup's lost rack stops paging.

Monday's backup is healthy. A rack is then lost everywhere, and pages. Tuesday's backup has that. Every disk is lost.
Monday's is restored by mistake, and then Tuesday's, as the manual says. All switches resync, without the rack.
The page is resolved, and `faults` is clean.

--control restores only Tuesday's.
"""
from rig import *

P = "10.1.1.0/24"
base = [it for it in BASE if it["ops"][0]["dst"] != "0.0.0.0/0"]
base += [route(f"leaf{n}", f"10.1.{3 - n}.0/24", ["up1", "up2"]) for n in (1, 2)]
c = Cluster().begin(base)
url, alerts = webhook()
c.must("alerts", "--webhook", url, "--after", "1s")
c.must("faults")


def resync(seq):
    rules = lambda switch: [it["ops"][0] for it in base if it["switch"] == switch and it["ops"][0]["dst"] != P]
    c.must("submit", "--atomic", "-", allow=(0, 1), lines=[
        {"switch": it["name"], "seq": seq, "resync": True, "ops": [{"op": "clear"}] + rules(it["name"])} for it in NETWORK["switches"]])


def firing():
    latest = {it["fingerprint"]: it for it in alerts if it["labels"]["alertname"] == "HopcheckFault"}
    return [(it["labels"]["severity"], it["annotations"]["summary"]) for it in latest.values() if it["status"] == "firing"]


c.must("log", "backup", "--config", "cluster.toml", "monday")
resync(1)
until(firing) or scene("the loss doesn't page")
c.run("faults")
c.must("log", "backup", "--config", "cluster.toml", "tuesday")
c.kill(*c.logs)
shutil.rmtree("log2"), shutil.rmtree("log3")
for backup in ["monday"] * (not CONTROL) + ["tuesday"]:
    c.stop(*c.logs)
    c.restore(backup)
    c.start(*c.logs)
    c.whole() or scene("the restored cluster isn't whole")
    c.run("faults")
    if backup == "monday":
        c.must("submit", "-", lines=[route("border", "10.1.2.0/24", ["down1", "down2"], 1)])
        time.sleep(7)
resync(2)
time.sleep(12)
say("faults:", c.run("faults")[1][:80], "firing:", firing())
finish(not firing(), "whether the lost rack still pages")
