# A report that is repeated past the retention is refused (open)

- **Found by** a model tester (`known`: `old-repeat-refused`).
- **It shows** as `refused` for a change that was recorded, and its switch is then blind.
- **Cause.** Its digest is gone, so it can't be told from the report of a switch that has started its numbers afresh, and to trust that would pass loops.
