"""A gated change counts as installed before its sender has been given its verdict (gate 3's "same mistake").

One POST /v1/changes?if_safe has a reroute of the border, and a line that is held by `after` for 33 s. The answer comes only when
both have a verdict. Meanwhile the reroute runs out, and spine1's withdrawal, which is safe only on top of it, is `clear`.
--control: the hold lasts 3 s.
"""
from scene import *
import threading
DST = "10.1.2.0/24"
withdrawal = {"switch": "spine1", "ops": [{"op": "delete_route", "dst": DST}]}
up()
got, began = [], time.time()
def send():
    lines = [route("border", DST, ["down2"]), route("leaf1", "10.9.0.0/24", ["up1"], after={"leaf2": 1})]
    request = urllib.request.Request(f"http://{GATEWAYS[0]}/v1/changes?if_safe=true&key=k", data=text_of(lines).encode())
    for it in urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=90):
        got.append(json.loads(it))
        print(f"{time.time() - began:.0f} s: the sender reads", brief((0, got[-1:])))
sender = threading.Thread(target=send, daemon=True)
sender.start()
time.sleep(3 if CONTROL else 33)
gate(withdrawal)
told = run("wait", "spine1", 1, timeout=3)
had_verdict = bool(got)
print("spine1's wait:", brief(told), "; the border's sender has had its verdict:", had_verdict)
gate(route("leaf2", "10.8.0.0/24", ["up1"]))
sender.join(10)
print("the border's wait, at once:", brief(run("wait", "border", 1)))
print("as installed:", brief(offline([withdrawal])))
verdict(told[0] == 0 and not had_verdict, "clear on top of a change whose sender hadn't been told that it passed")
