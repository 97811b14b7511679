"""Sources measure. spine1 is cut off, and moves a prefix to leaf2. All nodes restart with clocks set back 10 s, and the sources follow, as they measure.
Three seconds after spine1's change, an untimed change points the prefix at spine1. No state had a loop. --control: the clocks aren't set."""
from common import *
def scene(c):
    skew = 0 if CONTROL else -10; c.progress_fields = {"is_measured": True}
    begin(c); c.change("leaf1", route("10.1.1.0/25", ["hosts"]), timed=True); time.sleep(1); c.cut_off("spine1"); then = now_us()
    c.restart_all(skew, lambda: (time.sleep(1), c.sources.update({it: skew * 10**6 for it in c.sources}))); time.sleep(1)
    c.change("border", route(P, ["down1", "down2"])); time.sleep(1)
    c.change("spine1", route(P, ["eth2"]), time_us=then + skew * 10**6 * flag("redated")); c.sources["spine1"] = skew * 10**6; c.settle(12)
    return not loops(c)
main(scene)
