# A gated filter that is lowered to another shape loses its id

- **Open. Found by** the model tester `splicer`.
- **It shows** as an `inconsistent` change that the gate records. Under `rp_filter`, an `out` deny is lowered to several `in` filters. None confirms it, so the agent logs that it never showed up, and deletes its id. The gated `delete_filter` then alters nothing.
- **No fix was tried.** Giving the id to one of the pieces would have the gate judge part of the lifting, and could give it to a rule that isn't the controller's.
  Two ways are left: the gate doubts a `delete_filter` of an absent id on a switch with an agent, or the lowering tells which rule each piece came from.
- **The way round it** is to delete the ids that `show` lists.
- **Test.** `known_issue_a_filter_that_the_switch_shows_in_another_shape_is_lifted_by_its_id`, which is expected to fail.
