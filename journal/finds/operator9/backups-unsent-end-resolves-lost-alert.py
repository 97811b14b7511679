"""The backup is taken while the Alertmanager can't be reached, and is owed an alert's end. Later a new rack is lost everywhere, and pages
with the same labels. All disks are lost. The restored cluster posts the old end before it asks what fires: the outage is silent for good.

Control: the backup is taken once the Alertmanager has heard that end.
"""
from scene import *

def nft(rules): subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

c, w = paging([1])
w.set(1, state(1, "gone"))
until(lambda: pages_for(1)) or scene("no page")
nft("table inet t { chain o { type filter hook output priority 0; tcp dport 9093 reject with tcp reset; }; }")
w.set(1, state(1, "ok"))
settle(c, 4)
CONTROL or backup(c)
nft("delete table inet t")
until(lambda: not firing()) or scene("the first page didn't end")
settle(c, 1)
CONTROL and backup(c)
w.set(2, state(2, "ok"))
settle(c, 1)
w.set(2, state(2, "gone"))
until(lambda: any("owed" in it["annotations"] for it in listed())) or scene("no second page")
c.stop(*c.logs)
for name in c.logs[1:]:
    shutil.rmtree(name)
restore(c)
w.resync()
settle(c, 10)
finish(not pages_for(2), f"the rack is lost everywhere; `faults` exits with {c.run('faults')[0]}, and these fire: {firing()}")
