# An upgrade paged for expected losses

- **Found by** the model tester `pages` (`upgrade-pages-expected`).
- **How it showed.** A cause that a mistake had opened, and that had only expected losses left, paged after an upgrade from 0.5.0.
- **Cause.** That release stored no `expect` entries, and the upgrade gave the cause none.
- **Fix.** The first round replays all retained steps since it opened. An `expect` that has aged out is stored nowhere, and its loss pages: excusing the whole cause would keep the outages silent that 0.5.0 missed.
- **Test.** `paging::excuses::after_an_upgrade…`.
- **Cost.** One replay of probes at the upgrade.
