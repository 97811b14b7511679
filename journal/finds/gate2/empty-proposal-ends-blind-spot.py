"""A gated change is still taken for a missing report, if that report is late and not refused (a variant of gate 4).

spine1's report 2 has come and its report 1 hasn't, so it is blind: the manual's own example. A controller gates an empty difference
under the next free seq, 1. It is recorded, and the blind spot is gone. The gate then passes a loop with report 1.
--control: the controller leaves out the seq.
"""
from scene import *
DST = "10.1.2.0/24"
base = BASE + [route("border", DST, ["down2"])]
up(base=base)
late, loop = route("spine1", DST, ["eth3"]), route("border", DST, ["down1"])
start("submit", lines=[route("spine1", "10.8.0.0/24", ["eth3"], seq=2)])
time.sleep(2)
need(status()["blind_spots"], "spine1 isn't blind")
own = {"switch": "spine1", "ops": []}
print("the controller's change:", brief(run("submit", "--if-safe", lines=[own if CONTROL else {**own, "seq": 1}])))
print("blind:", [it["switch"] for it in status()["blind_spots"]])
told = run("submit", "--if-safe", lines=[loop])
print("the border's:", brief(told))
print("as installed:", brief(offline([late, loop], base=base)))
verdict(told[1][0].get("recorded"), "the gate recorded a change that depends on the missing report")
