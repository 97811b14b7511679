"""A gNMI switch changes 400 routes a second. While the log is away for 30 s, the proxy stops reading after 1,000 reports, so a backlog builds up
behind HTTP/2's flow control. Afterwards it takes the first pause of 1 ms for the end of that backlog, and vouches for the present.

a turned to b 3 s before the log came back, yet b's route to a is `safe`, and is recorded. The link takes 20 ms each way. --control: no outage."""
from rig import *

cluster(TRIANGLE, [rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"])] + [rule(it, "10.8.0.0/16", "deliver") for it in "bc"])
a = aft_switch(["to-b", "to-c", "hosts"], {RACK: "to-c"})
door = socket.create_server(("127.0.0.1", 9339))
threading.excepthook = lambda _: None


def pump(source, target):
    line = queue.Queue()

    def deliver():
        for due, data in iter(line.get, None):
            if (left := due - time.monotonic()) > 0:
                time.sleep(left)
            target.sendall(data)

    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    threading.Thread(target=deliver, daemon=True).start()
    while data := source.recv(1 << 16):
        line.put((time.monotonic() + 0.02, data))


def link():
    while True:
        near, far = door.accept()[0], socket.create_connection(("127.0.0.1", int(a.address.split(":")[1])))
        for ends in ((near, far), (far, near)):
            threading.Thread(target=pump, args=ends, daemon=True).start()


threading.Thread(target=link, daemon=True).start()
proxy([{"name": "a", "gnmi": "127.0.0.1:9339"}])
time.sleep(3)
for name in [] if CONTROL else LOGS:
    NODES[name].send_signal(signal.SIGSTOP)
for turn in range(13000):
    a.send(aft_route(f"10.8.{turn % 200}.0/24", 1 + turn // 200 % 2))
    if turn % 20 == 0:
        time.sleep(0.045)
a.send(aft_route(RACK, 1))
time.sleep(3)
print("notifications that flow control holds at the switch:", a.streams[-1].qsize())
for name in LOGS:
    NODES[name].send_signal(signal.SIGCONT)
for _ in range(20):
    if (gated := gate(rule("b", RACK, ["to-a"])))["result"] != "unknown":
        break
print("gate b's route to a, which sends it back:", brief(gated), " wrong clocks:", status()["wrong_clocks"])
if gated["result"] == "safe":
    verdict(True, "the gate passed a real loop")
# The backlog may drain before the gate has judged. The timestamps only ever rise, so this too shows progress that ran ahead of them.
verdict(any("stepped_back" in it["fault"] for it in status()["wrong_clocks"]), "the proxy vouched for times whose changes it hadn't read")
