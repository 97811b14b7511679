"""Going back to 0.7.0 after raise-format, by the manual, leaves an alert with the label `cluster` firing for 30 days. Needs OLD_HOPCHECK.

ROLLING=1 restores on the new release, and then goes back one node at a time.
Control: the backup is restored on the new release.
"""
from scene import *

OLD or scene("no OLD_HOPCHECK")
c = Mixed()
c.bins = dict.fromkeys(c.all(), OLD)
w = World(c, [1, 2])
start_am()
c.begin(w.base())
c.must("alerts", "--webhook", AM_URL, "--after", "1s")
w.set(1, state(1, "null1"))
until(firing) or scene("no page")
for name in c.all():
    c.move(name, BIN)
backup(c)
c.must("log", "raise-format", "--config", "cluster.toml")
w.set(1, state(1, "ok"))
until(lambda: not firing()) or scene("the page didn't end")
w.set(1, state(1, "null1"))
until(firing) or scene("no second page")
c.stop()
ROLLING = os.environ.get("ROLLING")
c.bin, c.bins = BIN if CONTROL or ROLLING else OLD, {}
for name in c.logs:
    os.rename(name, name + ".old")
c.must("log", "restore", "--config", "cluster.toml", "--name", "log1", "backup")
c.start()
c.whole(60) or scene("not whole")
w.resync()
settle(c, 5)
for name in c.all() if ROLLING and not CONTROL else []:
    c.move(name, OLD) or scene("not whole after going back")
w.set(1, state(1, "ok"))
until(lambda: not firing(), 15)
finish(bool(firing()), f"`faults` exits with {c.run('faults')[0]}, and these fire: {[(it['labels'], it['endsAt']) for it in listed()]}")
