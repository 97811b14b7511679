# What an `expect` excuses

A model developer wrote this, from a model reviewer's design.

## The problem

0.8.0 followed a few headers through each sweep's steps, and let each speak for its class. Six known issues came from that. The worst: beside an expected fault, an alert ended once a mistake's witness and both ends of its filter's range were mended,
though the middle was still lost. `paging/expects.rs` had that as a `#[should_panic]` test. Each earlier fix had added headers to follow (corners, translated witnesses, strays), and none could cover them all.

## Options

| option | outcome |
|---|---|
| An `expect` is a plain waiver | The reviewer's five-switch model: 226 of 600 histories missed a page |
| Compare with tables that only expected changes made | The same model: 15 missed, 10 needless |
| The reviewer's design: an audit makes each excuse, and one net change reviews it wherever an alarm has touched it | The same model: 0 missed and 2 needless of 2,000. It has no intents, and no loops that change their names. On paper it misses traffic that is steered into a fault while nothing delivers it, since that step is `safe` |
| Store every meant finding | Needs no history. On paper: a walk of every class for a drained leaf, and 20,000 findings for one rack on 10,000 switches |
| Walk every step exactly while a budget lasts, and use the reviewer's design for the rest | Chosen |

## The rule

A finding is *meant* if an excused root cause has a part in it. Across a step, a site stays excused for a header while all its findings were meant before, and none of its causes stood unexcused.
The engine decides that on sets of headers (`engine/src/audit/carrying.rs`). It takes two passes over the class's graph for any number of causes: backward from the excused ones, and forward from the entries whose findings aren't meant.
That one rule gives a withdrawn route behind a shut link, a loop that shrinks and a deny that moves their silence. 0.8.0 had a clause for each.

Three things don't follow from it:

- **A mistake that is mended.** The tables can't say which findings were meant before it. So a *lapse* keeps the excuses with their position, and all changes since are carried as one step.
- **A change that is taken back.** A route that isn't back after a shut has the very findings that the shut had. So each excuse knows its step's writes.
- **A prefix that is down on purpose.** Its only finding is the dead end, which may move to any switch. That is a site of its own.

## Wrong guesses

- *Any later write to a key takes it back.* A resync would end every excuse, and so would an agent that reports a gated filter under its own id. It now takes the value from before, and a renamed filter passes its write on.
- *Whatever an excused cause has a part in is meant.* An expected drop in front of a mistake made the mistake's findings meant, and lifting it is `safe`. An older scene caught that. Such an excuse now speaks only for its own site.
- *Loops that share a switch are one.* Two expected loops through one spine paged. They must share a step.
- *In bulk, excuse the classes that an audit lists.* A drained leaf has no route for something, always, so it fell into that branch, and its unused addresses paged when they came into use. The judge found it with tiny budgets, at seed 60.
- *An entry's finding that wasn't meant stays so.* A rack is dead, another leaf is drained, and the rack comes back. Its packets now reach the drained leaf's excused cause, and that paged for good. A step that expects a fault beside a mistake now leaves a lapse which covers such entries.
- *Walked classes can keep an excuse of their own beside the audit's.* The first class is the default route's, less 20,000 longer routes. Both excuses then had that many holes, and the audit scans its excuses in a row: a second drain took 25 s of CPU.

## What it costs

An `expect` that joins a cause which already pages excuses nothing. 0.8.0 was silent there once the mistake was mended, for the headers that it followed. Doing that for all needs the findings of three cuts at once, and the engine has two sides.

Past its budget a sweep compares only the ends of its steps. A finding that ended and came back as it was expected then stays silent: 5 of 250 histories with a budget of one class. Paging for those needs a walk at each step, which is what the budget bounds.
The judge allows that only with tiny budgets.

## Results

`paging/judge.rs` ran 4,050 fresh seeds, all with uplink shuts: plain, firewalled, with a leak, and the first two with a budget of one class. Five histories were wrong.

| seed and mix | what happened |
|---|---|
| 50486 and 50648, with a leak | A finding came back as it was expected, and stayed silent. A mistake had ended just before, and only a sweep ends its lapse |
| 40648, firewalled with tiny budgets | No black hole's alert named a translated address, though a loop's did. Not traced |
| 30515, with tiny budgets | A translated address went on paging for an expected cause after a mistake. Not traced |
| 40548, firewalled with tiny budgets | A port that the firewall always denied was critical. Not traced |

A cluster of 2,004 switches and 20,000 prefixes gave these seconds of the verifier's CPU. It was one run each on very busy cores, of 0.8.0's release build and of a development build.

| step | 0.8.0 | now |
|---|---|---|
| A leaf is drained, with an `expect` | 4.3 | 4.1 |
| Another rack dies | 4.9 | 5.9 |
| A second drain beside both | 6.7 | 11.8 |
| The rack is back | 4.1 | 3.7 |
| 100 expected flaps of host ports, beside two drained leaves (now: one) | No sweep ended in 200 s | 15.3 |

## Rows with no fix

- **The history no longer reaches back to a mistake.** Take two logs. In one, entry A's loss was expected and B's is a mistake. In the other both were expected. Once the steps are dropped, their tables are the same, and so is all that a bounded record can hold of a million classes.
  A sweep holds the history for each lapse, so this happens only at `max_mib`. It then pages, and says `HopcheckUnchecked`.

## Rows that aren't wrong answers

- **Rewrites give one header too many forms to walk.** Rewrites can count, as `count_without_end` in `paging/cases.rs` does, so whether some form meets a fault is as hard as satisfiability. No budget settles all such networks.
  The audit samples the forms, pages what those show, and `HopcheckUnchecked` names the destinations. It never says that they are sound, and an alert that may stand there doesn't end.
