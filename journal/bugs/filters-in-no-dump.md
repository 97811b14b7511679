# EOS's ACLs and a NIC's own filters weren't read

**Found by** an earlier review, which left them as stated limits.

**How it showed.** By reading: the packets that they drop were `delivered`.

**Cause.** No dump had them.

**Fix.** `config.txt` and `ethtool.txt` name the ports that have some, which are then unmodelled. The agent polls each driver for its number of rules, and runs `ethtool -n` where there are any. A note names the EOS switches with no `config.txt`.

**Test.** `an_acl_on_a_port_of_eos_is_unmodelled`, `a_nic_may_have_filters_of_its_own` in `crates/feeds/tests/feeds/settings.rs`, and `crates/hopcheck/tests/cli/agent/nics.rs`, which plays the driver. None ran against a real device.

**Cost.** Two more dumps to collect. An agent whose NIC has rules needs `ethtool`.
