"""spine1's late reports show a real loop of 0.5 s with the border, well within the window. Every report of every switch is in, with its true time.
Before they come: (default) spine1 is vouched for; --gated, a gated line for the border has an old `time_us`; --copy, an old report of the border, which
a resync has long made up for, is refused. --standing: the loop is never mended. --control: none of these."""
from common import *
def scene(c):
    begin(c); old = now_us(); time.sleep(0.1)
    if flag("copy"): c.change("border", *table("border"), resync=True, timed=True)
    time.sleep(0.5); c.cut_off("spine1"); then = now_us(); time.sleep(1.5)
    c.change("border", route("10.77.0.0/24", ["isp"]), timed=True)
    if CONTROL: pass
    elif flag("gated"): c.say(c.cli("submit", "--if-safe", "-", stdin=json.dumps({"switch": "border", "seq": 2, "time_us": old, "ops": [route("10.77.0.0/25", ["isp"])]}) + "\n")); c.seqs["border"] = 2
    elif flag("copy"): c.say(c.http("/v1/changes", [{"switch": "border", "seq": 1, "time_us": old, "ops": [route("10.78.0.0/99", ["isp"])]}]))
    else: need(c.cli("switch", "vouch", "spine1", "--for", "1h", "--reason", "its agent is slow")[0] == 0, c.stderr)
    time.sleep(0.3); c.catch_up("spine1", (then, [unroute(Q)]), *([] if flag("standing") else [(then + 500_000, [route(Q, ["eth2"])])])); c.settle(8)
    c.say("blind:", c.status().get("blind_spots"))
    return loops(c)
main(scene)
