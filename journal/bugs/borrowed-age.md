# Alerts for blind switches and unmodelled rules came late, never, or twice

- **Found by** the model testers `time` (`lagging-switch-never-pages`, `skewed-clocks-blind-alert`, `blind-alert-failover`, `blind-alert-new-cause`,
  `readded-unmodelled-no-page`) and `known` (`unmodelled-replaced-no-page`).
- **How it showed.** A switch that stayed 3 s behind, or fell silent among clocks that were ahead, never paged. A failover or a second cause resolved a blind switch's
  alert. An unmodelled rule didn't page after its switch was added back, or when it was replaced under its id.
- **Cause.** The alert's age was the blind spot's own date, and was asked of firing alerts too. The index of unmodelled rules dropped a removed switch's, and the
  alert's label hashed only their ids.
- **Fix.** The outbox stores when the leaders first saw each switch blind (`alerts/blind.rs`). The index keeps the rules, and the label hashes them whole.
- **Tests.** `alerts::tests::a_blind_spot_is_as_old_as…` in `faults`, and `unmodelled::a_rule_pages_anew…`.
- **Cost.** One more field in the outbox's JSON, which is stored when a switch has been blind for 1.5 s. For 3 s after a failover no such alert is resolved.
  A firing `HopcheckUnmodelled` gets a new label at the upgrade.
