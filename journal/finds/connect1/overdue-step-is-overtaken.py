"""Over HTTP, a step of reports that passes its deadline is dropped, and the body's next step is recorded without it.

Step 1 moves a away from b, and step 2 points b at a. The log is away for a little more than one deadline.
Step 2 gets a stored, final `unsafe` for a loop that never stood, and keeps it when the body is sent again. --control: no outage."""
from rig import *

cluster(TRIANGLE, [rule("a", RACK, ["to-b"]), rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"])])
body = text_of([rule("a", RACK, ["to-c"]) | {"seq": 1, "step": 1}, rule("b", RACK, ["to-a"]) | {"seq": 1, "step": 2}]).encode()
post = lambda: [json.loads(it) for it in get(urllib.request.Request("http://127.0.0.1:11800/v1/changes?deadline_ms=4000&sending=7", body)).splitlines()]
if not CONTROL:
    for name in LOGS:
        stop(name)
    time.sleep(1)
    threading.Timer(4.2, lambda: [start(it) for it in LOGS]).start()
first = post()
print("first:", *map(brief, first), "blind:", blind(), sep="\n  ")
again = post()
print("sent again:", *map(brief, again), sep="\n  ")
verdict(any(it["result"] == "unsafe" for it in first + again), "a loop that never stood has a firm verdict")
