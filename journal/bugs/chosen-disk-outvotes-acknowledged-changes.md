# A restored disk went on with an empty peer, and dropped acknowledged changes

**Found by** the model tester `power`.

**How it showed.** The restored node died just after its peers had copied it, or its disk was reverted to that time. Later it and one empty disk didn't wait for the third node.

**Cause.** A disk that was marked as chosen stood for every silent peer. Nothing on it said that its log had begun.

**Fix.** It stands for a silent peer only if that was given up, and those that were not are a majority. With two of three given up, either could have gone on with it, and a reverted copy with the other.
It syncs its first term's blank entry before it sends any entry, and that entry ends its standing for silent peers. They go by whether it has joined, so no message has changed.

[The loss of both other disks](chosen-disk-goes-on-alone.md) was mended later. What is left can't be told apart from a first start: a copy from before then doesn't wait for a node that was given up, even if that came back.

**Tests.** `stale_chosen_disks` and `old_chosen_copies` in the simulation's `restores`, and `rejoin/tests.rs`.

**Cost.** A restored log waits for all its nodes unless `--give-up` names those that are gone. With one gone, a restart during the first copy needs another `log recover`. The file `log/given-up` is new, and 0.7.0 ignores it.
