# A local prefix outlived its address

**Found by** an earlier review, and reproduced by the model tester `known`.

**How it showed.** A renumbered link's old subnet hid a later outage from audits. A restore brought a removed loopback's declaration back.

**Cause.** The agent never ended a link's declaration, and sent each `delete_local` once.

**Fix.** It ends a link's too, in the change that expects the loss. Each resync repeats all that it has ended, and a restored log's interfaces are held against the router's.

**Test.** `a_link_that_is_renumbered_gives_up_its_old_subnet_with_no_alarm` in `crates/hopcheck/tests/cli/agent/ports.rs`. `each_resync_ends_the_local_prefixes_that_a_restore_may_have_brought_back` in `crates/agent/src/reporter/tests.rs`.

**Cost.** A resync has one more operation for each address that has gone since the agent started.

**Still open.** A link that an edit removes keeps its subnet's declaration until a `delete_local`.
