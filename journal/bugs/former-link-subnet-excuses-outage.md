# A subnet that had numbered a link excused a rack's outage

**Found by** the model tester `connect4`.

**How it showed.** In an import of several folders, the loss of a route to a rack had an `expect`, so `check` exited with 0.

**Cause.** Each folder inherited all earlier declarations of links. [Declaring later links](later-link-is-never-local.md) widened that.

**Fix.** Each folder declares its own links, so the step that takes a subnet off a link ends its declaration. A step expects only the loss of the links that its switch had before it.

**Test.** `a_subnet_that_has_moved_from_a_link_to_a_rack_is_local_no_more`.

**Cost.** None.
