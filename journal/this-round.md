# This round

The round grows the system, and has four sessions. All helpers and testers are models.

## Session 1 of 4 (2027-01-10)

Under way: the known losses and wrong answers, in eight packages.
