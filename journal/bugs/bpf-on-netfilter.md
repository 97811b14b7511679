# A BPF program on a netfilter hook went unnoticed

- **Found by** a model that read the code for the list of known bugs.
- **It showed** as `delivered` while the program dropped every forwarded packet.
- **Cause.** Neither netlink nor `nft` tells of such a program, and the agent didn't ask bpf(2).
- **Fix.** It polls the kernel's list of BPF links, and one on netfilter is unmodelled (`agent/src/bpf.rs`).
- **Test.** `agent::messages::a_program_on_a_bpf_link_is_noticed_on_its_own_router`.
- **Tried and dropped.** `nfnetlink_hook` lists them for each network namespace, but the kernel of the tests is built without it.
- **Cost.** A system call for each link, five times a second. It needs `CAP_SYS_ADMIN`, without which they stay unseen: no other call lists them, and doubting every such router would make all its verdicts `unknown`. `agent::unseen` has an expected failure for that. A link's namespace is guessed from the processes that have it open.
