"""args: NODES_SKEW SOURCES_SKEW [--measured] [--reboot]"""
from common import *
import glob
def scene(c):
    n, s = int(sys.argv[2]), int(sys.argv[3]) * 10**6
    c.progress_fields = {"is_measured": True} if flag("measured") else {}
    a = 3600 * 10**6 * flag("ahead") + 10**7 * flag("ahead10"); begin(c); c.sources.update({it: a for it in c.sources}); time.sleep(2 * bool(a)); c.change("leaf1", route("10.1.1.0/25", ["hosts"]), time_us=now_us() + a); time.sleep(1); c.cut_off("spine1"); then = now_us() + a
    def meanwhile():
        time.sleep(1); c.sources.update({it: s for it in c.sources})
        if flag("reboot"): [os.remove(it) for it in glob.glob(c.dir + "/c/*/time")]
    c.restart_all(n, meanwhile); time.sleep(1)
    c.change("border", route(P, ["down1", "down2"]))
    c.change("spine1", route(P, ["eth2"]), time_us=then); c.change("spine1", unroute(Q), time_us=then + 100_000); c.change("spine1", route(Q, ["eth2"]), time_us=then + 600_000)
    c.sources["spine1"] = s; time.sleep(3); c.say(c.status()["time"], c.status().get("stale"))
    R = "10.2.2.0/24"; c.cut_off("spine1"); then = now_us() + s; time.sleep(0.8); c.change("border", route(R, ["down2"]), time_us=now_us() + s)
    c.change("spine1", unroute(R), time_us=then); c.change("spine1", route(R, ["eth2"]), time_us=then + 300_000); c.sources["spine1"] = s; c.settle(6)
    told = {w["header"]["dst"] for w in loops(c)}; owned = {it["seq"] for it in c.watched if it.get("switch") == "spine1" and (it.get("unchecked") or it.get("expired"))}
    c.say("TOLD", sorted(told), "OWNED", sorted(owned), "OPEN", [c.status().get(it) for it in ("late_reports", "suspicions")])
    return "10.9.0.0" not in told and ("10.1.2.0" in told or 2 in owned) and ("10.2.2.0" in told or 4 in owned)
main(scene)
