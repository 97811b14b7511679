# Reading SuzieQ and Junos

## The problem

Most operators' gear had no importer. SuzieQ polls nine platforms into one schema, and Junos had the most public captures. Both leave facts out, and an importer that takes a gap for an empty table gives wrong answers.

## Choices

Both readers fill the same `Device` as the others, so cabling and lowering are shared.

| question | options | chosen |
|---|---|---|
| Parquet | The `parquet` crate with Arrow, or only its row reader | The row reader, with Snappy and ZSTD, which needs none of Arrow's arrays |
| SuzieQ has no ACLs | Make every switch unmodelled, or say so in a note | The note, as for any dump that no switch has. Otherwise every verdict would be `unknown` |
| Servers in the store | Switches like any other, or left out | Left out. As switches, the EOS lab's four had no links and 8 unmodelled routes, and "delivered" 172.16.0.0/16 in the default VRF. In the Junos lab that /16 was then a black hole at all 8 routers |
| VXLAN with no VNI | Unmodelled, or the VRF of the same name | The same name, if the far end has it. Otherwise no tenant's packet could be followed |
| Junos's EVPN routes | Follow the listed next hops, or unmodelled | Unmodelled. The listed hops are the underlay's, and following them would lose the packet at a spine that lacks the VRF |
| `ge-0/0/0` and `ge-0/0/0.0` | Teach cabling about units, or merge a lone unit into its port | Merge. Cabling stays as it is |

**A wrong guess.** Unnumbered ports' borrowed addresses were dropped at first, as the EOS reader does. Every vQFX has the same addresses on its internal `em` ports, so with no address of its own a port seemed to ask ARP from those, and 16 ports were put in doubt. Keeping the address was right, and less code.

## How it compares

The same EOS lab exists as raw dumps and as a SuzieQ store. From each of the 8 switches to the first address of each IPv4 route, 576 traces have the same switches and ends under both importers.

Of SuzieQ's own 22 paths with an output, 17 visit the same switches. The other five:

- Two on EOS: hopcheck has SuzieQ's paths, and also those to `exit01`'s null route. The stored route does list that tunnel end.
- Two on NX-OS: SuzieQ goes on between the two leaves of a pair, for a host that isn't there. hopcheck ends at the subnet.
- One on Junos is bridged, and starts in no routed VRF.

Those labs don't audit clean. A firewall joins their VRFs, so tenant subnets are wanted in the default VRF, where the leaves have no route. The borders null-route aggregates, and the edge router's default leaves by its management port.
A sample of those faults was checked against the stored rows, not all.

## Scale is missed

A made-up store of 300 switches and 2.25 million routes took 10 s on four cores, 23 s of CPU, and 1.35 GiB, in a dev build. At that rate 45 million routes need 27 GiB, and the target is 8.
Rows, devices, tables and the output's lines are all held at once. Cabling needs only interfaces and gateways, so the way on is two passes, with the second reading, lowering and writing one switch at a time.

## Left to do

- Junos's firewall filters as real filters, and EVPN's far ends from `show evpn ip-prefix-database` or `bgp.evpn.0`.
- A flag for one namespace of a store.
- Stores of Cumulus, SONiC, IOS, IOS-XR, PAN-OS and Junos MX. The code has their known traps, but no such store was run, and no test covers those branches or the doubt of IPv6.
- NX-OS's own JSON.
