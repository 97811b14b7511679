from scene import *
P, Q = "10.9.0.0/24", "10.1.2.0/24"
BASE = fabric_base() + [{"switch": "leaf2", "ops": [route(P, ["hosts"])]}, {"switch": "spine2", "ops": [route(P, ["eth2"])]}]
flag = lambda it: "--" + it in sys.argv[2:]
table = lambda switch: [{"op": "clear"}] + [op for it in BASE if it["switch"] == switch for op in it["ops"]]
loops = lambda c: [w for it in c.watched for w in it.get("violations", []) if w["kind"] == "loop"]


def begin(c, *flags):
    c.start(base=BASE, flags=flags); c.watch(); c.report_progress(SWITCHES); time.sleep(1.5)


def gate_cut_undo(c, undo=True):
    """A change for spine1 passes the gate, spine1 goes out of reach, and the controller undoes the change."""
    need(c.cli("submit", "--if-safe", "-", stdin=json.dumps({"switch": "spine1", "ops": [route("10.1.2.0/25", ["eth2"])]}) + "\n")[0] == 0, "not passed")
    c.seqs["spine1"] = 1; time.sleep(0.1); c.cut_off("spine1")
    if undo: need(c.cli("undo", "spine1", "1")[0] == 0, c.stderr)
    time.sleep(0.2)
