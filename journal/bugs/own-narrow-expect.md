# A switch's credential can excuse its own fault (no fix is possible)

- **Found by** a model, reading the code.
- **It shows** as a null route with an `expect` for its prefix, which passes the gate and doesn't page.
- **Why it stays.** That is what the contract says an `expect` does, and the agent needs it for its links. To forbid it would take no power from a thief. hopcheck installs nothing and knows a switch's tables only
  from that credential, so its holder can install the route and not report it, or report other tables. An `expect` at least leaves the fault, and its sender, in the history and in audits.
- **What is bounded.** It covers only the findings that its own step brings, and [no more than a /8](atomic-blanket-expect.md).
- **Test.** `known_issue_a_switchs_credential_does_not_excuse_its_own_fault`, which is expected to fail. So is the next one, for reading other switches' rules.
- **Cost.** None, since nothing has changed.
