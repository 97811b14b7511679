"""`import` of several dumps writes an `expect` for a subnet that once numbered a link, so a rack's outage is `expected`, with exit 0.

Monday: the link r1-r2 also has 10.3.0.0/24. Tuesday: that is moved to a rack of r2, and r1 routes to it. Wednesday: r1 loses that route.
With --later the link gets the subnet only in a second dump (new in this release). With --control it never had it.
"""
from routers import *
pair("h3"); cable("r2", "rack", "", "h3", "nic", "10.3.0.10/24"); days = []
def day(): settle(); days.append(f"day{len(days)}"); dump(days[-1])
if "--later" in sys.argv: day()
if not CONTROL:
    for n in (1, 2): sh(f"r{n}", f"ip addr add 10.3.0.{n}/24 dev core")
day()
if not CONTROL:
    for n in (1, 2): sh(f"r{n}", f"ip addr del 10.3.0.{n}/24 dev core")
sh("r2", "ip addr add 10.3.0.1/24 dev rack"); sh("r1", "ip route add 10.3.0.0/24 via 10.9.0.2")
day(); need(send("h1", "10.1.0.10", "10.3.0.10", wait=2), "the rack isn't reached")
sh("r1", "ip route del 10.3.0.0/24")
day(); need(not send("h1", "10.1.0.10", "10.3.0.10"), "the rack is still reached")
need(hc("import", "linux", *days, "--out", "model").returncode == 0, "import")
print("the last line:", open("model/changes.jsonl").readlines()[-1].strip())
r = hc("check", *MODEL, "--json", "model/changes.jsonl"); all = [json.loads(it) for it in r.stdout.splitlines()]
print("exit", r.returncode, [(v["switch"], v["seq"], v["result"], v.get("expected")) for v in all])
judge(all[-1]["result"] == "unsafe" and not all[-1].get("expected"), "the verdict of the rack's loss")
