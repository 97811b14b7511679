"""Two observing proxies. Each round has a fresh prefix, a fault and a way to write; either a safe order or a real loop of 0.4 s."""
from rig import *
import random
signal.alarm(560)
random.seed(int(os.environ.get("V", 1)))
P = [f"10.3.{i}.0/24" for i in range(200)]
cluster(TRIANGLE, [rule("c", "10.3.0.0/16", ["hosts"])])
a, b = P4Switch(ROUTER, [route(p, 1 if i % 2 == 0 else 2) for i, p in enumerate(P)]), P4Switch(ROUTER, [route(p, 2) for p in P])
open("mapping.toml", "w").write(ROUTER_MAPPING)
C, PX, PORT_OF = {}, {}, {"a": 9559, "b": 9560}
def boot(name):
    PX[name] = spawn(name + ".log", BIN, "proxy", name + ".toml", group=30000 + PORT_OF[name])
    sys.modules["scene"].LISTEN = f"127.0.0.1:{PORT_OF[name]}"
    for _ in range(50):
        time.sleep(.1)
        try: C[name] = Controller(); return
        except Exception: pass
for name, switch, peer in (("b", b, "to-a"), ("a", a, "to-b")):
    own = "".join(f"{key} = {toml(it)}\n" for key, it in switch.config(name, {1: peer, 2: "to-c"}).items())
    open(name + ".toml", "w").write(f'listen = "127.0.0.1:{PORT_OF[name]}"\nlate_write_ms = 1000\nmapping = "mapping.toml"\n[[switches]]\n{own}')
    boot(name); need(until(lambda: run("history", "--switch", name)[1] and not blind(), 30), "not read")
drop = lambda how: subprocess.run(f"for p in tcp udp; do iptables {how} OUTPUT -p $p --dport 11800:11801 -m owner --gid-owner 39559 -j DROP; done", shell=True, check=True)
def write(sw, name, p, port, how):
    if how == "slow-before": sw.before_write = lambda: time.sleep(.3)
    if how == "slow-after": sw.before_answer = lambda: time.sleep(.3)
    if how == "lost":
        def fail(): raise RuntimeError("no answer")
        sw.before_answer = fail
    got = C[name].batch([(MODIFY, route(p, port))] * (2 if how == "twice" else 1))
    sw.before_write = sw.before_answer = lambda: None
    need(sw.has(route(p, port)), f"not written {got} {C[name].why}")
import logging; logging.disable(logging.CRITICAL)
end = time.time() + int(os.environ.get("S", 200))
for i, p in enumerate(P):
    if time.time() > end: break
    fault = random.choice(os.environ.get("F", "").split() or ["none", "cut", "cut", "cut+restart", "restart", "leader", "pause-leader", "gateway", "all", "cut+leader"])
    how = random.choice(os.environ.get("H", "").split() or ["plain", "plain", "slow-before", "slow-after", "lost", "twice"])
    seen = len(watched()); leader = status()["leader"]
    if "cut" in fault: drop("-A")
    if "restart" in fault: PX["a"].kill(); PX["a"].wait(); boot("a")
    down = {"leader": [leader], "cut+leader": [leader], "gateway": ["gateway1"], "all": LOGS}.get(fault, [])
    for it in down: stop(it)
    if fault == "pause-leader": NODES[leader].send_signal(signal.SIGSTOP)
    time.sleep(random.choice([0, .3]))
    steps = [(a, "a", 2, how), (b, "b", 1, "plain")] if i % 2 == 0 else [(a, "a", 1, how), (b, "b", 1, "plain"), (b, "b", 2, "plain")]
    for sw, name, port, h in steps:
        write(sw, name, p, port, h); time.sleep(.4)
    if "cut" in fault: drop("-D")
    for it in down: start(it)
    NODES[leader].send_signal(signal.SIGCONT)
    ok = until(lambda: is_whole() and not blind(), 40); time.sleep(1)
    ok2 = until(lambda: not status().get("suspicions") and not status().get("late_reports"), 8); time.sleep(.7)
    lines = watched()[seen:]
    loop = any("loop" in kinds(it) and not it.get("withdrawn") for it in lines)
    doubt = any(it.get("unchecked") or it.get("expired") or it.get("reason") == "unmodelled" for it in lines)
    res = ("PHANTOM" if loop else "ok") if i % 2 == 0 else "told" if loop else "doubted" if doubt else "MISSED"
    print(i, fault, how, res, "" if ok else "STUCK", "" if ok2 else "open")
    if res.isupper(): print(*("    " + brief({k: v for k, v in it.items() if k != "suspected"}) + str(it.get("meta")) for it in lines), sep="\n")
leave(0)
