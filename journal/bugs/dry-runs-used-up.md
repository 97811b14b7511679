# An alert was resolved because its dry runs were used up

- **Found by** the model tester `sirens` (`gradual-return`, `two-ports-flap`, `shut-port-ends-other-alert`).
- **How it showed.** An alert ended with a prefix still lost, if the others came back one by one, or if another port with many prefixes was down. The last was new with the fix of [flaps](flap-leaves-prefix-lost.md).
- **Cause.** Every dry run counted towards the limit of eight, even if its witness had just been mended or was another change's. The alarm was then left to audits, which don't list a prefix that is lost everywhere.
- **Fix.** Only dry runs that gain nothing count. At the limit they take back less of what happened later (`Reach`), and go on.
- **Tests.** The first three of `paging::outages`.
- **Tried.** Ruling out 256 witnesses of any sort, even single addresses: a random history then took over 100 rounds. Keeping each destination that a change cut off would replace all this, but a verdict has only one witness, and the leader has no large tables to list them from.
- **Cost.** A dry run for each prefix that comes back, and up to 280 for one that hides among others. A recovered alert may be resolved that much later.
- **Left.** An alarm whose dry run is too complex is still left to audits.
