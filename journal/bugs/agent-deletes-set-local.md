# An agent deleted an operator's local prefix

- **Found by** a model tester (`wires`: `agent-deletes-set-local`).
- **It showed** as a page that came back a minute after `set_local` had ended it.
- **Cause.** The agent waited for the router to show a declaration, and then corrected the record.
- **Fix.** Others' declarations aren't compared.
- **Test.** `an_operators_local_prefix_is_not_awaited`.
- **Cost.** None is known. Nothing was measured.
