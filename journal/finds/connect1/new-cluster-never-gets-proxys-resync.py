"""Every log disk is lost, and the cluster starts anew from its base, which "counts as a restore to 0". A running proxy never resyncs.

Its switch is only stale. So it stays blind, and `enforce` fails every write, until somebody restarts the proxy.
--control: the log is restored from a backup of the base instead."""
from rig import *

BASE = [rule("a", RACK, ["to-c"]), rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"])]
cluster(TRIANGLE, BASE)
backup()
a = P4Switch(ROUTER, [route(RACK, 2)])
proxy([a.config("a", {1: "to-b", 2: "to-c"})], ROUTER_MAPPING, mode="enforce", deadline_ms=20000)
controller = Controller()
need(controller.write(MODIFY, route(RACK, 1)) == "OK", "a's write failed")
if CONTROL:
    restore()
    must("switch", "vouch", "--for", "1h", "--reason", "static", "b", "c")
else:
    for name in PORTS:
        stop(name)
        shutil.rmtree(name, ignore_errors=True)
    for name in PORTS:
        start(name)
    must("load", lines=BASE)
signal.alarm(0)
time.sleep(int(os.environ.get("WAIT", 30)))
print("later, a's record:", routes_of("a"), " blind:", status()["blind_spots"])
answer = controller.write(MODIFY, route(RACK, 2))
print("a safe write:", answer, controller.why)
verdict(answer != "OK", "the proxy never resynced, so its switch takes no write")
