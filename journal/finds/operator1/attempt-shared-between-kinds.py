"""Intents that are set under the `attempt` of an earlier edit are confirmed with 200, and never set. So is an undo.

--control gives each call its own number.
"""
from rig import *

c = Cluster().begin()
edit, intents, undo = (8237461902384 + n * CONTROL for n in range(3))
c.submit([route("leaf1", "10.1.1.1/32", ["hosts"], 1)], "--if-safe")
c.http("POST", f"/v1/edits?attempt={edit}", [{"edits": [{"op": "add_vrf", "vrf": "blue"}]}])[0] == 200 or scene("no edit")
web = {"id": "web", "must": "reach", "match": {"vrf": "default", "dst": "10.1.1.0/24"}}
answers = c.http("PUT", f"/v1/intents?attempt={intents}", [web]), c.http("POST", f"/v1/undo?switch=leaf1&seq=1&attempt={undo}")
lost_intents = answers[0][0] == 200 and not c.json("intents")
lost_undo = answers[1][0] == 200 and '"refused"' not in answers[1][1] and c.cut()["seqs"]["leaf1"] == 1
say(answers, f"intents lost: {lost_intents}, undo lost: {lost_undo}")
finish(lost_intents or lost_undo, "whether confirmed intents and undos are recorded")
