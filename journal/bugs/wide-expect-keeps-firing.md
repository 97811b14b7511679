# An alert went on for expected prefixes past the 32nd

- **Found by** the model tester `pages` (`wide-expect-keeps-firing`).
- **How it showed.** A port was shut with a blanket `expect` while its root cause had one unexpected prefix. The alert outlived that prefix's repair.
- **Cause.** The entry was narrowed to the prefixes that the fault listed, which are a sample.
- **Fix.** It also keeps all destinations outside those that stood before. If the earlier list is a sample too, they are unknown, and the entry is still narrowed.
- **Test.** `paging::excuses::a_blanket_expect…`.
- **Later.** The destinations that a narrowed entry left out are now [traced back](expect-lost-with-its-cause.md) to its change, within 20,000 steps. Past that they page (`so_it_does_long_after_its_change`, expected to fail).
  Listing all earlier destinations instead would take an audit for each 32, and more matches than a cause keeps.
- **Cost.** Up to an address's width in stored matches for each earlier prefix, within the 1,024.
