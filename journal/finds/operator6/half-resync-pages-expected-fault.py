"""A prefix that is newer than the backup has an expected null route. Resyncs that are spread over more than --after make it page for good.

Control: the switch with the null route resyncs first.
"""
from scene import *

c, w = paging()
backup(c)
w.set(5, state(5, "ok"))
w.set(5, state(5, "null1"), expect=True)
settle(c, 6)
firing() and scene("the expected fault pages already")
restore(c)
groups = [("spine2", "leaf2", "border"), ("leaf1", "spine1")]
for group in groups[::-1] if CONTROL else groups:
    w.resync(*group)
    settle(c, 3)
settle(c, int(os.environ.get("WAIT", 6)))
finish(bool(firing()), f"after all resyncs these fire: {firing()}")
