# A port named swp made eth0 a management port

**Found by** the model tester `imports`.

**How it showed.** Routes by `eth0` became discards with no note, although `cabling.json` had its cable and `"management": []`.

**Cause.** The guess was made while reading interfaces, and a declared list could only add ports.

**Fix.** `import` guesses only with no list, and notes it. An agent guesses only if `eth0` has no role yet.

**Tests.** `crates/feeds/tests/feeds/cabling/healthy.rs`.

**Cost.** On Cumulus, a `management` list or `--management` must now name `eth0` too.
