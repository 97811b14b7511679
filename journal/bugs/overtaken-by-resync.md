# A timed report that its switch's resync had overtaken was dated by its arrival

- **Found by** the model tester `tabulator`. 09f60b3 has it too.
- **It showed** as a brief loop that nothing reported, and as a late finding for one that never existed, when reports came in the order 1, 3, 2 and the third was a resync.
- **Cause.** A resync counts as progress for all before it. The straggler was older than that progress, so its clock was taken to have stepped back, and the switch's later reports were redated too.
- **Fix.** A report whose `seq` a resync already stands for isn't held to that progress.
- **Test.** `a_report_that_a_resync_has_overtaken_keeps_its_time`.
- **Cost.** A clock that really steps back isn't noticed by such a report.
