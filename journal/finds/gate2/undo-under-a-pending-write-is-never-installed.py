"""The undo of an installed change reaches the record, and nobody is told to install it.

A is installed and confirmed. B writes the same route, and is pending. A is undone: its inverse is empty, and not pending. B is told
`gate_again`, and is undone. The record now lacks A, which the switch has. C loops with A, and is `clear`.
  same:  B set the value from before A. Its inverse is empty too, so even senders that wait for every inverse have nothing to install.
  other: B set another value. Its inverse is pending, but the manual says that it isn't ("waited for and never clear"), and neither
         the manual's recipe nor Python's `deploy` looks. It counts as installed after 30 s.
--control: B is undone before A. A's undoer then gets an inverse to install.
"""
from scene import *
up()
bad, later = [], []
def follow(seq, installed):
    ops = run("undo", "--print", "spine1", seq)[1][0]["ops"]
    inverse = run("undo", "spine1", seq)[1][0]["seq"]
    told = run("wait", "spine1", inverse)
    print(f"  the inverse of {seq}:", ops, told[1][0]["install"])
    if told[0] == 0:
        installed.append({"switch": "spine1", "ops": ops})
        run("confirm", "spine1", inverse)
for n, how in enumerate(["same", "other"]):
    print(how)
    dst = f"10.1.2.{16 * n}/28"
    installed = [route("border", dst, ["down2"]), route("spine1", dst, ["eth2"]), route("spine1", dst, ["eth3"])]
    for it in installed:
        a = gate(it)["seq"]
        run("confirm", it["switch"], a)
    b = gate(route("spine1", dst, ["eth2"] if how == "same" else ["eth2", "eth3"]))["seq"]
    if CONTROL: follow(b, installed)
    follow(a, installed)
    if not CONTROL:
        print("  B's wait:", run("wait", "spine1", b)[1][0]["install"])  # If it is clear, its install fails.
        follow(b, installed) if how == "same" else run("undo", "spine1", b)
    if how == "other" and not CONTROL: time.sleep(32)
    c = route("border", dst, ["down1"])
    passed = run("submit", "--if-safe", lines=[c])[1][0]
    if passed.get("recorded") and run("wait", "border", passed["seq"], timeout=3)[0] == 0:
        real = offline(installed + [c])
        print("  C is clear. As installed:", brief((real[0], real[1][len(installed):][:1])))
        if real[0] == 1: bad.append(how)
verdict(bad, f"a loop was cleared: {bad}")
