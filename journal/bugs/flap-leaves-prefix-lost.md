# An alert was resolved while a flap left a prefix lost

- **Found by** the model tester `pages` (`flap-leaves-prefix-lost`).
- **How it showed.** A host port went down and paged. One of its routes was withdrawn, which is safe while nothing delivers the prefix. The port came back, and the alert was resolved.
- **Cause.** The alarm ended because its step was undone and its one witness was gone. No audit lists a prefix that is lost everywhere.
- **Fix.** `alarms/sequel.rs` keeps what the step's switches have done since, and a retrial takes that back too. It is brought up to date before the history is dropped.
- **Tests.** `paging::flaps`, and the random histories, which now have flaps and demand a page for whatever a rack loses of its own.
- **Cost.** A round reads the steps since its alarms. A port's flap takes a dry run if its switch has changed meanwhile, and a resync there has the round read all routes.
- **The same elsewhere.** The random histories showed a prefix that loops and is then dropped by a safe change. `alarms/aftermath.rs` pages for that, for the loop's witness only.
- **Left.** An alarm ends if its black hole turns into a loop that is waived or expected, and then back. So it does if only another switch's later, safe change keeps up the loss of a translated address.
