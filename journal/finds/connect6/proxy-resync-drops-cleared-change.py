"""Two senders gate, wait, install and confirm, and the switches loop.

b is followed by gNMI. X (b sends the rack to a) is clear, and its sender is installing it. An unrelated route of b's changes, so the
proxy resyncs b. That ends X at once, where any other resync leaves it the rest of its time. Y (a sends the rack to b) is then safe and clear.
--control: no unrelated route changes. With P4=1, b is a P4Runtime switch in `observe`, and nothing at all has to change.
"""
from rig import *

P4 = bool(os.environ.get("P4"))
up(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"]), rule("c", "10.9.0.0/24", ["hosts"])])
if P4:
    b = P4Switch(ROUTER, [route(RACK, 2)])
    CONTROL or proxy([b.config("b", {1: "to-a", 2: "to-c"})], ROUTER_MAPPING)
else:
    b = aft_switch(["to-a", "to-c", "hosts"], {RACK: "to-c"})
    proxy([{"name": "b", "gnmi": b.address}], gnmi_delay_ms=200)
time.sleep(2)
wait = lambda it: run("wait", it["switch"], it["seq"], timeout=45)[1][0]
x = gate(rule("b", RACK, ["to-a"]))
need(x.get("recorded") and wait(x)["install"] == "clear", f"X isn't clear: {x}")
began = time.monotonic()
print("X is clear:", brief(x))
if not CONTROL and not P4:
    b.send(aft_route("10.9.0.0/24", 2))
time.sleep(7)
y = gate(rule("a", RACK, ["to-b"]))
print("Y:", brief(y))
is_clear = False
if y.get("recorded"):
    waiting = subprocess.Popen([BIN, "wait", "a", str(y["seq"])], stdout=subprocess.PIPE, text=True)
    CHILDREN.append(waiting)
    is_clear = until(lambda: waiting.poll() is not None, 3) and waiting.poll() == 0
    print("Y's wait:", waiting.stdout.read().strip() if is_clear else "not clear")
    is_clear and must("confirm", "a", y["seq"])
if P4:
    CONTROL or Controller().write(MODIFY, route(RACK, 1))
else:
    b.send(aft_route(RACK, 1))
print(f"X lands {time.monotonic() - began:.0f} s after it was clear:", must("confirm", "b", x["seq"]).strip())
time.sleep(3)
print(*map(brief, watched()[-4:]), sep="\n")
verdict(is_clear, "both were clear, and together they loop")
