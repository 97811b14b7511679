"""script BINARY [--control] [--retired] [--small]. A rack of 1,500 prefixes is lost, and pages. The Alertmanager is cut off. The rack comes back in two steps,
and a backup is made, which owes the end. All disks are lost. The listed alert has other destinations than the ended one, so the end is dropped, and the alert is taken for a lost one.
It is cut short, so it fires until someone waives it. With --retired there are two prefixes: one comes back, and the other is retired.
Control: the first step comes before the Alertmanager is cut off."""
from scene import *
def nft(rules): subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
RETIRED = "--retired" in sys.argv
nets = [f"10.{100 + i // 250}.{i % 250}.0/24" for i in range(2 if RETIRED or "--small" in sys.argv else 1500)]
c = Mixed(); w = World(c, [1])
for s in SW: w.tables[s].update({d: good(1)[s] for d in nets})
start_am(); c.begin(w.base()); c.must("alerts", "--webhook", AM_URL, "--after", "1s"); c.must("faults")
def put(some, is_up):
    for s in SW:
        for d in some: w.tables[s].update({d: good(1)[s]}) if is_up else w.tables[s].pop(d)
    c.must("submit", "--atomic", "-", lines=[w.line(s, ops=[op(d, good(1)[s] if is_up else None) for d in some]) for s in SW], allow=(0, 1, 3))
put(nets, False)
until(lambda: any("owed" in it["annotations"] for it in listed())) or scene("no page")
settle(c, 2); log(firing())
half = len(nets) // 2
if CONTROL: put(nets[:half], True); settle(c, 4)
nft("table inet t { chain o { type filter hook output priority 0; tcp dport 9093 reject with tcp reset; }; }")
if not CONTROL: put(nets[:half], True); settle(c, 4)
rest = nets[half:]
if RETIRED: log(c.run("waive", "--kind", "black_hole", "--match", json.dumps({"dst": nets[1]}), "--reason", "retired", "--for", "3s"))
else: put(rest, True)
settle(c, 5); log(c.run("faults"), c.run("alerts"))
backup(c); c.stop(*c.logs)
nft("delete table inet t")
for name in c.logs[1:]: shutil.rmtree(name)
restore(c); w.resync(); settle(c, 3)
until(lambda: not firing(), int(os.environ.get("WAIT", 20)))
log([{k: v[:200] for k, v in it["annotations"].items()} for it in faults_in(listed())])
finish(bool(firing()), f"`faults` exits with {c.run('faults')[0]}, and these fire: {firing()}")
