"""During a rolling upgrade, a change that was confirmed comes back as overdue, and blocks what overlaps it.

A runs out under a leader of the new release. The lead goes to a node of the last release (OLD_HOPCHECK), where A is confirmed.
The next new leader reads the stale `gate.install-facts.*` blob, which was stored in format 1. --control: all nodes stay new.
"""
import scene
from scene import *
OLD = os.environ.get("OLD_HOPCHECK") or exit(2)
scene.BIN = OLD
up()
scene.BIN = BIN
logs = {it["name"]: it["pid"] for it in nodes()}
def restart(name, binary):
    pid = logs[name]
    argv, cwd = open(f"/proc/{pid}/cmdline").read().split("\0")[1:-1], os.readlink(f"/proc/{pid}/cwd")
    os.kill(pid, signal.SIGTERM)
    while alive(pid): time.sleep(.05)
    time.sleep(.3)
    CHILDREN.append(subprocess.Popen([binary, *argv], cwd=cwd, stdout=subprocess.DEVNULL, stderr=open(f"c/logs/{name}.again", "a"), stdin=subprocess.PIPE))
    logs[name] = CHILDREN[-1].pid
    time.sleep(1)
    for _ in range(60):
        if status().get("redundant"): return
        time.sleep(.3)
    need(False, "not whole: " + open(f"c/logs/{name}.again").read())
first = leader()["name"]
voters = [it for it in logs if it[:3] == first[:3]]
for name in logs:
    if name != first or CONTROL: restart(name, BIN)
def lead(is_wanted):
    for _ in range(12):
        name = status()["leader"]
        if is_wanted(name): return
        restart(name, OLD if name == first and not CONTROL else BIN)
    need(False, "the lead didn't move")
lead(lambda it: it != first)
gate(route("border", "10.1.2.0/24", ["down2"]))
need(run("wait", "border", 1)[0] == 0, "A isn't clear")
time.sleep(32)
lead(lambda it: it == first)
need(run("confirm", "border", 1)[0] == 0, "confirm")
restart(first, BIN)
print("overdue, with every node upgraded:", status().get("overdue"))
told = run("wait", "leaf1", gate(route("leaf1", "10.1.2.0/24", ["up1"]))["seq"])
print("a later change:", brief(told))
verdict(told[0] != 0, "a confirmed change is overdue again")
