"""leaf1's agent is paused for a moment. Meanwhile X (leaf1 goes by spine2) is installed, confirmed and undone, and its inverse I is clear.

The agent wakes, reads I before it takes in X's install, finds that the router has I's value, and confirms I. Then it reports X's value.
Y (spine1 goes back by leaf1) is safe and clear, I lands, and real packets loop. --control: no pause."""
from lab import *

RACK = "10.1.2.0/24"
fabric()
cluster()
agents("leaf1")
looped = False
for turn in range(6):
    x = passed("leaf1", route(RACK, "up2"))
    need(hc("wait", "leaf1", str(x)).returncode == 0, "X isn't clear")
    time.sleep(turn % 2)
    CONTROL or AGENTS["leaf1"].send_signal(signal.SIGSTOP)
    sh("leaf1", f"ip route replace {RACK} via 10.2.12.1")
    hc("confirm", "leaf1", str(x))
    inverse = json.loads(hc("undo", "--json", "leaf1", str(x)).stdout)["seq"]
    need(hc("wait", "leaf1", str(inverse)).returncode == 0, "I isn't clear")
    AGENTS["leaf1"].send_signal(signal.SIGCONT)
    time.sleep(1.5)
    y = gate("spine1", route(RACK, "dn1"))
    waiting = y.get("recorded") and waiter("spine1", y["seq"])
    is_clear = waiting and until(lambda: waiting.poll() is not None, 2) and waiting.poll() == 0
    print("  Y:", brief(y), "and clear" if is_clear else "")
    if is_clear:
        sh("spine1", f"ip route replace {RACK} via 10.2.11.2")
        hc("confirm", "spine1", str(y["seq"]))
    sh("leaf1", f"ip route replace {RACK} via 10.2.11.1")
    hc("confirm", "leaf1", str(inverse))
    if looped := loops(): break
    waiting and hc("undo", "--not-installed", "spine1", str(y["seq"]))
    time.sleep(1)
for it in reversed(hc("history", "--json", "--limit", "8").stdout.splitlines()):
    print("  ", *(json.loads(it).get(key) for key in ("switch", "seq", "result", "meta")), str(json.loads(it)["ops"])[:90])
print("  a real ping loops:", looped)
finish(not looped)
