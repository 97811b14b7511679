"""Two controllers each wait, in one POST /v1/wait, for two changes that don't overlap each other. Neither call ever answers.

Log order: X1 (p), Y1 (q), X2 (q), Y2 (p). X2 is behind Y1 and Y2 behind X1. The gateway renews X1 and Y1 every 5 s without
telling their senders, so they never run out. A third sender that overlaps them hangs too, and `status` lists nothing.
--control: X gates both of its changes before Y.
"""
from scene import *
import threading
P, Q, LIMIT = "10.1.1.0/24", "10.1.2.0/24", 100
up()
x1, x2, y1, y2 = route("border", P, ["down1"]), route("border", Q, ["down1"]), route("leaf1", Q, ["up1"]), route("leaf1", "10.1.1.0/25", ["hosts"])
for it in [x1, x2, y1, y2] if CONTROL else [x1, y1, x2, y2]:
    gate(it)
began, answers = time.time(), {}
def deploy(switch, seqs):
    names = [{"switch": switch, "seq": it} for it in seqs]
    try: code, states = http("/v1/wait", names, timeout=LIMIT + 50)
    except OSError: return
    answers[switch] = states
    print(f"{time.time() - began:.0f} s:", code, states, flush=True)
    for it in reversed(states):
        if it.get("install") == "clear": run("confirm", switch, it["seq"])
        elif "seq" in it: run("undo", switch, it["seq"])
gate(route("spine1", "10.1.1.0/25", ["eth1"]))
for it in [("border", [1, 2]), ("leaf1", [1, 2]), ("spine1", [1])]:
    threading.Thread(target=deploy, args=it, daemon=True).start()
while len(answers) < 3 and time.time() < began + LIMIT:
    time.sleep(.2)
print("overdue:", status().get("overdue"))
verdict(len(answers) < 3, f"{3 - len(answers)} of 3 waits have no answer after {LIMIT} s")
