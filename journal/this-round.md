# This round

The round only fixes bugs, and has four sessions. All helpers and testers are models.

## Session 1 of 4 (2027-01-09)

It is under way: lost data, false `safe`s and wrong `clear`s come first.
