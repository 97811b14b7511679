# Past the bounds of a sweep

[Denies and overlaps](denies-and-overlaps.md), [alerts that follow destinations](alerts-follow-destinations.md) and the pieces of imported rules left five wrong answers that were known only by reading. A test reproduced each.

| what was wrong | test | remedy |
|---|---|---|
| Only 32 witnesses were followed behind a deny, and one for each verdict | `paging::denies`, 40 prefixes | Sets replace the witnesses: where losses stand, and what a switch came to deny there |
| One delivered port paid for its prefix | `paging::denies` | A debt is cut by the filters that divert, and each part is paid by itself |
| An alert lapsed over a destination that it hadn't named | `paging::many` | Each listed destination of the new cause is looked up, and a list that is cut short counts as a yes |
| An expected fault paged beside scattered older ones | `paging::many`, 1,000 of them | Halving has its own 65,536 audits. Only cutting by filters can multiply, and that keeps its 1,024 |
| A rewind left an edit of another address's piece in place | `rewind/tests/pieces.rs` | Such edits are picked, and so is an import that mends one |

The last was worse than its note said: a late loop was reported as sure through a rule that was in doubt at the time.
The third no longer depends on a shard's size, since the new engine lists up to 32 destinations at any size.
The fourth is a wider bound and no more: past it, the expected fault still pages. Its test took 6.2 s before and 7.9 s after, on a busy machine. No other cost was measured.

## What lost, all on paper

- **More witnesses.** A change that loses 40 prefixes has one.
- **A root cause with its destinations**, in place of a witness. If its list is cut short, every subnet that is fenced off and has no route would page for good.
- **Never paying a debt that no route claims.** A later loss behind a mended NAT would page at once, and blame the old change.
- **Cutting a debt by every filter.** ACLs would make thousands of parts. Headers that only permits and denies tell from a delivered one arrive once the deny goes.

The sets are wider than the truth. A new deny during an outage can so bring a warning for packets that were both lost and denied all along.

## Seeds

| seed | wrong was | why |
|---|---|---|
| `alerts` 1003 | The judge | It took a debt that an `expect` had retired for one that a waiver had. That loss had never paged. 892 passes now too |
| `networks` 1574, 1784 | The judge | It now knows that an address is retired when its last switch gives it up with an `expect`, or by a route that denies |
| `alerts` 963, 606 | The product | A warning ended when its fault became graver, `--after` before that paged |
| `alerts` 721, 985 | The product | A debt is dated by the sweep that reads it. So a backup's retired debt could seem newer than the lost log's, and overrule it |

**Wrong guess:** that in 963 the debt was the milder of the two. Making every debt critical changed nothing, and was taken back.

## Changed tests, read a second time

The model's rule on overlaps holds: it asks for silence only once every unexpected finding is gone. These had become looser, and are put back:

- `fleet/restarts.rs` let an answer wait 30 s after the backlog's end, and no longer tried a lag that lasts for sources that were never level.
- The test of clocks that are set had lost its floor on proved traces.
- The outbox's tests no longer asked that a repeat posts nothing just after a restore, or that the end of a hold is stored.
- The promise check took any line with `others` as the ground for an audit, even one from before the step.
