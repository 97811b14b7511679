"""A sender does just what the manual's table says for `not_pending`: "undo it and gate it again". Its new wait then stands for 30 s
behind its own inverse, and ends in `gate_again`. The manual's recipe and Python's `deploy` never confirm an inverse either.
--control: it undoes the change in time.
"""
from scene import *
up()
change = route("border", "10.1.2.0/24", ["down2"])
gate(change)
if not CONTROL:
    time.sleep(32)
    need(run("wait", "border", 1)[1][0]["install"] == "not_pending", "it is pending")
print("undo:", subprocess.run([BIN, "undo", "border", "1"], capture_output=True, text=True))
began = time.time()
told = run("wait", "border", gate(change)["seq"], timeout=40)
print(f"after {time.time() - began:.0f} s:", brief(told))
verdict(told[0] != 0, "it isn't clear")
