"""After a recovery that lost nothing, a node that returns with its old disk pages a prefix that was retired.

A rack is withdrawn everywhere, and pages. log3 goes down. The operator retires the prefix by waiving it once, as the
manual says, and the page ends. Then the other two restart, so the log must be recovered. Nothing is lost, all switches
resync, and all is quiet. When log3's machine is repaired and starts, the retired prefix pages again, as critical.

--control empties log3's folder before it starts.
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


resync(1)
until(firing) or scene("the loss doesn't page")
c.run("faults")
time.sleep(1)
c.stop("log3")
c.must("waive", "--kind", "black_hole", "--match", json.dumps({"dst": P}), "--reason", "retired", "--for", "2s")
time.sleep(4)
until(lambda: not firing()) or scene("the waiver doesn't retire it")
c.must("faults")
c.stop("log1", "log2")
c.must("log", "recover", "--config", "cluster.toml", "--name", "log1", "--give-up", "log2,log3")
# A recovered log waits unless those given up are a minority, so an empty disk stands in for a while.
os.rename("log3", "old-log3")
c.start(*c.logs)
until(lambda: c.status().get("restores")) or scene("it wasn't recovered")
resync(2)
time.sleep(5)
c.must("faults")
firing() and scene("it pages before log3 is back")
c.stop("log3")
shutil.rmtree("log3")
if not CONTROL:
    os.rename("old-log3", "log3")
c.start("log3")
c.whole() or scene("log3 doesn't join")
time.sleep(10)
say("firing:", firing())
finish(bool(firing()), "whether the retired prefix pages again")
