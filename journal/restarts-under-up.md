# `up` leaves a dead node down

`hopcheck up` runs a cluster on one machine, and can start a dead node again. Should it by default?

| default | gains | costs |
|---|---|---|
| Restart | An unattended cluster stays redundant | A node that is killed on purpose comes back before its disk can be swapped or the outage timed. A crash is easy to overlook |
| Leave it down | `bench --kill`, the tests and a person who tries a failure decide when it returns, by its `command` in `nodes.json` | A crash costs redundancy until someone acts |

It stays down, and `--restart` is for a cluster that others rely on. A deployment doesn't use `up`: systemd or the
container runtime restarts its nodes. This was written down after the choice, from how `up` is used. Nothing was measured.
