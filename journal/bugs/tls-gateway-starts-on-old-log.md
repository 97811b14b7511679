# With TLS, a gateway that started followed a log that had been given up

- **Found by** the model tester `quartermaster`.
- **It showed** as a recorded change that was lost, although the gateway could reach two holders of the new log.
- **Cause.** They had restarted. Until it knew all revocations a node served only the log's own links, so [the gateway's question](given-up-nodes-come-back.md) got no answer.
- **Fix.** That question is answered early too. As on the log's links, neither end takes the other's revocations for complete.
- **Test.** `a_node_that_waits_for_its_log_can_be_asked_which_that_is`.
- **Cost.** A credential that was revoked while such a node was down can learn its log's dates and members.
