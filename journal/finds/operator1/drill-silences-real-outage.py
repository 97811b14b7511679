"""An `expect` that was tried in a drill silences a real fault, once the drill's machines take over.

A standby site restores a healthy backup with --drill, and somebody tries an expected null route on spine1 there.
Later the real spine1 gets that null route by mistake, the real site is lost, and the standby restores the backup with
--take-over, as the manual says. spine1's resync is `unsafe` and not expected, `faults` lists it, and it never pages.

--control empties the other two data folders before the take-over.
"""
from rig import *

P = "10.1.1.0/24"
base = [it for it in BASE if it["ops"][0]["dst"] != "0.0.0.0/0"]
base += [route(f"leaf{n}", f"10.1.{3 - n}.0/24", ["up1", "up2"]) for n in (1, 2)]
broken = base + [route("spine1", P, "discard")]


def resync(tables, seq, **more):
    lines = [{"switch": switch, "seq": seq, "resync": True, **more,
              "ops": [{"op": "clear"}] + [it["ops"][0] for it in tables if it["switch"] == switch]}
             for switch in (it["name"] for it in NETWORK["switches"])]
    c.must("submit", "-", lines=lines, allow=(0, 1))


def firing():
    latest = {it["fingerprint"]: it for it in alerts if it["labels"]["alertname"] == "HopcheckFault"}
    return [it["annotations"]["summary"] for it in latest.values() if it["status"] == "firing"]


c = Cluster().begin(base)
url, alerts = webhook()
c.must("alerts", "--webhook", url, "--after", "1s")
c.must("faults")
c.must("log", "backup", "--config", "cluster.toml", DIR + "/backup")
c.stop()

os.mkdir("standby")
os.chdir("standby")
Cluster.port = staticmethod(lambda name, real=Cluster.port: real(name) + 1000)
c = Cluster()
c.must("log", "restore", "--config", "cluster.toml", "--name", "log1", "--drill", DIR + "/backup")
c.start()
c.whole() or scene("the drill isn't whole")
resync(base, 2)
c.must("submit", "-", lines=[route("spine1", P, "discard", 3, expect=[{"kind": "black_hole", "match": {"dst": P}}])])
c.run("faults")
time.sleep(2)
c.stop()

if CONTROL:
    shutil.rmtree("log2"), shutil.rmtree("log3")
alerts.clear()
c.restore(DIR + "/backup", "log1", "--take-over")
c.start()
c.whole() or scene("the take-over isn't whole")
resync(broken, 2)
time.sleep(20)
say("faults:", c.run("faults"))
say("firing:", firing())
finish(not firing(), "whether the real outage pages after the take-over")
