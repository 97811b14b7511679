"""A sender gates a NEW route, waits, installs it at once, and leaves the confirmation to the agent, as gate.md allows.

The agent's management network takes 30 ms each way, so the router has the route before the agent has read the change. The agent takes that for a value
that the router had already, and doesn't confirm it for 30 s. --control: the install comes a second later. LATENCY=0 tries it with no delay.
"""
from lab import *
import urllib.request


def post(path, line, timeout=20):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.loads(opener.open("http://127.0.0.1:11800/v1/" + path, json.dumps(line).encode(), timeout).read())


def recorded(switch, op):
    verdict = post(f"changes?if_safe=true&attempt={time.time_ns()}", {"switch": switch, "ops": [op]})
    need(verdict.get("recorded"), verdict)
    return verdict


fabric()
cluster()
agents("leaf1")
LATENCY["leaf1"] = float(os.environ.get("LATENCY", .03))
ip = subprocess.Popen(["nsenter", "--net=/run/netns/leaf1", "ip", "-batch", "-"], stdin=subprocess.PIPE, text=True, start_new_session=True)
PROCS.append(ip)
for turn in range(5):
    time.sleep(1)
    dst = f"10.1.2.{turn * 16}/28"
    x = recorded("leaf1", route(dst, "up2"))
    need(post("wait", x)["install"] == "clear", "X isn't clear")
    CONTROL and time.sleep(1)
    print(f"route add {dst} via 10.2.12.1", file=ip.stdin, flush=True)
    time.sleep(1)
    y, began = recorded("spine1", route(dst, "dn2")), time.time()
    answer = post("wait", y, 45)
    print(f"  X is leaf1 #{x['seq']}. The next change of {dst} waited {time.time() - began:.1f} s: {answer}")
    if time.time() - began > 10 or answer["install"] != "clear": show = print("  agent:", [brief(it) for it in verdicts("leaf1")], log("leaf1")[-300:]); finish(False)
    post("confirm", y)
finish(True)
