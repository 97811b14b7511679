# A management port that was gone came back as a data port

**Found by** the model tester `routers`.

**How it showed.** Its default route then delivered everything, so losing a rack's route was `safe`.

**Cause.** The role lived only in the last declaration, which left out absent ports. It was also dropped when a port changed its VRF.

**Fix.** Such a port stays declared, with no addresses. Only leaving the VRF `mgmt` ends a role.

**Test.** `a_management_port_keeps_its_role_while_it_is_gone` in `crates/hopcheck/tests/cli/agent/ports.rs`.

**Cost.** None.
