"""The sources' clocks are an hour fast, so the cluster's time moves up. All nodes are stopped, the clocks are put right, and the nodes start again.
Every clock is now right. 10 s later (--long: 70 s) a prompt report makes a loop of 0.3 s. --control deletes the nodes' `time` files meanwhile."""
from common import *
import glob
def scene(c):
    begin(c); c.sources.update(dict.fromkeys(SWITCHES, 3600 * 10**6)); need(wait(10, lambda: c.status()["time"]["lead_us"] > 10**9), "no lead"); time.sleep(2)
    def meanwhile():
        c.sources.update(dict.fromkeys(SWITCHES, 0)); time.sleep(1)
        if CONTROL: [os.remove(it) for it in glob.glob(c.dir + "/c/*/time")]
    meanwhile() if flag("norestart") else c.restart_all(0, meanwhile)
    for _ in range(7 if flag("long") else 1): time.sleep(10); s = c.status(); c.say(s["time"], len(s["stale"]), "stale")
    v = c.change("spine1", unroute(Q), timed=True); time.sleep(0.3); c.change("spine1", route(Q, ["eth2"]), timed=True)
    c.say(c.cli("submit", "--if-safe", "-", stdin=json.dumps({"switch": "border", "ops": [route(P, ["down2"])]}) + "\n")); time.sleep(2)
    return loops(c) and not v.get("unchecked")
main(scene)
