"""`check` judges a part of a step alone when another of its lines has a gap in `seq`, or with --used a used one. A cluster refuses the step whole.

A step that is safe gets a loop that never stood, and with --safe a line of a step that loops gets `safe`. The control has the right seqs.
"""
from scene import *
json.dump(NETWORK, open("network.json", "w")); open("base.jsonl", "w").write(text(BASE))
P, seq = "10.1.1.0/25", 2 if CONTROL else 1 if "--used" in sys.argv else 3
step, truth = [route("spine", P, ["eth2"], 1, step=1), route("leaf2", P, ["hosts"], seq, step=1)], "safe"
if "--safe" in sys.argv:
    step, truth = [route("spine", "10.1.2.0/25", ["eth2"], 1, step=1), route("leaf2", "10.1.2.0/25", ["up"], seq, step=1)], "unsafe"
lines = [route("leaf2", "10.9.0.0/24", ["up"], 1, step=0), *step]
code, out, _ = run("--json", "check", "--network", "network.json", "--base", "base.jsonl", "-", input=text(lines))
print("exit", code, [(v["switch"], v["seq"], v["result"]) for v in objects(out)])
[got] = [v["result"] for v in objects(out) if v["switch"] == "spine"]
finish([] if got in (truth, "refused", "unknown") else [f"the step is {truth}, and its spine line is {got}"])
