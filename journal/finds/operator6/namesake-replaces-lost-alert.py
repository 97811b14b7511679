"""After a restore, an old fault with the same root cause ("leaf1 has no route") takes the place of an alert that fired since the backup.

The old prefix pages at once, and the real outage's alert is resolved before leaf1 has resynced.
PHANTOM=1: the backup is clean, and the namesake is a phantom of half-resynced tables.
Control: the old fault has another root cause, or there is no phantom.
"""
from scene import *

PHANTOM = os.environ.get("PHANTOM")
c, w = paging()
if not PHANTOM:
    w.set(1, state(1, "null1" if CONTROL else "top"))
    until(lambda: pages_for(1)) or scene("no first page")
    settle(c, 1)
backup(c)
if not PHANTOM:
    w.set(1, state(1, "gone"), expect=True)
    until(lambda: not firing()) or scene("the first page didn't end")
elif not CONTROL:
    w.set(5, state(5, "ok"))
w.set(3, state(3, "top"))
until(lambda: pages_for(3)) or scene("no second page")
settle(c, 1)
restore(c)
first = firing()
w.resync("spine2", "leaf2", "border", "spine1")
settle(c, 4)
second = firing()
say("after the restore:", first, "\nwith only leaf1 yet to resync:", second)
w.resync("leaf1")
until(lambda: pages_for(3)) or scene("the outage doesn't stand")
finish(any(("leaf1 has no route", P(3)) not in it for it in (first, second)), f"the alert for {P(3)} should have fired throughout")
