"""A recovery between a restore and its resyncs brings back an `expect` that had ended, and a real fault's page is resolved.

The backup has an expected null route. Since then it was taken out, and came back by mistake, which pages. The backup is
restored. Before the resyncs the log is recovered too, as the manual asks if a node restarts while another is gone.
Once all switches have resynced, the page is resolved, and the fault stands unpaged.

--control leaves the recovery out.
"""
from restores import *

spine1("discard", expected=True)
backup()
spine1(["eth1"])
spine1("discard")
until(firing) or scene("the mistake doesn't page")
settle()
restore()
CONTROL or recover()
resync(*FABRIC, "idle")
settle(8)
show()
finish(not firing(), "whether the unexpected null route still pages")
