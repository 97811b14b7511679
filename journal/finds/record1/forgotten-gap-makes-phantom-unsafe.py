#!/usr/bin/env python3
"""A gap is forgotten while a step inside it still awaits its verdict, which is then `unsafe` for a loop that never existed.

leaf1 is cut off, installs a subnet, and loses that report. The verifiers go down. spine1 routes the subnet to leaf1 (untimed), and leaf1
resyncs (untimed). The verifiers are back after more than the rewind window (5 s here; 60 s with --defaults).
The verdict must be `unknown` (`stale`), as it is with --control, where they are back after a second."""
from scene import *
WINDOW = 60 if "--defaults" in sys.argv else 5


def scene(c):
    c.start(flags=["--rewind-s", str(WINDOW)]); c.watch(); c.report_progress(SWITCHES); time.sleep(1)
    c.cut_off("leaf1"); c.seqs["leaf1"] = 1; time.sleep(0.3)
    verifiers = [it["name"] for it in c.nodes() if it["name"].startswith("v")]
    [c.kill(it) for it in verifiers]
    ops, got = [route("10.9.0.0/24", ["eth1"])], []
    sender = threading.Thread(target=lambda: got.extend(c.http("/v1/changes", [line], timeout=200)))
    with c.lock:
        c.seqs["spine1"], line = 1, {"switch": "spine1", "seq": 1, "ops": ops}
    sender.start(); time.sleep(0.3)
    tables = [op for it in fabric_base() if it["switch"] == "leaf1" for op in it["ops"]] + [route("10.9.0.0/24", ["hosts"])]
    c.http("/v1/changes?deadline_ms=300", [{"switch": "leaf1", "seq": 2, "resync": True, "ops": [{"op": "clear"}] + tables}])
    c.seqs["leaf1"], c.sources["leaf1"] = 2, 0
    need(c.http("/v1/cut")[0]["seqs"]["leaf1"] == 2, "the resync isn't recorded")
    time.sleep(1 if CONTROL else WINDOW + 4)
    [c.restart(it) for it in verifiers]
    sender.join(150); verdict = need(got, "no verdict")[0]
    c.say("spine1 #1:", verdict["result"], verdict.get("reason", ""), [brief(it)[:120] for it in verdict["violations"]]); c.settle()
    return not any(it["header"]["dst"].startswith("10.9.") for line in c.watched + [verdict] for it in line["violations"])


main(scene)
