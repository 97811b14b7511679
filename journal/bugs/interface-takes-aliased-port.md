# An unlisted interface took over an aliased port

**Found by** the model tester `proxy`.

**How it showed.** A management interface called `eth0` hid that `Ethernet0`, the network's `eth0`, was down.

**Cause.** The last interface with a port's name won.

**Fix.** A listed interface wins. Two listed ones that differ make the state unknown. A forwarding table's next hop on the unlisted one is on no port.

**Tests.** The last of `ports.rs`, under `crates/hopcheck/tests/cli/proxy`.

**Cost.** None.
