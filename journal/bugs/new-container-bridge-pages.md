# A new bridge for containers pages (open)

- **Found by** a model tester as a lead, and confirmed by the model developer `feeds`.
- **It shows** as a critical `black_hole` alert for 172.17.0.0/16, once a router under an agent gets a `docker0`. The warning about a port that the network lacks comes too.
- **Cause.** The other switches have no route to the new subnet. `import` sees that nobody announces it, and declares it local. An agent sees one router, where a new rack looks the same.
- **Tried,** on paper: declaring the subnets of all ports that the network lacks. As a link's subnet, the loss of a real rack there would never page. As a plain local prefix, a rack that was never announced would stay out of audits for good.
- **The way round it** is to declare the subnet with `set_local` and `"link": true`. The warning stays.
- **Test.** `known_issue_a_new_bridge_for_containers_is_no_fault` in the agent's `ports.rs`.
