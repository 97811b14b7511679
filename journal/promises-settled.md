# Where the documents disagreed

Rows N26 to N39 of the list of promises. No promise of the brief or the contract was narrowed: where the product falls short, the README lists a bug.

| row | which side was right |
|---|---|
| N26 | The README's promise. What an import or agent can see is `unknown`, and what it can't is a known issue |
| N27 | A change whose sender waits is never dropped. One that is held with no sender was never acknowledged, and makes a blind spot |
| N28 | The other grounds for a refusal are meant. The check's own clients give none of them |
| N29 | The contract's: phantoms are ruled out for sources that report their progress |
| N30, N31 | The promises. The exceptions are known issues |
| N32 | The tracker's limits, past which it says `unsure` |
| N33 | `status` and intents need no base |
| N34 | A resync replaces the rules, as the contract's `clear` does |
| N35 | A key or an `attempt` |
| N36 | Both: the cluster keeps the result, and the Python client counts it as the exit status does |
| N37 | The second opinion is on a cut's findings. An export has the rules of removed switches now |
| N38 | `history` and `intents FILE` only list |
| N39 | The gate waits for a slow shard too |
