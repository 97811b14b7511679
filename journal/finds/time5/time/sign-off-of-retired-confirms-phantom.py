"""spine1 is cut off with report 1 unsent, the border relies on it, and spine1 is retired. Its source's sign-off, which counts report 1, comes 1 s ahead
of that report. The suspicion is confirmed, for a loop that never was. --control: spine1 isn't retired."""
from common import *
def scene(c):
    begin(c); c.cut_off("spine1"); then = now_us(); time.sleep(0.3)
    need(c.change("border", route(P, ["down1", "down2"]), timed=True).get("reason") == "stale", "no suspicion"); time.sleep(0.5)
    if not CONTROL: need(c.cli("switch", "retire", "spine1", "--reason", "RMA")[0] == 0, c.stderr)
    time.sleep(0.7); c.http("/v1/progress", [{"switch": "spine1", "time_us": now_us(), "seq": 1, "sign_off": True}]); time.sleep(1)
    c.say(c.http("/v1/changes", [{"switch": "spine1", "seq": 1, "time_us": then, "ops": [route(P, ["eth2"])]}])); c.settle(8)
    return not [it for it in c.notices("late") if not it.get("audit")]
main(scene)
