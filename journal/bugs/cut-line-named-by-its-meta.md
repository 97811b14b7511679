# A cut line took its switch from its `meta`

- **Found by** a model tester (a lead).
- **It showed** in a test: a line that was cut just after `"meta": {"a": 1, "switch": "agg1"}` was refused as `agg1`'s, which would make the wrong switch blind.
- **Cause.** The search from the end took the last brace to be the line's own.
- **Fix.** It follows that brace to its partner, and drops the fields of an inner object.
- **Tests.** `a_cut_line_is_not_named_by_an_inner_object`, in `crates/model/tests/formats.rs`.
- **Cost.** A line that lacks an inner object's closing brace ahead of `switch` is the same text as such a cut line, so it now names no switch.
