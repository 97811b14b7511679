# A permit stays in the cut when a new, wider rule takes its handle (open)

- **Found by** the model developer `agents`, as what is left of the model tester `glazier`'s find about reloads. See also [the same in legacy tables](removed-permit-stays.md).
- **It shows** as a gated permit that stays after `nft replace rule`, or a reload, has put a new, wider permit under its handle. The gate then judges the lifting of the wider one as if the old one stood.
- **Cause.** The listing has only each rule's id and matches, so this looks just like a set whose members were merged (`Listing::successor_of`).
- **No fix was tried.** The listing would have to say which matches come of a set. Without the successor, a permit would leave the cut when its set grows around it.
- **Workaround.** Gate the removal.
- **Test.** On a real kernel, `known_issue_a_permit_goes_when_a_new_wider_rule_takes_its_handle`.
