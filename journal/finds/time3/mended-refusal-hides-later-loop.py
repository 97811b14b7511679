"""spine1's report 1 is refused for a typo. Reports 2 to 4 are held behind it, and have a real loop of 0.5 s. Report 1 is sent again, mended,
with its true time. So the log has every change with its true time. --standing: the loop is never mended. --control: report 1 is only late."""
from common import *
def scene(c):
    begin(c); c.cut_off("spine1"); t = now_us(); time.sleep(2)
    line = lambda n, op: {"switch": "spine1", "seq": n, "time_us": t + (n - 1) * 500_000, "ops": [op]}
    if not CONTROL: need(c.http("/v1/changes", [line(1, route("10.1.2.0/99", ["eth2"]))])[0]["result"] == "refused", "not refused")
    rest = [line(2, unroute(Q)), line(3, route("10.2.2.0/27" if flag("standing") else Q, ["eth2"])), line(4, route("10.2.2.0/26", ["eth2"]))]
    held = threading.Thread(target=lambda: c.say([(it["seq"], it["result"], it.get("reason")) for it in c.http("/v1/changes", rest)])); held.start(); time.sleep(0.5)
    c.seqs["spine1"], c.sources["spine1"] = 4, 0; time.sleep(0.2)
    need(c.http("/v1/changes", [line(1, route("10.2.2.0/25", ["eth2"]))])[0]["result"] == "safe", "not recorded")
    held.join(); c.settle(8); c.say("blind:", c.status().get("blind_spots"), [(it["seq"], it["result"], it.get("reason")) for it in c.watched if "result" in it])
    return loops(c)
main(scene)
