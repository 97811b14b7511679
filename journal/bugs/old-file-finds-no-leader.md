# `log members` with an old file found no leader

- **Found by** a test that failed once, when the node whose name had been used again happened to lead.
- **It showed** as "found no leader of the log", in place of the refusal that says what to do.
- **Cause.** The command asked the stray node at the file's address whether it led.
- **Fix.** If that node takes no part, the leader is dialled at its logged address.
- **Test.** `a_name_can_be_used_again_at_another_address` now makes that node lead.
- **Cost.** None is known. Nothing was measured.
