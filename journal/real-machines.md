# Real machines

Nothing had run on more than one machine since 0.5.0. These questions were written down before any machine was borrowed. One machine can't answer them: its processes share a clock, a kernel and 32 cores, and a killed process keeps its unsynced writes.

1. Does the timed wave keep 100 ms with the switches on many machines, through the loss of a verifier and the leader? [The last answer](thousand-machines.md) was 0.8 s on 50 machines, and 2.5 s on 1,000. Try 50 first, and 1,000 only if 50 leave that open.
2. Do the promises hold across three sites, with delay, loss, power cuts and a lost site, under load? How long is the wait when a site goes, or a node turns gray?
3. Does the rate grow from 4 to 32 verifier machines, and do five regions keep 100 ms? [The last answers](five-regions.md) were 30% of linear, and 140 to 341 ms.
