"""Monday's backup is restored by mistake, and then Tuesday's. A fault that was expected on Wednesday pages for good, though two disks have it.

Control: only Tuesday's is restored.
"""
from scene import *

c, w = paging()
backup(c, "monday")
w.set(5, state(5, "ok"))
settle(c, 1)
backup(c, "tuesday")
w.set(4, state(4, "null1"), expect=True)
settle(c)
firing() and scene("the expected fault pages already")
for name in ["monday", "tuesday"][CONTROL:]:
    firing() and scene("it paged after the first restore")
    restore(c, name)
    if name == "tuesday" or not os.environ.get("NO_RESYNC"):
        w.resync()
    settle(c, 4)
settle(c, 4)
finish(bool(firing()), f"after all resyncs these fire: {firing()}")
