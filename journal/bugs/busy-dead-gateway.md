# A gateway that died under traffic went unnoticed

- **Found by** the model tester `caller` (`busy-dead-gateway`).
- **It showed** as `delivered` by a gateway outside the network that answered no more. Without traffic, the doubt ended once the kernel had collected the entry.
- **Cause.** Each packet turns a `FAILED` entry back to `INCOMPLETE`, so neither a poll nor a dump saw it fail.
- **Fix.** An entry that is `INCOMPLETE` in a dump, or at two polls in a row, has failed. For the agent it stays so until it answers, even once its entry is gone (`agent/src/gateways.rs`).
- **Tests.** The one in that file, and `a_gateway_that_the_kernel_is_still_asking_for_has_failed` in `crates/feeds/tests/feeds/gateways.rs`.
- **Cost.** A gateway that takes over 200 ms to answer is `unknown` meanwhile. One that has come back stays so until a packet is sent to it, or its link goes down. A time limit would make a dead one `delivered` again.
  The router doesn't know either, so only an agent that sent packets of its own could tell (`known_issue_a_gateway_that_has_come_back…`).
- **Then** the model tester `lineman` found that the memory outlived a link's bounce (`gateway-back-stays-unknown`, made by the fix), and that departed hosts filled its 4,096 places (`scan-fills-memory-of-failed`). Now it has no limit, and the observer has the poll forget all that are no route's next hop, and all on a link that goes down.
  The tests are `a_dead_gateway_is_remembered_among_any_number_of_hosts` and `a_gateway_that_did_not_answer_starts_afresh_once_its_link_has_been_down`.
