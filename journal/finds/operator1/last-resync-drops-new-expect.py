"""The last switch's resync after a restore makes an expected fault page.

The backup has an expected null route, which was taken out since. After the restore all switches resync but an idle
one. The maintenance is repeated, again with its `expect`, and is silent. Then the idle switch resyncs, and it pages.

--control has the idle switch resync with the others.
"""
from restores import *

spine1("discard", expected=True)
backup()
spine1(["eth1"])
restore()
resync(*FABRIC, *["idle"] * CONTROL)
spine1("discard", expected=True)
settle(3)
firing() and scene("it pages before the last resync")
resync("idle")
settle(8)
show()
finish(bool(firing()), "whether the expected null route pages")
