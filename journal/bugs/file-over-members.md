# Commands trusted the cluster file over the log's members

**Found by** the model tester `operator` (recover-stale-file, members-wedge, members-all-new, members-name-used-again, recover-says-running, up-after-members).

| how it showed | cause | fix |
|---|---|---|
| `log recover` with an old file dropped changes that live members had | It asked only the listed nodes, and made them the members | It refuses while the file lacks a voter that its disk or a reply names, unless that is given up. It doesn't dial those, since a copy would reach the original |
| `log members` with an old file stopped the log for good | The new voters had no live majority | It needs a healthy majority of them |
| It reported success for three new nodes | They had founded a log of their own | It fails if the voters are the founders and there is no base |
| A name couldn't be used again elsewhere | The file's address always won | One that is logged after the node has caught up wins |
| A node that was moved under its own name lost changes (the model tester `histories`, moved-node-forgets) | The leader went on counting the old process's copies | A member's address can't be changed |
| A log with no quorum was "running" | A follower's word was taken | The supposed leader is asked, for each history |
| `up` put a removed node back | It checked addresses and folders, but not names | It refuses the file |

**Tests.** `upkeep::members` in the command tests.

**Cost.** More refusals. `log members` also fails, harmlessly, on a new cluster that it wouldn't change and that has no base yet.
