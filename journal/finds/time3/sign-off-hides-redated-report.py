"""A late report has to follow an undo. Its source's sign-off arrives just before it. --control: plain progress instead."""
from common import *
def scene(c):
    begin(c); gate_cut_undo(c, False); then = now_us(); time.sleep(0.2)
    need(c.change("border", route(P, ["down1", "down2"]), timed=True).get("reason") == "stale", "no suspicion"); time.sleep(1)
    need(c.cli("undo", "spine1", "1")[0] == 0, c.stderr); c.seqs["spine1"] = 2
    c.http("/v1/progress", [{"switch": "spine1", "seq": 3, "time_us": now_us(), "sign_off": not CONTROL}]); time.sleep(0.05)
    c.change("spine1", route(P, ["eth2"]), time_us=then); c.settle(8)
    return not loops(c) and c.notices("withdrawn")
main(scene)
