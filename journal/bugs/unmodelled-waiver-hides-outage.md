# Ending the warning for an unmodelled rule silenced real outages

- **Found by** a review, and shown by the model tester `known`.
- **How it showed.** A harmless unmodelled rule was waived as the manual said. A null route in its match then paged no one.
- **Cause.** Only a waiver for black holes ended the warning.
- **Fix.** A waiver of the kind `unmodelled` ends it, and does nothing else. One for black holes doesn't end it.
- **Test.** `unmodelled::the_waiver_that_ends_a_rules_warning_silences_no_outage`.
- **Cost.** The stored waivers have format 3, and formats 1 and 2 are read. Warnings that a waiver for black holes had ended fire again after the upgrade.
