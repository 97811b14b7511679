"""A drill's practice outage pages the real webhook, as critical and for good, once the same machines take over.

A standby site restores a backup with --drill, and somebody practises an outage: 10.77.0.0/24, which the real network
never had, is announced and withdrawn. Later the real site is lost, and the standby restores the same backup with
--take-over, just as the manual says: one node's data_dir is moved away, and the others set theirs aside.
Every switch resyncs, and the audit is clean. But the real pager gets a critical HopcheckFault for 10.77.0.0/24.

--control empties the other two data folders before the take-over.
"""
from rig import *

base = [it for it in BASE if it["ops"][0]["dst"] != "0.0.0.0/0"]
base += [route(f"leaf{n}", f"10.1.{3 - n}.0/24", ["up1", "up2"]) for n in (1, 2)]
c = Cluster().begin(base)
url, alerts = webhook()
c.must("alerts", "--webhook", url, "--after", "1s")
c.must("audit")
c.must("log", "backup", "--config", "cluster.toml", DIR + "/backup")
c.stop()

os.mkdir("standby")
os.chdir("standby")
Cluster.port = staticmethod(lambda name, real=Cluster.port: real(name) + 1000)
c = Cluster()


def resync():
    for switch in (it["name"] for it in NETWORK["switches"]):
        ops = [{"op": "clear"}] + [it["ops"][0] for it in base if it["switch"] == switch]
        c.must("submit", "-", lines=[{"switch": switch, "seq": 1, "resync": True, "ops": ops}])


c.must("log", "restore", "--config", "cluster.toml", "--name", "log1", "--drill", DIR + "/backup")
c.start()
c.whole() or scene("the drill isn't whole")
resync()
P, ways = "10.77.0.0/24", [("leaf1", "hosts"), ("spine1", "eth1"), ("spine2", "eth1"), ("border", "down1"), ("leaf2", "up1")]
c.must("submit", "--atomic", "-", lines=[route(switch, P, [port], 2) for switch, port in ways])
c.must("faults")
c.must("submit", "--atomic", "-", allow=(1,), lines=[{"switch": it, "seq": 3, "ops": [{"op": "delete_route", "dst": P}]} for it, _ in ways])
time.sleep(4)
alerts and scene("the drill itself has posted")

c.stop()
if CONTROL:
    shutil.rmtree("log2"), shutil.rmtree("log3")
c.restore(DIR + "/backup", "log1", "--take-over")
c.start()
c.whole() or scene("the take-over isn't whole")
resync()
c.must("audit")
time.sleep(15)
state = {it["fingerprint"]: it for it in alerts if it["labels"]["alertname"] == "HopcheckFault"}
fired = [it for it in alerts if it["labels"]["alertname"] == "HopcheckFault" and it["status"] == "firing"]
for it in state.values():
    say(it["status"], it["labels"], it["annotations"])
say("faults:", c.run("faults"))
finish(bool(fired), "whether the real pager hears of the drill's practice outage")
