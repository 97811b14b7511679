# A dead rule after a final REJECT made the agent fall behind

- **Found by** the model tester `cooper`. 609624e4, which imported [such rules](shadowed-rule-not-imported.md), made it.
- **It showed** as an outage that was unreported after 100 s, with 100,000 routes and 400 route events.
- **Cause.** The second lowering noted that the filters follow the routes, even if its result was thrown away. Every route event then lowered everything.
- **Fix.** 609624e4 is undone, since it also [passed an unsafe change](lifted-deny-bares-doubtful-accept.md).
- **Test.** `a_dead_rule_for_two_ports_makes_no_filter_follow_the_routes`.
- **Cost.** The old bug is back.
