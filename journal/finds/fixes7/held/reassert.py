"""The manual's own recipe (gate.md: `if hopcheck wait ... && ./install`), with no failure, and real packets loop.

X asserts a route that leaf1 has already. Its sender's `wait` comes 1 s after the verdict, as from the next step of a pipeline.
The agent has confirmed X by then, so `wait` exits 0, and the install, which takes 3 s, begins. Y and Z are safe and clear meanwhile. Then X lands.
--control: the wait follows at once. VARIANT=restart|pause|failover tries the control with that fault during the install.
"""
from lab import *
import urllib.request


def post(path, line, timeout=20):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.loads(opener.open("http://127.0.0.1:11800/v1/" + path, json.dumps(line).encode(), timeout).read())


def clear(switch, port, timeout=2, pause=0):
    verdict = post(f"changes?if_safe=true&attempt={time.time_ns()}", {"switch": switch, "ops": [route(RACK, port)]})
    time.sleep(pause)
    if pause:
        r = hc("wait", switch, str(verdict["seq"]))
        print(f"  {switch} by {port}: {brief(verdict)}, and `wait` exits {r.returncode}: {r.stdout.strip()}")
        return r.returncode == 0 and verdict
    try: state = verdict.get("recorded") and post("wait", verdict, timeout)["install"]
    except OSError: state = "waits"
    print(f"  {switch} by {port}: {brief(verdict)}, {state}")
    return state in ("clear", "confirmed") and verdict


def install(verdict, via):
    sh(verdict["switch"], f"ip route replace {RACK} via {via}")
    print(f"  {verdict['switch']} #{verdict['seq']} is installed and", post("confirm", verdict)["install"])
    return True


RACK, VARIANT = "10.1.2.0/24", os.environ.get("VARIANT")
fabric()
cluster()
agents("leaf1")
x = clear("leaf1", "up1", 20, 0 if CONTROL else 1)
need(x, "X isn't clear")
if VARIANT == "restart":
    AGENTS["leaf1"].kill(); AGENTS["leaf1"].wait(); agent("leaf1"); time.sleep(2)
if VARIANT == "pause":
    AGENTS["leaf1"].send_signal(signal.SIGSTOP); time.sleep(6); AGENTS["leaf1"].send_signal(signal.SIGCONT); time.sleep(2)
if VARIANT == "failover":
    leader, nodes = json.loads(hc("status", "--json").stdout)["leader"], json.load(open("c/nodes.json"))
    os.kill(next(it["pid"] for it in (nodes["nodes"] if isinstance(nodes, dict) else nodes) if it["name"] == leader), signal.SIGKILL); time.sleep(4)
time.sleep(2)
(y := clear("leaf1", "up2")) and install(y, "10.2.12.1") and (z := clear("spine1", "dn1")) and install(z, "10.2.11.2")
install(x, "10.2.11.1")
looped = loops()
print("  a real ping loops:", looped)
finish(not looped)
