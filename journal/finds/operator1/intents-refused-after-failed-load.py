"""After a failed load, intents can't be set, though the manual says that they can until a load has succeeded.

--control leaves the failed load out.
"""
from rig import *

c = Cluster()
c.start()
until(c.leader) or scene("the cluster didn't start")
CONTROL or c.must("load", "-", lines=BASE + [{"typo": 1}], allow=(2,))
status, out = c.run("intents", "-", lines=[{"id": "web", "must": "reach", "match": {"dst": "10.1.1.0/24"}}])
say(status, out)
finish(status != 0, "whether intents can be set before a base")
