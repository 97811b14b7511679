# A verifier's credential revoked others, and read webhook tokens

**Found by** the model tester `operator`.

**How it showed.** `certs --revoke --as verifier1` and `alerts` both worked with it.

**Cause.** Every node counted as an administrator.

**Fix.** A node's credential only reads at a gateway, and is refused the service that revokes. Nodes still trust each other in their own protocol, as docs/security.md says.

**Test.** `a_nodes_credential_is_no_administrators` in `crates/hopcheck/tests/cli/upkeep/rights.rs`.

**Still open.** In the nodes' own protocol, a verifier's credential reads the webhooks and spreads revocations. Two `known_issue_…` tests in the same file show it. Revocations must spread from gateways and verifiers to outlast a restore, and nothing shows who made one.

**Cost.** A script that used a node's credential to write at a gateway needs a client's.
