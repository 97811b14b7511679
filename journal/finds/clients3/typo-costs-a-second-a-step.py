"""One typo in the first of 300 steps of reports: each later step of that switch waits a second, one after another. The file's last report, of leaf1,
is neither recorded nor blind for five minutes, and the gate passes a real loop meanwhile. --control: no typo."""
from scene import *

def scene(c):
    c.start(); c.change("leaf1", route("10.9.0.0/24", ["hosts"]))
    lines = [{"switch": "leaf2", "seq": n, "step": n, "ops": [route(f"10.77.{n // 256}.{n % 256}/32", ["up1"])]} for n in range(1, 301)]
    lines.append({"switch": "leaf1", "seq": 2, "step": 301, "ops": [unroute("10.9.0.0/24")]})
    if not CONTROL: lines[0]["typo"] = 1
    try:
        c.say(len(c.http("/v1/changes", lines, timeout=20)), "verdicts")
        return True
    except TimeoutError:
        c.say("no answer in 20 s; blind:", [it["switch"] for it in c.status()["blind_spots"]])
        c.say("the loop:", short(c.cli("submit", "--if-safe", "-", stdin=jl([{"switch": "spine1", "ops": [route("10.9.0.0/24", ["eth1"])]}]))[1]))
main(scene)
