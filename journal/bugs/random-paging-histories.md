# Some random histories page wrongly (open)

- **Found by** a developer who ran the random test of paging past its 60 seeds.
- **It shows** as an alert that lapses (seeds 550 and 873), or a page that the test's model forbids (574, 629, 805 and 1079). They failed before the last fixes to alerts too.
- **Cause.** Not found, for lack of time. The model may be what is wrong in the second group. A run stops at its first failure, so there may be more.
- **Tests.** `known_issue_in_some_histories_…`, which are expected to fail.
