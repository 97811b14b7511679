"""Two proxies in `observe`, each with one prompt switch. One loses the cluster for 3 s. a moves away from b, and a second later b turns to a.

No loop ever stands, but one is confirmed. --control: no cut. With HIDE=1: the two make a real loop for a second, which nothing reports."""
from rig import *

HIDE = bool(os.environ.get("HIDE"))
up(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"])])
a, b = P4Switch(ROUTER, [route(RACK, 2 if HIDE else 1)]), P4Switch(ROUTER, [route(RACK, 2)])
open("mapping.toml", "w").write(ROUTER_MAPPING)
controllers = {}
for name, switch, peer, port in (("a", a, "to-b", 9559), ("b", b, "to-a", 9560)):
    own = "".join(f"{key} = {toml(it)}\n" for key, it in switch.config(name, {1: peer, 2: "to-c"}).items())
    open(name + ".toml", "w").write(f'listen = "127.0.0.1:{port}"\nmapping = "mapping.toml"\n[[switches]]\n{own}')
    spawn(name + ".log", BIN, "proxy", name + ".toml", group=30000 + port)
    need(until(lambda: run("history", "--switch", name)[1] and not blind(), 30), "not read")
    sys.modules["scene"].LISTEN = f"127.0.0.1:{port}"
    controllers[name] = Controller()
time.sleep(2)
seen = len(watched())
drop = lambda how: CONTROL or subprocess.run(f"iptables {how} OUTPUT -p tcp --dport 11800:11801 -m owner --gid-owner 39559 -j DROP; "
                                             f"iptables {how} OUTPUT -p udp --dport 11800:11801 -m owner --gid-owner 39559 -j DROP", shell=True, check=True)
drop("-A")
for name, port in [("a", 1), ("b", 1), ("b", 2)] if HIDE else [("a", 2), ("b", 1)]:
    time.sleep(1)
    need(controllers[name].write(MODIFY, route(RACK, port)) == "OK", "a write failed")
time.sleep(1)
drop("-D")
need(until(lambda: not blind(), 30), "a stayed blind")
time.sleep(5)
lines = watched()[seen:]
print(*map(brief, lines), sep="\n")
has_loop = any("loop" in kinds(it) and not it.get("withdrawn") for it in lines)
if HIDE:
    verdict(not has_loop and not any(it.get("unchecked") or it.get("result") == "unknown" for it in lines), "a real loop of a second was never told of")
verdict(has_loop, "a loop that never stood was confirmed")
