# A true suspicion is withdrawn while its switch is still stale (open)

- **Found by** the model tester `assessor`. 45ad0c0e has it too.
- **It shows** as `withdrawn` for a loop that lasts, if a close change ends it by the stale switch's last tables. A late finding follows once that switch has caught up.
- **Cause,** by reading. `rewind/src/window/lasting.rs` blames the clocks if nothing lasts with every table believed, so nobody is awaited.
- **No fix was tried.** It came in the round's last half hour. So there is no cost.
- **No test** shows it.
