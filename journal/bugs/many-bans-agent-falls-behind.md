# Hundreds of gated filters made the agent fall behind

- **Found by** the model tester `cooper`. 067895aa and 4f0e5179 made it much worse.
- **It showed** as an outage that was reported 11 s late after 400 route events with 800 bans, and 23 to 31 s late with 300 bans and 300 own addresses.
- **Cause.** Giving the filters their gated ids and priorities compares each with all the others, and was done twice for each route's report.
- **Fix.** The result is kept until one of its inputs changes (`names/renaming.rs`). The outage beside 800 bans is reported in 0.1 s.
- **Test.** `they_are_not_renamed_afresh_for_a_routes_report`.
- **Cost.** A few more pointers for each filter.
- **Left.** Each change of a filter still takes quadratic time.
