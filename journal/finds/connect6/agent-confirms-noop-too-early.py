"""Three senders gate, wait, install and confirm, with no failure, and real packets loop.

X asserts a route that leaf1 already has (by spine1), as a controller does that reconciles. It is clear, and its install takes 3 s.
The agent confirms it at once, since the router has that value. So Y (leaf1 goes by spine2) and Z (spine1 goes back by leaf1) are safe and clear.
Then X lands. --control: leaf1 has no agent.
"""
from lab import *
import urllib.request


def post(path, line, timeout=20):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.loads(opener.open("http://127.0.0.1:11800/v1/" + path, json.dumps(line).encode(), timeout).read())


def clear(switch, port, timeout=2):
    verdict = post(f"changes?if_safe=true&attempt={time.time_ns()}", {"switch": switch, "ops": [route(RACK, port)]})
    try: state = verdict.get("recorded") and post("wait", verdict, timeout)["install"]
    except OSError: state = "waits"
    print(f"  {switch} by {port}: {brief(verdict)}, {state}")
    return state == "clear" and verdict


def install(verdict, via):
    sh(verdict["switch"], f"ip route replace {RACK} via {via}")
    print(f"  {verdict['switch']} #{verdict['seq']} is installed and", post("confirm", verdict)["install"])
    return True


RACK = "10.1.2.0/24"
fabric()
cluster()
CONTROL or agents("leaf1")
x = clear("leaf1", "up1", 20)
need(x, "X isn't clear")
time.sleep(2)
(y := clear("leaf1", "up2")) and install(y, "10.2.12.1") and (z := clear("spine1", "dn1")) and install(z, "10.2.11.2")
install(x, "10.2.11.1")
looped = loops()
print("  a real ping loops:", looped)
finish(not looped)
