"""A rack's retirement is gated with an `expect`. Before it is installed, the rack's port is reported down. The retirement is called off, and undone.
The rack is really lost, but no verdict is unsafe and nothing pages. --control undoes before the port fails."""
from scene import *

def scene(c):
    c.start(PAIR, PAIR_BASE) if "--pair" in sys.argv else c.start({"switches": PAIR["switches"][1:], "links": []}, PAIR_BASE[1:])
    c.alerts("2s"); time.sleep(2)
    need(c.cli("submit", "--if-safe", "-", stdin=jl([{"switch": "c", "expect": [{"kind": "black_hole", "match": {"dst": RACK}}], "ops": [unroute(RACK)]}]))[0] == 0, "not gated")
    need(c.cli("wait", "c", "1")[0] == 0, "not clear"); c.seqs["c"] = 1
    if CONTROL: undo(c, "c", 1)
    c.change("c", {"op": "set_port", "port": "hosts", "up": False}); time.sleep(1)
    if not CONTROL: undo(c, "c", 1)
    return wait(30, c.fires)
main(scene)
