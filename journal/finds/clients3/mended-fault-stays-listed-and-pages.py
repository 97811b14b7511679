"""A lost rack pages. An unrelated change (a spare port is shut) is gated and clear, and its sender dies. The switch then REPORTS the rack's route again.
The page never resolves, and `faults` goes on listing the black hole with a path that isn't true. --control: no gated change."""
from scene import *

def scene(c):
    c.start(PAIR, PAIR_BASE); c.alerts("2s"); time.sleep(1)
    c.change("c", unroute(RACK)); need(wait(20, c.fires), "no page")
    if not CONTROL: gate_and_wait(c, "c", {"op": "set_port", "port": "hosts2", "up": False})
    c.change("c", route(RACK, ["hosts"]))
    is_resolved = wait(45, lambda: not c.fires())
    c.say("audit:", c.cli("audit"), "faults:", c.cli("faults"))
    return is_resolved and not c.faults()
main(scene)
