"""An undo has the seq of a cut-off source's report. The source's NEXT report comes 0.7 s before the one that is refused.
--backlog: it is its queued progress reports, 15 ms apart, that come first. --control: the refused one comes first."""
from common import *
def scene(c):
    begin(c); gate_cut_undo(c); then = now_us(); time.sleep(0.2)
    need(c.change("border", route(P, ["down1", "down2"]), timed=True).get("reason") == "stale", "no suspicion"); time.sleep(1)
    own = lambda: need(c.http("/v1/changes", [{"switch": "spine1", "seq": 2, "time_us": then, "ops": [route(P, ["eth2"])]}])[0]["result"] == "refused", "not refused")
    c.seqs["spine1"] = 2
    if CONTROL: own()
    if flag("backlog"):
        for t in range(then - 900_000, now_us(), 15_000): c.http("/v1/progress", [{"switch": "spine1", "time_us": t, "seq": 1 + (t >= then)}]); time.sleep(0.005)
        c.catch_up("spine1")
    else: c.catch_up("spine1", (now_us(), [route("10.2.2.0/25", ["eth2"])]))
    time.sleep(0.6)
    if not CONTROL: own()
    time.sleep(0.5); c.change("spine1", *table("spine1"), route(P, ["eth2"]), resync=True, timed=True); c.settle(8)
    return not loops(c)
main(scene)
