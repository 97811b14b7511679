# Three limits of imports and agents that stay

**Found by** model developers and testers of earlier rounds. Each was weighed again by reading.

**A deny with no `ports` covers the router's own packets.** That is what the change says, and the manual too. One sender installs it in `FORWARD` alone, and another in `OUTPUT` too: the line is the same, so no verdict suits both. Naming the ports gives the first meaning.

**On a switch that declares no interfaces, a removed link's subnet stays local.** Nothing says which link a `set_local` is for. Tried on paper: ending it once its two declarers aren't linked. That misses parallel links and declarations at one end, and would page for each subnet that unlinked switches declare as a link's on purpose, as for containers. Declaring interfaces ties it to its port.

**With `--fpm-vty none`, a stalled zebra seems to have sent all.** FPM has no end mark. The agent already holds the stream against the kernel's routes, and watches zebra's process. What is left is a zebra that installs nothing in the kernel and sleeps on a lock, which sends the same bytes as one that has finished. Only the question that this option turns off tells them apart.
