"""script BINARY SCENE. Rows of 0.8.0's known issues about restores, with real processes and a real Alertmanager.

dead_end      a route of the backup leads into a resynced switch's dead end
missing_leaf  routes lead to a leaf that has yet to be added again
missing_vrf   a prefix is lost in a VRF that the backup lacks
late          a prefix is retired after 1,100 other expected withdrawals, and then the Alertmanager turns up
unlisted      the backup owes the end of an alert with a newer one's root cause, to a receiver that can't be listed
upgrade       alerts of OLD_HOPCHECK fire across a full stop
"""
from scene import *

def nft(rules): subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
def cut_off(port): nft("table inet t { chain o { type filter hook output priority 0; tcp dport %d reject with tcp reset; }; }" % port)
def restore_without_disks(c):
    c.stop(*c.logs)
    for name in c.logs[1:]: shutil.rmtree(name)
    restore(c)
def edit(c, *edits): c.must("edit", "-", lines=[{"edits": list(edits)}], allow=(0, 1, 3))

def dead_end():
    c, w = paging([1]); backup(c)
    w.set(1, {**good(1), "leaf2": ["up2"], "border": ["down2"], "spine1": None})
    restore(c); w.resync("leaf1", "spine1", "spine2"); settle(c, 8)
    finish(bool(firing()), f"the network is healthy, and these fire: {firing()}")

def missing_leaf():
    c, w = paging([1]); backup(c)
    edits = [{"op": "add_switch", "switch": "spine3", "transit": True}]
    edits += [{"op": "add_link", "link": [f"leaf{n}", "up3", "spine3", f"eth{n}"]} for n in (1, 2)]
    edit(c, *edits)
    w.seqs["spine3"], w.tables["spine3"] = 0, {P(1): ["eth1"]}
    w.resync("spine3"); w.set(1, {**good(1), "leaf2": ["up1", "up2", "up3"]}); settle(c)
    restore(c); w.resync(); settle(c, 9)
    early, names = firing(), [it["labels"]["alertname"] for it in listed()]
    edit(c, *edits); w.resync("spine3"); until(lambda: not listed())
    finish(bool(early or listed()) or "HopcheckUnchecked" not in names, f"before the edit: {early} {names}; after it: {brief(listed())}")

def missing_vrf():
    c, w = paging([1]); backup(c)
    edit(c, {"op": "add_vrf", "vrf": "blue"})
    lines = [w.line("leaf1", ops=[{**op(P(7), it), "vrf": "blue"}]) for it in (["hosts"], None)]
    c.must("submit", "-", lines=lines, allow=(0, 1)); until(lambda: pages_for(7)) or scene("no page"); settle(c)
    labels = [it["labels"] for it in faults_in(listed())]
    restore(c); w.resync(); settle(c, 8)
    before = [it["labels"] for it in faults_in(listed())]
    edit(c, {"op": "add_vrf", "vrf": "blue"}); settle(c, 5)
    finish(not labels == before == [it["labels"] for it in faults_in(listed())], f"without the VRF {len(before)} fire, and with it: {firing()}")

def late():
    c, w = paging([1, 2]); backup(c)
    w.set(2, {}); until(lambda: pages_for(2)) or scene("no page"); settle(c)
    cut_off(9093); w.tables = {s: {P(k): good(k)[s] for k in (1, 2)} for s in SW}
    restore_without_disks(c); w.resync(); settle(c, 4)
    others = [f"10.{100 + i // 128}.{i % 128 * 2}.0/24" for i in range(1100)]
    lines = [w.line("border", ops=[op(d, "deliver") for d in others])]
    lines += [w.line("border", ops=[op(d, None)], expect=[{"kind": "black_hole", "match": {"dst": d}}]) for d in others]
    c.must("submit", "-", lines=lines, allow=(0, 1), seconds=90); settle(c)
    w.set(2, {}, expect=True); settle(c); w.resync("border"); settle(c, 4)
    nft("delete table inet t"); until(lambda: not firing(), 30); settle(c, 4)
    finish(bool(firing()), f"it is retired, and these fire: {firing()}")

def unlisted():
    c, w = paging([1, 2]); c.must("alerts", "--webhook", PLAIN_URL, "--after", "1s")
    w.set(1, {}); until(lambda: faults_in(plain.values())) or scene("no page")
    cut_off(9500); w.set(1, good(1)); settle(c, 6); backup(c); nft("delete table inet t")
    until(lambda: not faults_in(plain.values())); w.set(2, {})
    newer = until(lambda: faults_in(plain.values())) or scene("no second page")
    count = len(posts); restore_without_disks(c); settle(c, 4)
    ends = [a for _, post in posts[count:] for a in post["alerts"] if a["status"] == "resolved" and a["fingerprint"] == newer[0]["fingerprint"]]
    finish(bool(ends), f"{len(ends)} posts resolved the newer alert")

def upgrade():
    c = Mixed(); c.bins, new, c.bin = dict.fromkeys(c.all(), OLD), c.bin, OLD
    w = World(c, [1, 2, 3, 4]); start_am(); c.begin(w.base())
    c.must("alerts", "--webhook", AM_URL, "--webhook", PLAIN_URL, "--after", "1s")
    for k, name in ((1, "gone"), (2, "gone"), (3, "loop"), (4, "null2")): w.set(k, state(k, name)); until(lambda: pages_for(k)) or scene("no page")
    c.must("submit", "-", lines=[w.line("border", ops=[{"op": "set_unmodelled", "id": "u", "why": "?", "match": {"dst": "192.0.2.0/24"}}])], allow=(0, 1, 3))
    until(lambda: len(listed()) > len(firing())) or scene("no warning"); settle(c)
    known = lambda: (sorted(json.dumps(it["labels"], sort_keys=True) for it in listed()), sorted(plain))
    before, count = known(), len(posts)
    c.stop(*c.all()); c.bins, c.bin = {}, new; c.start(); c.whole(60) or scene("not whole"); settle(c, 8)
    has_lasted = known() == before and all(a["status"] == "firing" for _, post in posts[count:] for a in post["alerts"])
    for k in (1, 2, 3, 4): w.set(k, good(k))
    c.must("submit", "-", lines=[w.line("border", ops=[{"op": "delete_unmodelled", "id": "u"}])], allow=(0, 1, 3))
    until(lambda: not listed() and not plain)
    finish(not has_lasted or bool(listed() or plain), f"{len(before[0])} alerts lasted: {has_lasted}; left: {brief(listed())}")

globals()[sys.argv[2]]()
