"""leaf1 has a real agent, and a gated subnet that it installs 3 s late. spine1 routes the subnet to leaf1 at once, whose default route leads back: a real loop for 3 s.
docs/agent.md says that `watch` calls spine1's change `unchecked`. It says nothing if spine1's report comes after the install (the default),
or with --pause (the agent is paused until the install), --failover, --many (16 later pending changes) or --step. --control: none of these."""
from scene import *
MODE = next((it[2:] for it in sys.argv[2:]), "late")

def scene(c):
    c.start_with_router(); to_leaf = route("10.9.0.0/24", ["eth1"])
    gate_and_wait(c, "leaf1", route("10.9.0.0/24", ["hosts"]))
    if MODE in ("pause", "failover"): c.kill("agent", signal.SIGSTOP)
    if MODE == "many":
        need(c.cli("submit", "--if-safe", "-", stdin=jl({"switch": "border", "ops": [route(f"10.9.0.{i}/32", ["isp"])]} for i in range(16)))[0] == 0, "not gated")
    if MODE == "late":
        c.cut_off("spine1"); at = now_us()
    else:
        c.change("spine1", to_leaf, timed=True, **({"step": 1} if MODE == "step" else {}))
    if MODE == "failover": c.fail_over(); c.kill("agent", signal.SIGCONT)
    time.sleep(3); ip("route add 10.9.0.0/24 dev hosts"); c.say("installed")
    if MODE == "pause": c.kill("agent", signal.SIGCONT)
    if MODE == "late": time.sleep(.5); c.catch_up("spine1", (at, [to_leaf]))
    after = lambda: [it for it in c.watched if it["position"] >= next((v["position"] for v in c.watched if v["switch"] == "spine1"), 1e9)]
    return wait(10, lambda: any(it.get("unchecked") or it.get("violations") or it.get("result") == "unknown" for it in after()))
main(scene)
