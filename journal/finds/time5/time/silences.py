"""A matrix that held or not (see FINDS.md). spine1 is silent with an untold route; flags are played in order. No loop may be confirmed, unless --real."""
from common import *
def scene(c):
    begin(c, "--rewind-s", "12"); c.cut_off("spine1"); then = now_us(); time.sleep(0.3)
    need(c.change("border", route(P, ["down1", "down2"]), timed=True).get("reason") == "stale", "no suspicion"); time.sleep(0.5)
    for f in sys.argv[2:]:
        if f == "--vouch": c.cli("switch", "vouch", "spine1", "--for", "1h", "--reason", "x")
        if f == "--brief": c.cli("switch", "vouch", "spine1", "--for", "1s", "--reason", "x"); time.sleep(1)
        if f == "--unvouch": c.cli("switch", "unvouch", "spine1")
        if f == "--retire": c.cli("switch", "retire", "spine1", "--reason", "x")
        if f == "--fail": c.fail_over()
        if f == "--all": c.restart_all()
        if f == "--remove": c.edit({"edit": "remove_switch", "name": "spine1"})
        if f == "--signoff": c.say(c.http("/v1/progress", [{"switch": "spine1", "time_us": now_us(), "seq": 1, "sign_off": True}]))
        if f == "--progress": c.seqs["spine1"] = 1; c.catch_up("spine1"); time.sleep(1); c.cut_off("spine1"); c.seqs["spine1"] = 0
        if f == "--tell": c.catch_up("spine1", (then, [route(P, ["eth2"])]))
        if f == "--real": c.catch_up("spine1", (now_us(), [route(P, ["eth2"])]))
        if f == "--skip": c.seqs["spine1"] = 3
        if f == "--resync": c.change("spine1", *table("spine1"), route(P, ["eth2"]), resync=True, timed=True); c.catch_up("spine1")
        if f == "--uresync": c.change("spine1", *table("spine1"), route(P, ["eth2"]), resync=True); c.catch_up("spine1")
        time.sleep(0.7)
    c.settle(16)
    return bool(loops(c)) == flag("real") and (c.notices("withdrawn") or c.notices("late"))
main(scene)
