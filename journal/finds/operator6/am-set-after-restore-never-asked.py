"""An Alertmanager that was set since the backup isn't asked for its alerts, when its setting is repeated after a restore.

Control: the backup has that Alertmanager.
"""
from scene import *

c = Mixed()
w = World(c, [1, 2])
start_am()
c.begin(w.base())
c.must("alerts", "--webhook", PLAIN_URL, *["--webhook", AM_URL] * CONTROL, "--after", "1s")
c.must("faults")
c.must("log", "backup", "--config", "cluster.toml", "backup")
setting = ["alerts", "--webhook", PLAIN_URL, "--webhook", AM_URL, "--after", "1s"]
c.must(*setting)
w.set(3, state(3, "ok"))
c.run("faults")
w.set(3, state(3, "gone"))
w.set(1, state(1, "null1"))
until(lambda: len(faults_in(listed())) == 2, 30) or scene("no pages")
time.sleep(2)
c.kill()
for name in c.logs:
    shutil.rmtree(name)
w.tables["spine1"][P(1)] = ["eth1"]
c.must("log", "restore", "--config", "cluster.toml", "--name", "log1", "backup")
c.start()
c.whole(60) or scene("not whole")
c.must(*setting)
w.resync()
def is_stale(): return any(P(1) in it["annotations"]["summary"] for it in faults_in(listed()))
until(lambda: not is_stale(), int(os.environ.get("WAIT", 20)))
status, out = c.run("faults")
say("Alertmanager:", [(it["annotations"]["summary"], it["endsAt"]) for it in faults_in(listed())], "\nplain:", brief(plain.values()), "\nfaults:", status, out)
finish(is_stale() or status == 0, f"the mended fault still fires: {is_stale()}; the lost prefix is forgotten: {status == 0}")
