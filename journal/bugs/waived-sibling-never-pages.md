# Retiring one prefix silenced another for good

- **Found by** the model tester `pages` (`waived-sibling-never-pages`).
- **How it showed.** One change lost two prefixes, one of them under a waiver. The other paged and was waived. The first never paged when its waiver ended.
- **Cause.** Waiving a prefix that had paged for being gone ended the whole alarm.
- **Fix.** Only the waivers granted since it paged become excuses for good. The alarm is followed on while an earlier one holds.
- **Test.** `paging::excuses::a_prefix_that_a_waiver_spared…`.
- **Cost.** Two more optional fields in the alarms' JSON.
