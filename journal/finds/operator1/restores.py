"""Helper of the scripts about pages after a restore. `idle` is a switch with no links and no rules."""
from rig import *

P = "10.1.1.0/24"
FABRIC = [it["name"] for it in NETWORK["switches"]]
c = Cluster(network={**NETWORK, "switches": NETWORK["switches"] + [{"name": "idle", "transit": True}]}).begin()
url, alerts = webhook()
c.must("alerts", "--webhook", url, "--after", "1s")
c.must("faults")
seqs, tables = dict.fromkeys(FABRIC + ["idle"], 0), list(BASE)


def send(line):
    seqs[line["switch"]] += 1
    c.must("submit", "-", lines=[{**line, "seq": seqs[line["switch"]]}], allow=(0, 1))


def settle(seconds=0.5):
    c.run("faults")
    time.sleep(seconds)


def spine1(action, expected=False):
    tables.append(route("spine1", P, action))
    send({**tables[-1], "expect": [{"kind": "black_hole", "match": {"dst": P}}] * expected})
    settle()


def resync(*switches):
    for switch in switches:
        send({"switch": switch, "resync": True, "ops": [{"op": "clear"}] + [it["ops"][0] for it in tables if it["switch"] == switch]})
    settle(2)


def backup():
    c.must("log", "backup", "--config", "cluster.toml", "backup")


def begin_anew(how):
    c.stop(*c.logs)
    how()
    c.start(*c.logs)
    c.whole() or scene("the new log isn't whole")
    settle(2)


def restore():
    begin_anew(lambda: c.restore("backup"))


def recover():
    begin_anew(lambda: c.must("log", "recover", "--config", "cluster.toml", "--name", "log1", "--give-up", "log2,log3"))


def firing():
    latest = {it["fingerprint"]: it for it in alerts if it["labels"]["alertname"] == "HopcheckFault"}
    return [(it["labels"]["severity"], it["annotations"]["summary"]) for it in latest.values() if it["status"] == "firing"]


def show():
    say("faults:", [{key: it.get(key) for key in ("cause", "pages", "expected")} for it in c.json("faults") if "id" in it], "firing:", firing())
