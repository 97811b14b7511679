"""script BINARY [--control]: a's reports are held up for 3 s, as by a paused gateway, while a and b swap routes in a safe order. No loop ever exists, so none may page.
a then sends its backlog in calls of 15, and its progress between them. --control: a is never held up."""
from scene import *
NET = {"switches": [{"name": n, "edge_ports": ["h"]} for n in "ab"], "links": [["a", "x", "b", "x"]]}
D = [f"10.{100 + i // 250}.{i % 250}.0/24" for i in range(1000)]
c = Cluster(network=NET).begin([{"switch": s, "ops": [op("0.0.0.0/0", "deny")] + [op(d, [p]) for d in D]} for s, p in ("ax", "bh")])
c.must("alerts", "--webhook", PLAIN_URL, "--after", "2s"); c.must("faults")
now, lock, lines, is_held = lambda: int(time.time() * 1e6), threading.Lock(), dict(a=[], b=[]), False
def go(work, *args): threading.Thread(target=work, args=args, daemon=True).start()
def installer():
    for d in D:
        for s, p in ("ah", "bx"):
            with lock: lines[s].append(route(s, d, [p], len(lines[s]) + 1, time_us=now()))
            time.sleep(.02)
        time.sleep(.06)
def source(s):
    sent = 0
    while True:
        while s == "a" and is_held: time.sleep(.005)
        with lock: t, new = now(), lines[s][sent:]
        while new:
            part, new = new[:15], new[15:]; go(c.http, "POST", "/v1/changes", part); sent += len(part)
            if new: c.http("POST", "/v1/progress", [{"switch": s, "time_us": new[0]["time_us"] - 1, "seq": sent}]); time.sleep(.02)
        c.http("POST", "/v1/progress", [{"switch": s, "time_us": t, "seq": sent}]); time.sleep(.01)
for s in "ab": go(source, s)
time.sleep(1); go(installer)
for _ in range(11):
    time.sleep(1); is_held = not CONTROL; time.sleep(3); is_held = False
time.sleep(4)
pages = [(round(at, 1), a["status"], a["labels"].get("severity"), a["annotations"].get("summary"), a["annotations"].get("cleared")) for at, post in posts for a in faults_in(post["alerts"])]
for it in pages: say(it)
say("cut:", c.cut().get("seqs"))
finish(bool(pages), f"{sum(it[1] == 'firing' for it in pages)} pages in 11 hold-ups, for loops that never existed")
