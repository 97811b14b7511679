"""script BINARY [--control] [--gateways]. `hopcheck submit -` moves to another gateway with a backlog, and so onto a connection that names no log. Later the log is lost,
the stream sends an untimed resync meanwhile, and a backup is restored. That resync is from before the restore, so it mustn't end the switch's blind spot.
Control: no gateway is paused. With --gateways they are restarted too."""
from rig import *
import threading
c = Cluster(gateways=2).begin(); c.must("log", "backup", "--config", "cluster.toml", "backup")
p = spawn([BIN, "submit", "--json", "-"], "submit.out", stdin=subprocess.PIPE, env=c.env(), text=True); n = 0
def send(lines): p.stdin.write(text(lines)); p.stdin.flush()
def answered(): return open("submit.out").read().count('"result"')
def burst(k):
    global n
    send([route("leaf1", f"10.1.1.{i % 250}/32", ["hosts"], seq=i + 1) for i in range(n, n + k)]); n += k
burst(1); until(lambda: answered() == n) or scene("no verdict")
for g in c.gateways:
    CONTROL or c.procs[g].send_signal(signal.SIGSTOP)
    burst(3000); until(lambda: answered() == n) or scene("no verdicts")
    c.procs[g].send_signal(signal.SIGCONT); time.sleep(1)
c.stop(*c.logs)
ops = [op for it in BASE if it["switch"] == "leaf2" for op in it["ops"]]
send([{"switch": "leaf2", "seq": 1, "resync": True, "ops": [{"op": "clear"}] + ops}]); time.sleep(2)
if "--gateways" in sys.argv: c.stop(*c.gateways)
c.restore("backup"); c.start(*c.logs)
if "--gateways" in sys.argv: c.start(*c.gateways)
c.whole(60) or scene("not whole"); until(lambda: answered() > n or p.poll() is not None, 10); time.sleep(1)
say("submit:", p.poll(), c.tail("submit", 2)); blind = json.dumps(c.json("switch", "list") or c.status()); say(c.run("status")[1][-700:])
finish(answered() > n and '"safe"' in c.tail("submit", 1), "whether the resync from before the restore was taken")
