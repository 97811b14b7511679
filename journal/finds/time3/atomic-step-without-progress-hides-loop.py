"""A switch that sends timed reports and no progress has a loop of 0.5 s in a late atomic step. docs/time.md: that gets an `unchecked` line. --control: it reported progress."""
from common import *
def scene(c):
    c.start(base=BASE); c.watch(); c.report_progress([it for it in SWITCHES if CONTROL or it != "spine1"]); time.sleep(1.5)
    c.change("spine1", route("10.2.2.0/25", ["eth2"]), timed=True)
    if CONTROL: c.cut_off("spine1")
    t = now_us(); time.sleep(1.5)
    lines = [{"switch": "spine1", "seq": 2, "time_us": t, "ops": [unroute(Q)]}, {"switch": "spine1", "seq": 3, "time_us": t + 500_000, "ops": [route(Q, ["eth2"])]}]
    c.say(c.cli("submit", "--atomic", "-", stdin="".join(json.dumps(it) + "\n" for it in lines)))
    if CONTROL: c.seqs["spine1"], c.sources["spine1"] = 3, 0
    c.settle(8)
    return loops(c) or c.notices("unchecked")
main(scene)
