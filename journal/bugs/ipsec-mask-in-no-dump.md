# `import` took an IPsec policy for a range of ports for one port

- **Found by** an earlier review, which left it as a stated limit.
- **It showed** as `delivered` for ports 1025 to 2047 under a policy that blocks 1024 with the mask 0xfc00.
- **Cause.** `ip xfrm policy` prints no mask. The agent asks the kernel, but `import` has only the text.
- **Fix.** The mask of a range can leave out only the trailing zeros of its first port. `import` doubts the ports that those may add, wherever the policy would alter their fate. `PORT/MASK` in the dump is exact.
- **Test.** `an_ipsec_policys_port_may_begin_a_range_unless_its_mask_is_shown` in `crates/feeds/tests/feeds/firewall.rs`.
- **Cost.** An imported policy for one even port has an unmodelled rule beside it, such as for port 23 beside 22.
- **Left.** A mask that is no range's, or a port with bits outside its mask.
