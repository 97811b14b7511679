#!/usr/bin/env python3
"""The audit of reports older than the window tells of only one of their standing loops. The others' suspicions are withdrawn as expired.

spine1 is cut off for longer than the window (3 s here). Meanwhile two changes each make a subnet loop with leaf1, and both loops still stand.
Each must get a late finding with `audit`, as it does with --control, where the second loops with leaf2.
--wide is the control with a harmless `set_port` as a third old report. --expect also gives that one an `expect`, so that no loop is unexpected."""
from scene import *
WIDE = not CONTROL and {"--wide", "--expect"} & set(sys.argv)


def scene(c):
    c.start(flags=["--rewind-s", "3"]); c.watch(); c.report_progress(SWITCHES); time.sleep(1)
    c.cut_off("spine1"); at = now_us(); time.sleep(6)
    c.change("leaf2", route("10.8.0.0/24", ["hosts"]), timed=True)
    all_ops = [[route(f"10.9.{n}.0/24", [f"eth{n if CONTROL or WIDE else 1}"])] for n in (1, 2)] + [[{"op": "set_port", "port": "eth9", "up": False}]] * bool(WIDE)
    lines = [{"switch": "spine1", "seq": n, "time_us": at + n * 100_000, "ops": ops} for n, ops in enumerate(all_ops, 1)]
    if "--expect" in sys.argv and not CONTROL:
        lines[-1]["expect"] = [{"kind": "loop", "match": {"dst": "10.0.0.0/8"}}]
    verdicts = c.http("/v1/changes", lines)
    c.say([(it["seq"], it["result"], it.get("reason"), it.get("unchecked")) for it in verdicts])
    need(all(it.get("unchecked") for it in verdicts), "the reports aren't too old")
    c.seqs["spine1"], c.sources["spine1"] = len(lines), 0
    need(c.settle(), "reviews are still open")
    told = {w["header"]["dst"].rsplit(".", 1)[0] for it in c.watched if not it.get("expected") for w in it["violations"] if w["kind"] == "loop"}
    c.say("unexpected loops that were told:", sorted(told))
    return told >= {"10.9.1", "10.9.2"}


main(scene)
