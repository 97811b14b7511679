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

## Scale

At first rows, devices, tables and the output's lines were all held at once, each with its own copy of every next hop. That came to 27 GiB for 45 million routes by one estimate, and 36 by the table below.

| option | |
|---|---|
| Two passes, the second lowering one switch at a time | It needs least memory. But local prefixes and owners are worked out from all tables together, and a coalesced file mixes all hosts. Not built |
| **Share what repeats, and free each stage** | Chosen. A switch has thousands of prefixes and few ways out. It also bounds the tables of every other format |

A row is now its prefix and a pointer to the rest, which is parsed once. Routes share their lists of next hops, and each list is lowered once. A device's rows go when it is made, and its routes when it is lowered. The base is written 32 switches at a time.
Parquet is read by column, so the table above no longer holds for that.

[The stores](../experiments/large-suzieq-store/store.py) are made up, with 8 or 48 next hops on most routes. Single runs, on two cores of a busy machine, with the output in memory for the large one:

| store | build | wall, s | CPU, s | peak, GiB |
|---|---|---|---|---|
| 496 switches, 3.8 million routes | 9cc9a3a6 | 43 | 58 | 2.9 |
| | Shared rows and next hops | 22 | 34 | 0.48 |
| | And each list lowered once | 14 | 21 | 0.48 |
| The same, in one coalesced file | | 15 | 22 | 0.48 |
| 5,984 switches, 46 million routes | | 270 | 409 | 5.3 |

The small store's output is the same byte for byte, and so were the three labs'. The large one's base has 10 GB, and wasn't loaded. The peak is when all devices have their routes, at 96 bytes each.

## NX-OS

One lab has JSON, so the reader admits only the fields and lines that it knows. That lab has no IPv6 routes to learn their form from, so IPv6 is unmodelled on any switch that has some.
Release 9.3(4) marks no route as VXLAN: such a route is one by BGP from a VRF with a VNI to the default VRF. The lab imports with nothing unmodelled. Three of its packets are tested, and two of those are the ones tested in SuzieQ's store of it. It wasn't audited.

## Left to do

- Junos's firewall filters as real filters, and EVPN's far ends from `show evpn ip-prefix-database` or `bgp.evpn.0`.
- A flag for one namespace of a store.
- Stores of Cumulus, SONiC, IOS, IOS-XR, PAN-OS and Junos MX. The code has their known traps, but no such store was run, and no test covers those branches or the doubt of IPv6.
- NX-OS's IPv6, ACLs and routes as text.
