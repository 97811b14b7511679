# Four small fixes in the agent

## Has zebra sent all its routes? (R19)

FPM has no mark for the end of the table. The agent took 3 s of calm for it, and so took a zebra that stalled in its sleep to have sent all.

The plan was to wait until `show fpm counters json` shows empty queues, and all that was sent has been read. FRR's source rules that out. `fpm_reconnect` empties the buffer but leaves `obuf-bytes` as it was,
so after one broken connection with a full buffer it never returns to 0, and the switch would be blind for good. `bytes-sent` counts across connections. Nor does an empty buffer end the walk: it is empty during each of the walk's rests.

What does hold is that the main thread both walks and answers, and pauses only for a second after it has counted a `buffer-full-hits`. So the calm now needs an answer each second, with the same count.
The thread that writes the stream is watched in `/proc`, like the main one. A start takes a second longer.

The agent speaks to `zebra.vty` itself. `vtysh` would need the socket's folder as an option, where the process's own sockets tell it, also from another container's mounts.
`--fpm-vty none` keeps the bare timer, for an agent that can't reach the socket. It is off because a stall then loses routes from the record.
The stall itself is tested with a stand-in for zebra. The real one, FRR 8.4, is asked in every test of the lab.

## BPF on netfilter's hooks (R18)

With neither `CAP_SYS_ADMIN` nor `nfnetlink_hook`, the agent searched its own pins and its namespace's open files. A program that another namespace kept dropped every ping, while `trace` said `delivered`.
The search is gone, and the switch is unmodelled instead. That is only where `/proc/kallsyms` shows that the kernel can have such programs, since a version number misses backports.
`--no-netfilter-bpf` is the operator's word that there are none. It is off because that word can't be checked.

## A dump that keeps failing (L76, R71)

The agent exited after three tries. Now the observer waits and tries again. It tells nothing meanwhile, so the switch goes stale with no further code. At the start a failure still ends the agent, since it is then most likely a missing command.

## A bridge for containers (R58)

Its subnets are declared like a link's, under ids of their own, so that a later agent can end them without touching an operator's. A bridge with no members counts, since `docker0` begins so.
A new rack's bridge counts too, but only until its first real port joins.
