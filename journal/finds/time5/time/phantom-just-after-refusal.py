"""spine1's report of a route is refused, since an undo has its seq. 0.2 s later the border relies on that route. The source resyncs 1 s after.
The border's change is a firm `unsafe` for a loop that never was. --control: the border's change comes just before the refusal."""
from common import *
def scene(c):
    begin(c); gate_cut_undo(c); then = now_us(); time.sleep(0.2)
    border = lambda: c.change("border", route(P, ["down1", "down2"]), timed=True)
    if CONTROL: border()
    need(c.http("/v1/changes", [{"switch": "spine1", "seq": 2, "time_us": then, "ops": [route(P, ["eth2"])]}])[0]["result"] == "refused", "not refused")
    c.seqs["spine1"] = 2; c.catch_up("spine1"); time.sleep(0.1)
    if not CONTROL: threading.Thread(target=border).start()
    time.sleep(1); c.change("spine1", *table("spine1"), route(P, ["eth2"]), resync=True, timed=True); c.settle(8)
    return not loops(c)
main(scene)
