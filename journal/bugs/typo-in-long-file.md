# `submit` never ended if too many lines stood behind a refused one

**Found by** the model tester `clients`.

**How it showed.** It sent the held lines again every 10 s, and answered none.

**Cause.** Held lines were given up only at the end of the input, which a gateway that is full of them never reads.

**Fix.** A call that has set `give_up_held` and is stuck has its held lines answered, and is read on. The Rust client sets it at the start of a call
once it has its whole input in order, so a line that a later one releases is still recorded.

**Test.** `more_lines_behind_a_typo_than_a_gateway_holds_are_all_answered` in `crates/hopcheck/tests/cli/overload/sizes.rs`.

**Cost.** Such a file takes 5 to 10 s for each 500,000 lines, and is held in the memory of `submit`.

**A second cause.** That test then ran into its deadline once. Before it has its whole input, the client read ahead only as far as the last call had held lines,
and a gateway in a crowd may hold just a few hundred before it stops reading. So each try of 10 s got a few hundred lines further. It now reads at least one more window.
