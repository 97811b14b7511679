"""Old cluster; log nodes go new while verifiers stay old (format 1); gaps, crowds, alerts; then log nodes go back, verifiers go new."""
from common import *
import os
OLD = os.environ.get("OLD_HOPCHECK") or exit(2)
def scene(c):
    new, c.bin = c.bin, OLD; begin(c); c.alerts("1s")
    def swap(role, binary):
        for it in c.nodes():
            if it["name"].startswith(role):
                c.kill(it["name"]); time.sleep(0.3); log = open(f"{c.dir}/c/logs/{it['name']}.again.log", "a")
                c.extra.append((it["name"], subprocess.Popen([binary] + it["command"][1:], cwd=c.dir, stdin=subprocess.DEVNULL, stdout=log, stderr=log))); time.sleep(2)
        c.say(role, binary, {k: v for k, v in c.status().items() if "format" in k or k == "leader"})
    swap("log", new); c.cut_off("spine1"); t = now_us(); time.sleep(1); c.change("spine1", route("10.2.2.0/25", ["eth2"]))
    c.quiet = True; c.catch_up("spine1", *[(t + n * 3000, [route(f"10.2.2.{n}/32", ["eth2"])]) for n in range(150)]); c.settle(8); c.quiet = False
    c.say(c.notices("others")); t = now_us()
    c.change("leaf1", route("10.1.1.0/25", ["hosts"]), time_us=t); c.change("leaf2", route("10.1.2.0/25", ["hosts"]), time_us=t, after={"leaf1": 1}); c.change("leaf2", route("10.1.2.0/26", ["hosts"]), time_us=t + 100)
    c.change("leaf1", route("10.2.1.0/24", "discard"), timed=True); need(wait(15, c.fires), "no page")
    swap("log", OLD); swap("ver", new); a = len(c.cli("history", "--limit", "1000")[1]); c.say("history", a, c.stderr, len(c.fires()))
    fired = c.fires(); c.change("leaf1", route("10.2.1.0/24", ["hosts"]), timed=True); ended = wait(25, lambda: not c.fires())
    c.cut_off("spine1"); t = now_us(); time.sleep(1); c.catch_up("spine1", (t, [unroute(Q)]), (t + 500_000, [route(Q, ["eth2"])])); c.settle(8)
    os.system(f"grep -ihE 'panic|ERROR' {c.dir}/c/logs/* | head")
    return fired and ended and loops(c) and a >= 155
main(scene)
