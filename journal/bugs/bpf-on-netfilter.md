# A BPF program on a netfilter hook went unnoticed

- **Found by** a model that read the code for the list of known bugs.
- **It showed** as `delivered` while the program dropped every forwarded packet.
- **Cause.** Neither netlink nor `nft` tells of such a program, and the agent didn't ask bpf(2).
- **Fix.** It polls the kernel's list of BPF links, and one on netfilter is unmodelled (`agent/src/bpf/netfilter.rs`).
- **Test.** `agent::messages::a_program_on_a_bpf_link_is_noticed_on_its_own_router`.
- **Without `CAP_SYS_ADMIN`** the kernel lists no link, and they stayed unseen. The agent now asks `nfnetlink_hook`, and failing that looks for what keeps a link alive: an open file in its network namespace, or a pin.
  The tests are in `agent::unseen`. The kernel of the tests lacks `nfnetlink_hook`, so that part was written from the kernel's source, and has only read made-up messages.
- **Cost.** A system call for each link, five times a second. With neither the capability nor the module, one for each open file and pin, which makes all polls rarer on a host that has very many. A link's namespace is guessed from the processes that have it open.
- **Left.** With neither, a link that only another namespace's process or mount keeps, or that the agent's user may not read. Nothing that it may ask tells of those.
- **A trap for tests.** A link that is only pinned counts for every agent on the machine, and failed three other tests. So the test keeps it open from another namespace.
