#!/usr/bin/env python3
"""A late copy of a resync from before a restore ends its switch's blind spot, although its later, acknowledged changes were lost.

After the backup, a `submit` of leaf1's resync (seq 1, with `time_us`) hangs on a paused gateway. It is sent through the other gateway, and leaf1
then drops a subnet (seq 2). The backup is restored, and the gateway resumes. The hung `submit` sends its line again by itself. The other switches
resync. The gate must not pass a route to leaf1's dropped subnet, which really loops. --control ends the hung `submit` before the restore."""
from scene import *


def scene(c):
    def resync(switch, *more):
        ops = [{"op": "clear"}] + [op for it in fabric_base() if it["switch"] == switch for op in it["ops"]] + list(more)
        c.seqs[switch] = c.seqs.get(switch, 0) + 1
        return {"switch": switch, "seq": c.seqs[switch], "resync": True, "ops": ops}

    c.start(); c.change("border"); backup(c)
    gateway = [it["name"] for it in c.nodes() if it["name"].startswith("g")][1]
    line = json.dumps({**resync("leaf1", route("10.9.0.0/24", ["hosts"])), "time_us": now_us()}) + "\n"
    open(f"{c.dir}/resync.jsonl", "w").write(line)
    c.kill(gateway, signal.SIGSTOP)
    hung = subprocess.Popen([c.bin, "submit", "--server", f"127.0.0.1:{PORT + 1}", "resync.jsonl"], cwd=c.dir, stderr=subprocess.DEVNULL)
    c.extra.append((None, hung))
    need(c.cli("submit", "resync.jsonl")[0] == 0, c.stderr)
    c.change("leaf1", unroute("10.9.0.0/24")); time.sleep(2)
    CONTROL and hung.kill()
    restore(c); c.kill(gateway, signal.SIGCONT)
    need(wait(30, lambda: hung.poll() is not None), "the submit still hangs")
    c.http("/v1/changes", [resync(it) for it in SWITCHES[1:]]); time.sleep(1)
    c.say("blind:", [it["switch"] for it in c.status()["blind_spots"]])
    verdict = c.cli("submit", "--if-safe", "-", stdin=json.dumps({"switch": "spine1", "ops": [route("10.9.0.0/24", ["eth1"])]}))[1][0]
    c.say("the gate:", verdict)
    return not verdict.get("recorded")


main(scene)
