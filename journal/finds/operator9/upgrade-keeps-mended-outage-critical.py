"""A translated address discards one source, as it has from the start, which is a warning. Its server has an outage, which pages on 0.7.0
and is mended after a whole upgrade. The address stays critical as "lost", although the tables are the base's again. Needs OLD_HOPCHECK.

Control: the same restarts, with the new release throughout. With ONLY_OLD=1, 0.7.0 throughout.
"""
from scene import *

OLD or scene("no OLD_HOPCHECK")
VIP = "203.0.113.7/32"
before, after = (OLD, OLD) if os.environ.get("ONLY_OLD") else (BIN if CONTROL else OLD, BIN)
def critical(): return brief(it for it in faults_in(listed()) if it["labels"]["severity"] == "critical")
def set_server(is_up): c.must("submit", "-", lines=[w.line("leaf1", ops=[{"op": "set_port", "port": "hosts", "up": is_up}])], allow=(0, 1))

c = Mixed()
c.bins = dict.fromkeys(c.all(), before)
w = World(c, [1])
drop = {"op": "set_filter", "id": "attack", "priority": 10, "match": {"dst": VIP, "src": "198.51.100.7"}, "action": "discard"}
ways = {"leaf2": {"set": {"dst": "10.1.1.9"}}, "leaf1": ["up1", "up2"], "border": ["down1", "down2"], "spine1": ["eth2"], "spine2": ["eth2"]}
start_am()
c.begin(w.base() + [route(s, VIP, a) for s, a in ways.items()] + [{"switch": "leaf2", "ops": [drop]}])
c.must("alerts", "--webhook", AM_URL, "--after", "1s")
settle(c, 4)
critical() and scene(f"it is critical from the start: {critical()}")
set_server(False)
until(lambda: VIP in str(critical())) or scene("no page")
settle(c)
for name in c.all():
    c.move(name, after) or scene("not whole")
c.run("log", "raise-format", "--config", "cluster.toml")
settle(c)
set_server(True)
until(lambda: not critical(), 25)
finish(bool(critical()), f"the tables are the base's again, and these are critical: {critical()}")
