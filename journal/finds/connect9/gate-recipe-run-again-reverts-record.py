"""docs/gate.md's recipe, as written, is run a second time for a change with a `seq`, as when a CI job is run again. `wait` says `not_pending`, so it
undoes the installed change, and exits with 0. 30 s later the inverse counts as installed, and a change that loops with the real route is safe and clear.
--control runs it once."""
from scene import *
up(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"])])
open("install", "w").write("#!/bin/sh\ncp change.jsonl installed.$1\n"); os.chmod("install", 0o755)
def deploy(switch, change):
    open("change.jsonl", "w").write(text_of([change]))
    done = subprocess.run(["bash", "-c", f"""hopcheck() {{ {BIN} "$@"; }}
export HOPCHECK_LINEAGE=$(hopcheck status --lineage)
seq=$(hopcheck submit --if-safe --json change.jsonl | jq -en 'input | select(.recorded).seq') || exit
if hopcheck wait {switch} "$seq" && ./install {switch}; then
    hopcheck confirm {switch} "$seq"
else
    hopcheck undo --not-installed {switch} "$seq"
fi"""], capture_output=True, text=True)
    print(done.stdout + done.stderr + "exit status", done.returncode)
for _ in range(1 if CONTROL else 2): deploy("a", rule("a", RACK, ["to-b"]) | {"seq": 1})
need(os.path.exists("installed.a"), "not installed")
time.sleep(0 if CONTROL else 32)
deploy("b", rule("b", RACK, ["to-a"]) | {"seq": 1})
verdict(os.path.exists("installed.b"), "a sends the rack to b, and b to a; no verdict showed it, and blind spots are " + str(blind()))
