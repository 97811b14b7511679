# A true suspicion is withdrawn while its switch is still stale

- **Found by** the model tester `assessor`. 45ad0c0e has it too.
- **It shows** as `withdrawn` for a loop that lasts, if a close change ends it by the stale switch's last tables. A late finding follows once that switch has caught up.
- **Cause,** by reading. `rewind/src/window/lasting.rs` blames the clocks if nothing lasts with every table believed, so nobody is awaited.
- **Fixed,** with a random test: see [no doubt ends in silence](../no-silent-endings.md).
