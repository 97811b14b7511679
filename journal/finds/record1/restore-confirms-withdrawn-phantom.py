#!/usr/bin/env python3
"""After a restore, an agent that has restarted confirms the backup's open suspicions, even one that the lost log had disproved.

leaf1's real agent is cut off for two seconds, in which leaf1 gains a subnet, spine1 routes it there (suspected), and a backup is taken.
The agent catches up, and the suspicion is withdrawn. More than a window (10 s here) later the backup is restored, and the agent restarts.
The suspicion must expire. --control leaves the agent running."""
from scene import *


def cut(is_on):
    rules = "table inet c { chain o { type filter hook output priority 0; meta skgid 40001 drop; }\n}\n" * is_on
    subprocess.run(["nft", "-f", "-"], text=True, input="table inet c\ndelete table inet c\n" + rules, check=True)


def scene(c):
    def agent():
        log = open(f"{c.dir}/agent.log", "a")
        c.extra.append(("agent", subprocess.Popen([c.bin, "agent", "--switch", "leaf1", "--server", c.server], stdout=log, stderr=log, group=40001)))

    c.start_agent = agent
    c.start_with_router(["--rewind-s", "10"])
    cut(True); time.sleep(0.5); ip("route add 10.9.0.0/24 dev hosts"); time.sleep(0.5)
    need(c.change("spine1", route("10.9.0.0/24", ["eth1"]), timed=True).get("suspected"), "nothing is suspected")
    time.sleep(1); backup(c); cut(False)
    need(wait(20, lambda: c.notices("withdrawn")), "it wasn't withdrawn")
    time.sleep(25); CONTROL or c.kill("agent"); restore(c); time.sleep(1); CONTROL or agent()
    wait(25, lambda: c.notices("late") or len(c.notices("withdrawn")) > 1); time.sleep(2)
    return len(c.notices("withdrawn")) > 1 and not c.notices("late")


main(scene)
