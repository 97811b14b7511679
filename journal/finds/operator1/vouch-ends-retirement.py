"""A vouch for a retired switch, as when all are vouched for in a maintenance window, ends its retirement for good.

--control leaves the vouch out.
"""
from rig import *

c = Cluster().begin()
c.must("switch", "retire", "--reason", "RMA", "leaf2")
CONTROL or c.must("switch", "vouch", "--for", "1s", "--reason", "frozen", "leaf1", "leaf2")
time.sleep(2)
trusted = [it["switch"] for it in c.status()["trusted"]]
finish(trusted != ["leaf2"], f"whether leaf2, which hasn't reported, is still retired: {trusted}")
