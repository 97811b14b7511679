"""A leaf was added since the backup, and the network is healthy. After a restore the operator follows the manual: the resyncs (step 4), and
then the lost edit (step 5). "leaf3 has no route" pages as critical, although leaf3 is a blind spot of the restore and has yet to resync.

Control: the edit is repeated before the resyncs, and the same finding is held back.
"""
from scene import *

UPS = ["up1", "up2"]
EDIT = {"edits": [{"op": "add_switch", "switch": "leaf3", "edge_ports": ["hosts"]}]
        + [{"op": "add_link", "link": ["leaf3", f"up{n}", f"spine{n}", "eth4"]} for n in (1, 2)]}
def add_leaf(): c.must("edit", "-", lines=[EDIT], allow=(0, 1, 3))

c, w = paging([1, 2])
backup(c)
add_leaf()
w.seqs["leaf3"], w.tables["leaf3"] = 0, {P(1): UPS, P(2): UPS}
w.resync("leaf3")
settle(c)
until(lambda: not firing()) or scene("the network isn't healthy")
restore(c)
CONTROL and add_leaf()
w.resync()
settle(c, 5)
CONTROL or add_leaf()
blind = until(lambda: [(it["switch"], it["cause"]) for it in c.status().get("blind_spots", [])], 5)
blind == [("leaf3", "restored")] or scene(f"the blind spots are {blind}")
until(firing, 10)
finish(bool(firing()), f"leaf3 has yet to resync, and these fire: {firing()}")
