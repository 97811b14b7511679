"""A rack is lost at c, and pages. Its repair is gated and clear, but never installed. A report gives back the half of it that has the witness.
The other half is still lost. --control: no gated change."""
from scene import *
def scene(c):
    c.start(PAIR, PAIR_BASE); c.alerts("2s"); time.sleep(1)
    c.change("c", unroute(RACK)); need(wait(20, c.fires), "no page"); time.sleep(3)
    if not CONTROL: gate_and_wait(c, "c", route(RACK, ["hosts"]))
    c.change("c", route(RACK.replace("/24", "/25"), ["hosts"]))
    return not wait(20, lambda: not c.fires())
main(scene)
