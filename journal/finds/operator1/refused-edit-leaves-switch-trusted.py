"""The reports in a plain `edit` that is refused make no switch blind, so the gate passes a real loop.

spine1 has installed a route to 10.9.0.0/24 towards leaf1. That is reported in a plain (not gated) edit file, beside a
new edge port. Its seq is 2, and it overtakes spine1's report 1, so the file is refused. Report 1 then arrives.
spine1 was never blind, and the gate records leaf1's route towards spine1, which really loops.

--control sends the same report by `submit --atomic`. It is refused likewise, and spine1 is blind.
HOW=malformed or HOW=used has the file refused for a typo in its edit, or for a used seq.
"""
from rig import *

P, HOW = "10.9.0.0/24", os.environ.get("HOW")
c = Cluster().begin(BASE + [route("leaf1", P, ["up2"])])
first, report = route("spine1", "10.1.1.1/32", ["eth1"], 1), route("spine1", P, ["eth1"], 1 if HOW == "used" else 2)
edit = {"edits": [{"op": "add_edge_port", "switch": "laef1" if HOW == "malformed" else "leaf1", "port": "hosts2"}]}
HOW and c.must("submit", "-", lines=[first])
if CONTROL:
    say(c.must("submit", "--atomic", "-", lines=[report], allow=(2,)))
else:
    say(c.must("edit", "-", lines=[edit, report], allow=(2,)))
c.must("submit", "-", lines=[first])
say("blind:", [it["switch"] for it in c.status()["blind_spots"]])
proposal = route("leaf1", P, ["up1"], 1)
open("base.jsonl", "w").write(text(BASE + [route("leaf1", P, ["up2"]), route("spine1", P, ["eth1"])]))
truth = c.json("check", "--network", "network.json", "--base", "base.jsonl", "--from-scratch", "-", lines=[proposal])[0]
"loop" in [it["kind"] for it in truth["violations"]] or scene("it doesn't loop")
verdict = (c.submit([proposal], "--if-safe") or scene("no verdict"))[0]
say("the gate:", verdict)
finish(verdict.get("recorded") is True, "whether the gate passes a loop through the switch whose report was refused")
