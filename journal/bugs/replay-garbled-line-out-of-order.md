# `replay` sent a garbled line out of its switch's order

- **Found by** a model, reading the code.
- **It showed,** in a test, as a line that went to the connection for lines with no switch, or to another process. It could so overtake the switch's earlier report, which then ended its blind spot.
- **Cause.** The trace read a switch only from a line that parsed.
- **Fix.** It uses `identity_of`, as the refusal does.
- **Test.** `a_garbled_line_is_sent_by_its_own_switch_and_in_its_place`, in `client`.
- **Cost.** None.
