# An XDP program on a BPF link went unnoticed

- **Found by** a model tester (`feeds`: `xdp-by-link`).
- **It showed** as `delivered` while the program dropped every packet.
- **Cause.** The kernel sends no message for it, and XDP wasn't polled.
- **Fix.** It is polled, over netlink.
- **Tests.** `agent::messages::a_program_on_a_bpf_link_is_noticed_on_its_own_router`.
- **Cost.** A dump of the links five times a second.
