#!/usr/bin/env python3
"""A source's late reports come as one atomic step, with their true `time_us`. A loop that never existed is then confirmed.

leaf1 is cut off and installs two subnets. Half a second later spine1 routes one to it: suspected. leaf1 comes back and sends both lines
with `submit --atomic`, and then its progress. No resync, no lost report, all defaults. --control sends the same lines without `--atomic`."""
from scene import *


def scene(c):
    c.start(); c.watch(); c.report_progress(SWITCHES); time.sleep(1)
    c.cut_off("leaf1"); at = now_us(); time.sleep(0.5)
    need(c.change("spine1", route("10.9.1.0/24", ["eth1"]), timed=True).get("suspected"), "nothing is suspected"); time.sleep(1)
    lines = "".join(json.dumps({"switch": "leaf1", "seq": n, "time_us": at, "ops": [route(f"10.9.{n}.0/24", ["hosts"])]}) + "\n" for n in (1, 2))
    code, verdicts = c.cli("submit", *([] if CONTROL else ["--atomic"]), "-", stdin=lines)
    c.say("leaf1's late reports:", verdicts); need(code != 2, c.stderr)
    c.seqs["leaf1"], c.sources["leaf1"] = 2, 0
    need(c.settle(), "reviews are still open")
    return bool(c.notices("withdrawn")) and not c.notices("late")


main(scene)
