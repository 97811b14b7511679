"""As connect6's proxy-resync-drops-cleared-change, but X's sender notes its own address in `meta`, which formats.md says is any JSON: {"controller": "192.0.2.5:6653"}.

The gate takes X for a proxy's, so the proxy's resync of b ends it while it is being installed. Y is then safe and clear, and the two loop. --control: the key is "sender".
"""
from rig import *

P4 = bool(os.environ.get("P4"))
up(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"]), rule("c", "10.9.0.0/24", ["hosts"])])
if P4:
    b = P4Switch(ROUTER, [route(RACK, 2)])
    proxy([b.config("b", {1: "to-a", 2: "to-c"})], ROUTER_MAPPING)
else:
    b = aft_switch(["to-a", "to-c", "hosts"], {RACK: "to-c"})
    proxy([{"name": "b", "gnmi": b.address}], gnmi_delay_ms=200)
time.sleep(2)
wait = lambda it: run("wait", it["switch"], it["seq"], timeout=45)[1][0]
x = gate({**rule("b", RACK, ["to-a"]), "meta": {"sender" if CONTROL else "controller": "192.0.2.5:6653"}})
need(x.get("recorded") and wait(x)["install"] == "clear", f"X isn't clear: {x}")
began = time.monotonic()
print("X is clear:", brief(x))
if not P4:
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
    Controller().write(MODIFY, route(RACK, 1))
else:
    b.send(aft_route(RACK, 1))
print(f"X lands {time.monotonic() - began:.0f} s after it was clear:", must("confirm", "b", x["seq"]).strip())
time.sleep(3)
print(*map(brief, watched()[-4:]), sep="\n")
verdict(is_clear, "both were clear, and together they loop")
