# Questions that don't queue behind each other

Audits, long dry runs and slow gated steps all went to each shard's first replica, in order. A dry run of 0.09 s took 14.5 s behind five audits, and with one replica verdicts waited too.

## Audits

An audit must see one cut, and a dry run must see a later one.

| option | outcome |
|---|---|
| Slices at one position, with the feed paused | On paper: nothing else can be answered between slices, since it needs a later position |
| Slices at rising positions | On paper: the answer is of no cut, and a fault's counts can't be corrected afterwards |
| Slices with the later steps taken back for each | On paper: filters and groups touch every slice, and a wave has over a thousand a second |
| Send dry runs to the partner during an audit | On paper: the partner is then the only replica that judges |
| **Audit a copy, built from the ledger at a low priority** | Kept. One audit takes longer and needs memory for the copy |

## Plans

`plan --server` fetched and indexed every table for a drain of groups, and then tried some 4,000 subsets on one core. A proof that removing next hops is safe in any order would need neither, but
doesn't hold with standing faults: one change can take away a finding that the next brings back. So the planner stays as it is, and sends its trials to the shards in batches, two for each change that
joins a round. A file of many independent changes takes a batch for each, so past 256 lines the command still fetches the tables.

## Figures

`experiments/questions/run.py HOPCHECK 1 FOLDER PORT`: full-size `larkspur`, 48 million rules, with no wave, on a quiet 32-core machine. One run each.

| | 8139b30 | e7d5884 |
|---|---|---|
| An audit | 3.4 s | 6.1 s |
| Five at once | 15.2 s | 11.7 s |
| A dry run of 5,000 lines | 0.09 s | 0.09 s |
| The same behind the five | 14.5 s | 0.10 s |
| The plan of a drain of 34 lines, whose dry run takes 0.07 s | 131 s | 4.9 s |
