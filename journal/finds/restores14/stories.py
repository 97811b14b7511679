"""script BINARY FLAVOUR [wipe] [twice] [late] [old]. Each rack has a short story, which a backup and the log's loss cut at every pair of places.

FLAVOUR is plain, firewalled or translated. `wipe` loses every disk, `twice` restores again before the last resyncs, `thrice` again after them,
and `old` has OLD_HOPCHECK run until the loss. A step that ends in ! has an `expect`.
"""
import os, sys
os.environ["RIG_SECONDS"] = "400"
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator9"))
from scene import *
import re
FLAVOUR, FLAGS = sys.argv[2], sys.argv[3:]
STORIES = {"ok shut! gone": True, "ok shut! ok shut": True, "ok gone! ok gone": True, "ok null! ok null": True, "ok deny gone": True,
           "ok gone ok": False, "ok shut! ok": False, "ok deny ok": False}
RACKS = [(story.split(), b, d, pages) for story, pages in STORIES.items()
         for d in range(1, len(story.split()) + 1) for b in range(d + 1)]
NET = {"switches": [{"name": "spine"}, {"name": "border", "edge_ports": ["isp"]}] + [{"name": f"r{k}", "edge_ports": ["hosts"]} for k in range(len(RACKS))],
       "links": [["border", "down", "spine", "top"]] + [[f"r{k}", "up", "spine", f"e{k}"] for k in range(len(RACKS))]}
seqs, now = {}, ["none"] * len(RACKS)

def tables(k, name):
    name, dst = name.rstrip("!"), f"10.{k}.1.0/24"
    is_routed = name in ("ok", "null", "deny", "top")
    last = {"set": {"dst": f"172.16.{k}.1"}} if FLAVOUR == "translated" else ["hosts"]
    own = [op("0.0.0.0/0", ["up"]), op(dst, "discard" if name == "top" else last if is_routed else None), {"op": "set_port", "port": "hosts", "up": name != "shut"}]
    deny = lambda id, **more: {"op": "set_filter", "id": id, "priority": 9, "match": {"dst": dst, **more}, "action": "deny"}
    own.append(deny("all") if name == "deny" else {"op": "delete_filter", "id": "all"})
    if FLAVOUR == "firewalled": own.append(deny("ssh", dport=22))
    server = lambda port: [op(f"172.16.{k}.1/32", [port])] * (FLAVOUR == "translated")
    return {f"r{k}": own + server("hosts"), "border": [op(dst, ["down"] if is_routed else None)] + server("down"),
            "spine": [op(dst, "discard" if name == "null" else [f"e{k}"] if is_routed else None)] + server(f"e{k}")}
def line(s, **more):
    seqs[s] = seqs.get(s, 0) + 1
    return {"switch": s, "seq": seqs[s], **more}
def play(upto, is_dark=False):
    for i in range(4):
        for k, rack in enumerate(RACKS):
            if done[k] == i < upto(rack):
                name = rack[0][i]
                old, expect = tables(k, now[k]), [{"kind": "black_hole", "match": {"dst": it}} for it in (f"10.{k}.1.0/24", f"172.16.{k}.1/32")] * name.endswith("!")
                news = {s: [it for it in ops if it not in old[s]] for s, ops in tables(k, name).items()}
                now[k], done[k] = name, i + 1
                if not is_dark: c.must("submit", "--atomic", "-", lines=[line(s, ops=ops, expect=expect) for s, ops in news.items() if ops], allow=(0, 1, 3))
        if not is_dark: settle(c, 3)
def whole():
    all = {}
    for k in range(len(RACKS)):
        for s, ops in tables(k, now[k]).items(): all.setdefault(s, []).extend(it for it in ops if not it["op"].startswith("delete"))
    return all
def resync(is_chosen=lambda s: True):
    lines = [line(s, resync=True, time_us=int(time.time() * 1e6), ops=[{"op": "clear"}] + ops) for s, ops in whole().items() if is_chosen(s)]
    c.must("submit", "-", lines=lines, allow=(0, 1, 3), seconds=90)
def paged():
    words = json.dumps([it["annotations"] for it in faults_in(listed())] + [it for it in c.json("faults") if it.get("pages")])
    return {int(it) for it in re.findall(r'10\.(\d+)\.1\.', words)}

c, done = Mixed(network=NET), [0] * len(RACKS)
if "old" in FLAGS: c.bins, c.bin = dict.fromkeys(c.all(), OLD), OLD
start_am(); c.begin([{"switch": s, "ops": ops} for s, ops in whole().items() if ops]); c.must("alerts", "--webhook", AM_URL, "--after", "1s")
play(lambda it: it[1]); backup(c); play(lambda it: it[2]); settle(c, 3); before = paged()
c.stop(*c.all()); c.bins, c.bin = {}, BIN; c.start(*c.verifiers, *c.gateways); play(lambda it: len(it[0]), is_dark=True)
if "wipe" in FLAGS: [shutil.rmtree(it) for it in c.logs[1:]]
restore(c)
if "twice" in FLAGS: resync(lambda s: s != "spine"); settle(c); restore(c)
resync(); settle(c, 6)
if "thrice" in FLAGS: restore(c); resync(); settle(c, 6)
def must(k):
    story, b, d, pages = RACKS[k]
    seen = story[:b if "wipe" in FLAGS else d]
    # Nothing that is left need show a delivery, or that an expected fault had ended.
    if pages and k not in before and (not seen or "ok" in story[len(seen):] and any("!" in it for it in story[:d])): return None
    return pages
def wrong(): 
    found = paged()
    return [k for k in range(len(RACKS)) if must(k) not in (None, k in found)]
until(lambda: not wrong(), 15, 1)
bad = wrong()
for k in bad:
    story, b, d, pages = RACKS[k]
    say("SILENT" if pages else "NEEDLESS", k, *story[:b], "| backup |", *story[b:d], "| loss |", *story[d:], "(had paged)" * (k in before))
say("others:", [it["annotations"].get("why") for it in listed() if it not in faults_in(listed())][:3], c.panics())
json.dump(listed(), open("alerts.json", "w")); open("faults.txt", "w").write(c.run("faults")[1] + c.run("waivers", "--expected")[1])
for k, rack in enumerate(RACKS): rack[0].append("ok")
for k in range(len(RACKS)): now[k] = "ok"
resync(); has_ended = until(lambda: not listed(), 30)
finish(bool(bad) or not has_ended, f"{len(bad)} of {len(RACKS)} racks are wrong; after the repair these fire: {brief(listed())[:3]}")
