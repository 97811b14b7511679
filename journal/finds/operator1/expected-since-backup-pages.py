"""A fault that was expected since the backup pages as critical after the restore, though two log nodes' copies know better.

An idle switch has yet to resync. Without that it depends on timing, and the page may then stay for good.

--control takes the backup after the expected change.
"""
from restores import *

CONTROL or backup()
spine1("discard", expected=True)
CONTROL and backup()
settle(2)
restore()
resync(*FABRIC)
settle(8)
show()
finish(bool(firing()), "whether the expected null route pages")
