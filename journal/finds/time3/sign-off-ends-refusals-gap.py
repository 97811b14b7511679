"""A source's report is refused (an undo has its seq), and it then signs off. --control: it goes on reporting, and resyncs."""
from common import *
def scene(c):
    begin(c); gate_cut_undo(c); then = now_us(); time.sleep(0.2)
    need(c.change("border", route(P, ["down1", "down2"]), timed=True).get("reason") == "stale", "no suspicion"); time.sleep(1)
    need(c.change("spine1", route(P, ["eth2"]), time_us=then)["result"] == "refused", "not refused")
    if CONTROL: c.catch_up("spine1")
    else: c.http("/v1/progress", [{"switch": "spine1", "seq": 2, "time_us": now_us(), "sign_off": True}])
    time.sleep(3); c.say("blind:", c.status().get("blind_spots"), "sources:", c.status()["sources"])
    c.change("spine1", *table("spine1"), route(P, ["eth2"]), resync=True, timed=True); c.catch_up("spine1"); c.settle(8)
    return not loops(c) and c.notices("withdrawn")
main(scene)
