# Three small faults in how input was taken

**Found by** the model tester `clients`.

**How it showed.** An indented object over HTTP was refused line by line if it was gzipped or had a byte-order mark. Of a switch that `after` named
twice, the first was dropped. U+FFFE in a name made the JUnit report ill-formed.

**Cause.** The body was tried as one object only before it was decoded. `after` was read as a map. Only control characters were escaped.

**Fix.** The decoded lines are tried as one object too. The repeated switch is refused. Both characters that XML forbids are spelled out.

**Test.** `test_one_indented_object_is_one_line_however_it_was_saved` in `python/tests/test_http_input.py`, and
`a_switch_that_after_names_twice_is_refused` and `a_report_has_no_character_that_xml_forbids` in `crates/hopcheck/tests/cli/check.rs`.

**Cost.** None.
