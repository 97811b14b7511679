"""Since the backup an intent was set, and then broken with an `expect`, which is silent. After a restore the operator follows the manual:
the resyncs (step 4), and then the intents (step 5). The expected break pages as critical, and stays, though two disks know of the `expect`.

Control: the intents are repeated before the resyncs.
"""
from scene import *

def set_intents(): c.must("intents", "-", lines=[{"id": "web", "must": "reach", "from": [{"switch": "leaf2"}], "match": {"dst": P(1)}}])

c, w = paging([1, 2])
backup(c)
set_intents()
w.tables["leaf2"][P(1)] = "deny"
c.must("submit", "-", lines=[w.line("leaf2", ops=[op(P(1), "deny")], expect=[{"kind": "intent", "intent": "web", "match": {"dst": P(1)}}])])
settle(c, 7)
firing() and scene("the expected break pages")
restore(c)
CONTROL and set_intents()
w.resync()
settle(c, 5)
CONTROL or set_intents()
settle(c, 12)
finish(bool(firing()), f"these fire: {firing()}")
