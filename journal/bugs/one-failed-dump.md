# One failed dump stopped the agent

- **Found by** a model tester (`feeds`: `one-failed-dump`).
- **It showed** as an agent that exited when one run of `nft` was killed.
- **Cause.** Only the dump of routes was tried three times. By reading: a command could also hang for ever, and any failure of `ip xfrm policy getdefault` was taken for `accept`.
- **Fix.** Every dump gets three tries, of two minutes each. Only a kernel's or a tool's lack of `getdefault` is excused.
- **Tests.** `agent::messages::a_dump_that_fails_twice_is_tried_again_and_still_read`.
- **Cost.** An agent that lacks a command takes a second longer to say so.
