# The subnet of a link between two VRFs was a fault

**Found by** the model tester `connect4`.

**How it showed.** A healthy import had a standing black hole for the far end's address. 0.7.0 had none.

**Cause.** Since [the fix for leaked subnets](local-prefix-hides-a-leaked-subnet.md), the far end claims that address for the near end's VRF, where it declares nothing.

**Fix.** A link's declaration also counts for its far end, if both ends declare an interface with that subnet on that link, in different VRFs.

**Not taken.** Having `import` and the agent declare it in both VRFs. Stored bases would still have paged after an upgrade.

**Test.** `the_subnet_of_a_link_between_two_vrfs_is_no_fault`.

**Cost.** In a network with several VRFs, new interfaces have their neighbours' declarations looked through. That wasn't measured.
