"""time 3 again: the source's progress comes 0.7 s before the report that is refused, since an undo has its seq. --control: the report comes first."""
from common import *
def scene(c):
    begin(c); gate_cut_undo(c); then = now_us(); time.sleep(0.2)
    need(c.change("border", route(P, ["down1", "down2"]), timed=True).get("reason") == "stale", "no suspicion"); time.sleep(1)
    c.seqs["spine1"] = 2
    if not CONTROL: c.catch_up("spine1"); time.sleep(0.6)
    need(c.http("/v1/changes", [{"switch": "spine1", "seq": 2, "time_us": then, "ops": [route(P, ["eth2"])]}])[0]["result"] == "refused", "not refused")
    c.catch_up("spine1"); time.sleep(0.5)
    c.change("spine1", *table("spine1"), route(P, ["eth2"]), resync=True, timed=True); c.settle(8)
    return not loops(c) and c.notices("withdrawn")
main(scene)
