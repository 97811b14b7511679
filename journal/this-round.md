# This round

The round has four sessions. All helpers and testers are models.

## Session 1 of 4 (2027-01-08)

It closes the known losses and wrong answers of 0.6.0, by design. No speed work starts until they are closed. The protocol is 10.
