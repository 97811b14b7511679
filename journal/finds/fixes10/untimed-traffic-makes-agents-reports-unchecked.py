"""leaf1's agent reports a route every 60 ms, while a controller deploys unrelated routes there. leaf2, which has no agent, sends untimed reports of yet other routes.
Gated steps are then dated at the present, so the agent's reports that lose their `seq` to one are `unchecked`. --control: leaf2 sends nothing."""
from lab import *
import http.client, random
fabric(); cluster(); LATENCY["leaf1"] = float(os.environ.get("LATENCY_S", .004)); agents("leaf1"); watch(); end = time.time() + 15; count = [0, 0]
def post(path, line):
    c = http.client.HTTPConnection("127.0.0.1", 11800); c.request("POST", "/v1/" + path, json.dumps(line) + "\n"); return json.loads(c.getresponse().read().splitlines()[0])
def batch():
    p = subprocess.Popen(["nsenter", "--net=/run/netns/leaf1", "ip", "-batch", "-"], stdin=subprocess.PIPE, text=True, start_new_session=True); PROCS.append(p); return p.stdin
def churn():
    ip = batch()
    while time.time() < end: count[0] += 1; print(f"route add 10.60.{count[0] >> 8}.{count[0] & 255}/32 via 10.1.1.10", file=ip, flush=True); time.sleep(.03 + .06 * random.random())
def untimed():
    p = subprocess.Popen([H, "submit", "-"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True, start_new_session=True); PROCS.append(p); seq = 0
    while time.time() < end: seq += 1; print(json.dumps({"switch": "leaf2", "seq": seq, "ops": [route("10.70.0.0/24", "host")]}), file=p.stdin, flush=True); time.sleep(float(os.environ.get("EVERY_S", .005)))
for it in [churn] + [untimed] * (not CONTROL): threading.Thread(target=it, daemon=True).start()
ip = batch()
while time.time() < end:
    dst = f"10.50.{count[1] >> 8}.{count[1] & 255}/32"; v = post(f"changes?if_safe=true&attempt={time.time_ns()}", {"switch": "leaf1", "ops": [route(dst, "host")]})
    if v.get("recorded"): post("wait", v); print(f"route add {dst} via 10.1.1.10", file=ip, flush=True); post("confirm", v); count[1] += 1
    time.sleep(.04)
time.sleep(3); lines = {v["seq"] for v in verdicts("watch") if v.get("unchecked")}
print(f"{count[0]} reports, {count[1]} deployed, {len(lines)} unchecked;", sum("unchecked" in (v.get("meta") or {}) for v in verdicts("watch")), "marks of late readings")
finish(len(lines) < 5)
