"""A plain rollback of two installed changes, with no failure. X1 sent leaf1's rack by spine2, and X2 by spine1 again.
X2 is undone, and its inverse I2 (by spine2) is clear, and takes 4 s to install. X1 is undone too, with I1 (by spine1).
The agent finds that the router has I1's value, and confirms both. Y (spine2 goes back by leaf1) is safe and clear, I2 lands, and real packets loop.
--control: leaf1 has no agent. With REDO=1, the agent is paused while one change is installed, undone, and its installed inverse undone."""
from lab import *

RACK, VIA = "10.1.2.0/24", {"up1": "10.2.11.1", "up2": "10.2.12.1"}
fabric()
cluster()
CONTROL or agents("leaf1")
undo = lambda seq: json.loads(hc("undo", "--json", "leaf1", str(seq)).stdout)["seq"]


def cleared(seq):
    need(hc("wait", "leaf1", str(seq)).returncode == 0, f"{seq} isn't clear")
    return seq


def install(seq, port):
    sh("leaf1", f"ip route replace {RACK} via {VIA[port]}")
    hc("confirm", "leaf1", str(seq))
    time.sleep(.5)
    return seq


x1 = cleared(passed("leaf1", route(RACK, "up2")))
if os.environ.get("REDO"):
    CONTROL or AGENTS["leaf1"].send_signal(signal.SIGSTOP)
    inverse = cleared(undo(install(cleared(undo(install(x1, "up2"))), "up1")))
    CONTROL or AGENTS["leaf1"].send_signal(signal.SIGCONT)
else:
    install(x1, "up2")
    inverse = cleared(undo(install(cleared(passed("leaf1", route(RACK, "up1"))), "up1")))
    undo(x1)
time.sleep(2)
y = gate("spine2", route(RACK, "dn1"))
waiting = y.get("recorded") and waiter("spine2", y["seq"])
is_clear = waiting and until(lambda: waiting.poll() is not None, 2) and waiting.poll() == 0
print("  Y:", brief(y), "and clear" if is_clear else "")
if is_clear:
    sh("spine2", f"ip route replace {RACK} via 10.2.12.2")
    hc("confirm", "spine2", str(y["seq"]))
print("  the clear inverse's wait now says:", hc("wait", "leaf1", str(inverse)).stdout.strip())
install(inverse, "up2")
looped = loops()
for it in reversed(hc("history", "--json", "--limit", "8").stdout.splitlines()):
    print("  ", *(json.loads(it).get(key) for key in ("switch", "seq", "result", "meta")), str(json.loads(it)["ops"])[:130])
print("  a real ping loops:", looped)
finish(not looped)
