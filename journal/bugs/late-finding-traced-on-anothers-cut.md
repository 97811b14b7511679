# A late finding was traced on another's cut

**Found by** the model tester of the console.

**How it showed.** Of two late findings at one position with one header, the first was traced on the second's cut.

**Cause.** A trace named a finding only by its position and header.

**Fix.** `late_index` says which. It goes to the leader as `TraceOf::NthLateFinding`, in cluster format 2 only.

**Test.** `test_each_of_two_late_findings_at_a_position_is_traced_on_its_own_cut`, in Chromium.

**Cost.** One field of the API.
