"""Without TLS everybody is a change's "own sender", so an operator's undo of an installed change isn't pending.

A controller (HTTP) gates A, is told `clear` and installs it. Before it confirms, an operator (the command, another user) undoes A.
The inverse counts as installed at once. B, which is safe only without A, is `clear`, and loops with A, which the switch still has.
--control: the controller confirms first.
"""
from scene import *
DST = "10.1.2.0/24"
up(base=BASE + [route("border", DST, ["down2"])])
a, b = route("spine1", DST, ["eth3"]), route("border", DST, ["down1"])
need(http("/v1/changes?if_safe=true&key=controller", [a])[1][0].get("recorded"), "A")
name = [{"switch": "spine1", "seq": 1}]
need(http("/v1/wait", name)[1][0]["install"] == "clear", "A isn't clear")
if CONTROL:
    http("/v1/confirm", name)
os.environ.update(USER="operator", LOGNAME="operator")
print("the operator's undo:", brief(run("undo", "spine1", 1)))
print("its wait for the inverse:", brief(run("wait", "spine1", 2)))
gate(b)
told = run("wait", "border", 1, timeout=3)
print("B's wait, with the inverse not installed:", brief(told))
print("as installed:", brief(offline([a, b], base=BASE + [route("border", DST, ["down2"])])))
verdict(told[0] == 0, "B is clear")
