#!/usr/bin/env python3
"""A new leader reviews a settled late report again, after the steps that overtook it have left the history. That confirms a phantom.

spine1 is cut off, routes a subnet to leaf1, and withdraws it. Only then does leaf1 drop the subnet, so there never is a loop. spine1's reports come
within the window, and the suspicion is rightly withdrawn. An unrelated suspicion is still open. Once leaf1's change is older than the window
(15 s here; 60 s with --defaults), the leader is killed. --control kills it at once instead."""
from scene import *
WINDOW, P = 60 if "--defaults" in sys.argv else 15, "10.9.0.0/24"


def scene(c):
    def others(seconds):
        """Harmless reports of leaf2, since shards learn the floor from their feeds."""
        end = time.time() + seconds
        while time.time() < end:
            with c.lock:
                c.seqs["leaf2"] = c.seqs.get("leaf2", 0) + 1
                line = {"switch": "leaf2", "seq": c.seqs["leaf2"], "time_us": now_us(), "ops": [route("10.1.2.9", ["hosts"])]}
            c.http("/v1/changes", [line]); time.sleep(0.1)

    c.start(base=fabric_base() + [{"switch": "leaf1", "ops": [route(P, ["hosts"])]}], flags=["--rewind-s", str(WINDOW)])
    c.watch(); c.report_progress(SWITCHES); time.sleep(1)
    c.cut_off("spine1"); at = now_us(); time.sleep(1)
    c.change("leaf1", unroute(P), timed=True); others(WINDOW / 2)
    c.cut_off("spine2")
    need(c.change("border", route("10.8.0.0/24", ["down2"]), timed=True).get("suspected"), "nothing is suspected")
    c.catch_up("spine1", (at, [route(P, ["eth1"])]), (at + 300_000, [unroute(P)]))
    need(wait(5, lambda: c.notices("withdrawn")) and not c.notices("late"), "the phantom wasn't withdrawn")
    others(0 if CONTROL else WINDOW * 0.8)
    c.fail_over(); time.sleep(3)
    return not any(it["switch"] == "spine1" for it in c.notices("late"))


main(scene)
