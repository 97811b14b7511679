# Two VLAN tags from two flows went unnoticed

- **Found by** the model tester `steward`.
- **It showed** as `delivered` under Q-in-Q, where the third switch saw no IP header and dropped every packet.
- **Cause.** Pushes were counted within one list of actions.
- **Fix.** A push is unmodelled if an earlier table or the flow of its group has pushed one, or if the frame came by a link and any other switch pushes. A pop before it ends that (`feeds/src/ovs/tags.rs`).
- **Test.** `a_second_vlan_tag_is_in_doubt_whoever_has_pushed_the_first` in `crates/feeds/tests/feeds/openflow.rs`.
- **Cost.** `unknown` for a push on a frame from a link, even if the other switch's tags never come there.
- **Left.** A frame that a host has tagged itself is taken to have no tag.
