# A large unsafe edit held up every page

- **Found by** a model tester (`meter`: `large-edit-stops-paging`).
- **It showed** as two minutes with no page after an edit with 50,000 VRFs.
- **Cause.** To take the edit back for its alarm, the network was copied for each of its parts.
- **Fix.** Each inverse is taken before its part is applied.
- **Test.** `an_outage_pages_after_an_unsafe_edit_that_adds_many_vrfs`.
- **Cost.** None is known. Nothing was measured.
