"""A new prefix's install fails, and its sender undoes it. The leader dies just then. A prefix that no switch ever had pages as lost. --control: no failover."""
from scene import *

def scene(c):
    c.start({"switches": PAIR["switches"][1:], "links": []}, PAIR_BASE[1:]); c.alerts("2s"); time.sleep(2)
    seq = gate_and_wait(c, "c", route("10.6.0.0/24", ["hosts"])); time.sleep(2); undo(c, "c", seq)
    if not CONTROL: c.fail_over()
    return not wait(20, c.fires)
main(scene)
