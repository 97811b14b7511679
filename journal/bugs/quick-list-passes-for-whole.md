# A quick list of faults passed for a whole one

- **Found by** the project's own list of weaknesses.
- **How it showed.** In large tables, or after a backlog, `faults --quick` and `status` left out a fault that a safe change had opened, and said nothing of that.
- **Cause.** They admitted a gap only until the base's first audit.
- **Fix.** They admit one whenever a step since the last audit wasn't looked at in full, or tracking is over 2 s behind.
- **Test.** `faults::faults_in_large_tables_keep_their_history_through_failures`.
- **Cost.** In large tables with any traffic, a quick list with no fault exits with 3. `status` has a new field.
