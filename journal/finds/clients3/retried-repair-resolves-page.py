"""A lost rack pages. Its repair is gated and clear, the install fails, and the controller undoes it and at once gates it again.
The page is resolved although nothing was ever installed or confirmed. --control: no second try."""
from scene import *

def scene(c):
    c.start(PAIR, PAIR_BASE); c.alerts("2s"); time.sleep(1)
    c.change("c", unroute(RACK)); need(wait(20, c.fires), "no page")
    seq = gate_and_wait(c, "c", route(RACK, ["hosts"])); time.sleep(12)
    need(c.fires(), "resolved by the first try")
    if not CONTROL:
        undo(c, "c", seq); gate_and_wait(c, "c", route(RACK, ["hosts"]))
    return not wait(17, lambda: not c.fires())
main(scene)
