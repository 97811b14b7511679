"""A proxy whose standard output isn't read for a while (a stalled log shipper, a pager, Ctrl-S) takes no new controller and stops vouching.

--control: its output is read."""
from rig import *

up(TRIANGLE, [rule("b", RACK, ["to-a"]), rule("c", RACK, ["hosts"])])
a = P4Switch(ROUTER, [route(RACK, 2)])
proxy([a.config("a", {1: "to-b", 2: "to-c"})], ROUTER_MAPPING, wait=False).kill()
child = subprocess.Popen([BIN, "proxy", "proxy.toml"], stdout=subprocess.PIPE, stderr=open("err.log", "w"))
shipper = subprocess.Popen(["cat"], stdin=child.stdout, stdout=subprocess.DEVNULL)
CHILDREN.extend([child, shipper])
need(until(lambda: recorded("a") and not blind(), 40), "not read")
old = Controller()
if not CONTROL:
    shipper.send_signal(signal.SIGSTOP)
for turn in range(800):
    need(old.write(MODIFY, route(RACK, 1 + turn % 2)) == "OK", "a write failed")
time.sleep(3)
new = ThreadPoolExecutor().submit(lambda: Controller().write(INSERT, route("10.9.0.0/24", 2)))
until(new.done, 30)
answer = "no answer in 30 s" if not new.done() else str(new.exception() or new.result())[:300]
print("a new controller's write in `observe`:", answer, " blind:", blind())
verdict(answer != "OK", "a stalled reader of the proxy's output locks controllers out")
