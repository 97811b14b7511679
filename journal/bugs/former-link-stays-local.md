# A subnet stayed a link's after its port had become an edge port

- **Found by** the model tester `steward`.
- **It showed** as an outage that never paged, with a clean audit. An edit had ended the link, and hosts had taken its subnet, whose losses still counted as a link's.
- **Cause.** The agent worked out both its earlier and its present links from the present network, so a port that had stopped being one was in neither.
- **Fix.** At its start, which follows each edit of its ports, it ends each recorded link declaration of its own form whose subnet is on an edge port (`agent/src/neighbours.rs`).
- **Test.** `a_subnet_is_a_links_no_more_once_an_edit_has_made_its_port_an_edge_port`.
- **Left.** On a switch that declares no interfaces, the edit needs a `delete_local` by hand.
- **Cost.** None is known. Nothing was measured.
