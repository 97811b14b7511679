"""All disks are lost, and the Alertmanager can't be reached until the switches have resynced. Its alert for 1,500 lost racks is then
resolved with "has no such alert now", fires again for the thousand that it names, and ends for good with 50 racks still lost.

Control: the Alertmanager can be reached throughout.
"""
from scene import *

def nft(rules): subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
def announce(racks, is_on):
    c.must("submit", "--atomic", "-", lines=[w.line(s, ops=[op(p, good(1)[s] if is_on else None) for p in racks]) for s in SW], allow=(0, 1))

c, w = paging([1])
backup(c)
RACKS = [f"10.{64 + i // 120}.{i % 120 * 2}.0/24" for i in range(1500)]
announce(RACKS, True)
settle(c)
announce(RACKS, False)
until(lambda: any("owed" in it["annotations"] for it in listed()), 30) or scene("no page")
settle(c)
c.stop(*c.logs)
for name in c.logs[1:]:
    shutil.rmtree(name)
c.restore("backup")
CONTROL or nft("table inet t { chain o { type filter hook output priority 0; tcp dport 9093 reject with tcp reset; }; }")
c.start(*c.logs)
c.whole(60) or scene("not whole")
w.resync()
settle(c, 6)
CONTROL or nft("delete table inet t")
settle(c, 8)
announce(RACKS[:-50], True)
settle(c, 8)
finish(not firing(), f"50 racks are still lost, and these fire: {firing()}")
