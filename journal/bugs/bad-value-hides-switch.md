# One bad value could still hide a refused report's switch

- **Found by** a model tester (`audit2`: `report-not-utf8-not-blind`, `long-report-with-nan-not-blind`).
- **It showed** with a Latin-1 byte in `meta`, or a `NaN` ahead of `switch` in a report of 400 routes. The report was refused, its switch stayed trusted, and the gate recorded a loop.
- **Cause.** The test for JSON didn't check strings, but the parser that followed did. The search from the end tried only 1,024 commas and 128 KiB.
- **Fix.** `identity_of` finds a line's own fields by quotes and brackets alone, from the start and then from the end, and parses only `switch` and `seq`.
- **Tests.** `a_line_is_named_whatever_its_other_fields_hold`, in `crates/model/tests/formats.rs`.
- **Cost.** None.
- **Left.** A `switch` with stray quotes or brackets on both sides isn't read.
