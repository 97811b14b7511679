# A page waited behind other findings, or never came

- **Found by** the model tester `pages` (`recursive-tunnel-stalls-alerts`), and in the measurements of [paging](../paging.md) (row 2.33).
- **How it showed.** After tunnels were routed into themselves, or thousands of unsafe changes a second, an unrelated outage paged minutes late. A prefix that was lost everywhere 10,000 steps before alerts were turned on never paged.
- **Cause.** Verdicts were taken oldest first, and a round had no bound on time. Stack samples showed the from-scratch checker, which was asked once for each later verdict of each alarm. The look back was cut short so that it wouldn't hold up new pages.
- **Fix.** `alarms/arrears.rs` takes the newest first, over all retained history. Each part of a round stops after half a second, and the search for a break stops at the first. Root causes don't wait for overdue verdicts.
- **Tests.** `paging::backlog`. The script pages after 4 to 5 s, in a development build on a busy machine.
- **Cost.** Turning alerts on reads all retained verdicts, behind the new ones. A finding whose breaks take over 2 s to look for counts as unbroken.
- **Left.** A prefix that was lost everywhere before the retained history, with alerts off, is like one that the base lacks: nothing says that it was ever delivered. An outage in the midst of a storm has [its own fix](outage-amid-a-storm-waits.md).
