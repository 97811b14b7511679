"""The last switch's resync after a recovery resolves the page of a real fault that has nothing to do with it.

spine1 has an expected null route, for maintenance. The log is recovered, and loses nothing. All switches resync but an
idle one. The maintenance ends. Later the null route comes back by mistake, and pages. Then the idle switch resyncs.
The page is resolved, and the fault stands unpaged.

--control has the idle switch resync with the others.
"""
from restores import *

spine1("discard", expected=True)
recover()
resync(*FABRIC, *["idle"] * CONTROL)
spine1(["eth1"])
spine1("discard")
until(firing) or scene("the mistake doesn't page")
resync("idle")
settle(8)
show()
finish(not firing(), "whether the unexpected null route still pages")
