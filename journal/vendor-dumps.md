# Vendors' dumps: list what is harmless, and doubt the rest

## The problem

A model tester made seven small dumps from public bug reports. In five, 0.6.0 was sure and wrong, and in two it was needlessly `unknown`. Each reader had
a few patterns and trusted all else: EOS's knew five commands, FRR's took `selected` and `fib` at their word, and SONiC's dropped any route that named `tun0`.

## What was read

FRR's `zebra_vty.c`, `zebra_rib.c` and `lib/nexthop.c` with the history of their JSON keys; sonic-swss's `routeorch.cpp`, `nhgorch.cpp`, `neighorch.cpp`, `muxorch.cpp` and
`fpmsyncd`; the commands that the package `pyavd` can write; and 421 public EOS configurations. AVD's repository was too large to fetch. No device was run.

## EOS

| option | result |
|---|---|
| More patterns for lines that act | Not tried: the next feature is passed over again |
| Any line that isn't read makes the switch unmodelled | Every real configuration has hundreds |
| **List the harmless lines, and scope each other one by where it stands** | Of the 421, 14 have such a line. All are SD-WAN routers, whose `router path-selection` does steer packets. Their routes were stand-ins, so doubts that come of those, as from `no ip routing`, are left out |

An ACL on a switched or unnumbered port used to make its whole switch unmodelled. It now counts for the routed ports above it.

A subinterface's number is only a name. Without `config.txt` its subnet places it, and where siblings share a subnet it is unmodelled. Pairing by VLAN wasn't enough by itself: two
subinterfaces of different VLANs were then linked by their addresses, so a cable now also keeps pairs apart.

Two VLAN interfaces are still linked by their addresses. But where the switches have a cable between them, and its ports don't carry that VLAN with one tag, the gateway is doubted.

A QoS policy that sets the DSCP counts as harmless. Nothing that `import eos` writes reads the DSCP, and doubting it would doubt every marked port.

## FRR

The kernel goes by metrics, and zebra by its own choice, so the entries of a prefix are now weighed together. A first version doubted any second entry that was `installed`. But zebra's own
routes replace each other, so only a rival with a kernel's route on one side counts. `internalFlags` had other bits before 7.0: `0x400` was EVPN, and is now "out of sync".

Taking a hop that is `active` and not `fib` to be in use would be exact for the one known bug. It is doubted, since a data plane may also have refused that hop.

## SONiC

A route that `orchagent` skips on purpose is left out. One that it refuses or holds back is unmodelled, since the chip keeps the prefix's last route.

A wrong guess: that a multipath route with no gateways is never installed. That is so only for a route's own list. A named group may have interfaces for members, as an older test said.
Two such routes in SONiC's own fixtures were firm and wrong, and are now left out.

A backup needs a premise that a primary is up. One port is enough, so shutting any other stays firm.

## Cost

| dumps | unmodelled rules before | after |
|---|---|---|
| The 19 earlier cases from bug reports | 12 | 12, and 2 for [a random NAT's targets](packets-that-no-question-names.md) |
| Captures: two EOS networks (one also with its configurations), two of Cumulus, 14 imports of the FRR lab and 4 of the Open vSwitch lab | 0 | 0 |
| SONiC's fixtures | 19 | 19 |

The 15 first tests of these readers all failed on the old code.

## A second reader's cases

A model that hadn't written the readers made about 190 EOS configurations, 25 SONiC databases and 22 FRR tables by hand, and held 15 routes of a real FRR 8.4 against its kernel.

| case | was | now |
|---|---|---|
| EOS: a line under `interface Et2` or `Ethernet1-2`, or a range as a mirror's destination | Passed over | All ports are in doubt |
| EOS: all after a banner with no `EOF` | Passed over | The file is refused |
| EOS: a PBR policy that is applied with no `type`; `ip address virtual` that only the configuration has | Passed over | In doubt; read |
| FRR: a kernel's multipath route, one of whose ports has no carrier (real) | Sent by the live port alone, while the kernel used both | Unmodelled |
| FRR: a kernel's route that zebra calls inactive (by hand: 8.4 didn't make one) | Left out | Unmodelled, unless its ports are down |
| SONiC: a label on a backup; `NEIGH_FAILED_TABLE`. EOS: `tcp mss`, a mirror to the CPU, a patch panel | Needlessly `unknown`, some for the whole switch | Firm, or only their ports |

Two real routes stay wrong, since FRR 8.4's dump has no sign of them. After `ip route append` it lists only the new route, though the kernel uses the old. And it didn't list a route by
a next-hop object that `ip nexthop` had made and then replaced.
