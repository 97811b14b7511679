"""One clashing timed line for the border is refused. Its source reports on. Later, spine1 makes a real, standing loop with it. --control: no such line."""
from common import *
def scene(c):
    begin(c, "--rewind-s", "3"); c.change("border", route("10.77.0.0/24", ["isp"]), timed=True)
    if not CONTROL: need(c.http("/v1/changes", [{"switch": "border", "seq": 1, "time_us": now_us(), "ops": [route("10.78.0.0/24", ["isp"])]}])[0]["result"] == "refused", "not refused")
    time.sleep(1); c.change("spine1", unroute(Q), timed=True); c.say("stale:", c.status().get("stale")); time.sleep(9)
    c.change("border", *table("border"), resync=True, timed=True); c.settle(8)
    need(any(it.get("kind") == "loop" for it in c.cli("audit")[1]), "no loop stands")
    return loops(c)
main(scene)
