# One failed listing of an Alertmanager was final

**Found by** the model tester `operator9` (find 8).

**How it showed.** All disks were lost, and a proxy answered the restored cluster's question with one 429. A lost rack was forgotten, and a mended fault's alert stayed.

**Cause.** Any failure but 502 to 504, and any body that wasn't a list, counted as an empty list.

**Fix.** Only a list ends the asking. If the Alertmanager takes a post of no alerts but gives no list, it is asked ever more seldom, down to once a minute, and what fires is posted meanwhile.
Ends wait, since one could [resolve a lost alert](backups-unsent-end-resolved-a-newer-alert.md), but only for 30 s: a proxy may let nothing but posts through.

**Test.** `and_so_it_does_if_the_first_listing_is_refused` in `crates/hopcheck/tests/cli/webhooks.rs`. No test covers the 30 s.

**Cost.** In a restored cluster, an Alertmanager that never lists gets a `GET` each minute, and no ends in the first 32 s of each leader. One that lets the `GET` hang holds up its own posts for 10 s each time.
