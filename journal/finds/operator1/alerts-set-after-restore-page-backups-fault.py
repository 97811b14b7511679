"""If the webhook was set after the backup, repeating that setting pages a fault that only the backup has.

--control has the webhook in the backup.
"""
from restores import *

CONTROL or c.must("alerts", "--off")
spine1("discard")
backup()
spine1(["eth1"])
c.must("alerts", "--webhook", url, "--after", "1s")
settle(5)
restore()
alerts.clear()
c.must("alerts", "--webhook", url, "--after", "1s")
settle(6)
show()
finish(bool(firing()), "whether a mended fault pages before any switch has resynced")
