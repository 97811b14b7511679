# Audits by the proof's marks

This is of [the engine's successor](one-engine.md), as it stands once that is joined to the cluster again.

With the sketches gone, an audit walked the whole network for every class: some milliseconds each, two million times.

## The design

Each mark becomes an *inquiry*: a cube, a kind and a place. The core goes through the cube as it does for a verdict, but what it argues is
"no cause here that isn't listed yet". A listed cause drops out of the claims, so the classes under a broad fault are never looked at.
Suspects weren't used. They carry all the sites of their headers, which a verdict needs and an audit doesn't, and splitting them is quadratic.

The from-scratch checker now lists causes too (`Oracle::causes`), and the comparison holds every set-up against it. It works with sets of
headers, so a field that is set to the value that it had makes two nodes of one state. Only the last such knot counts as a cycle.

## The filters that deny

A loss or a cycle lies at its mark. A deny that makes an entry inconsistent may lie on any of its paths, and most of the time went there.
Figures are CPU time of one thread for all of `larkspur` at scale 0.03, on a busy machine.

| method | result |
|---|---|
| Ask at every switch with a loud deny, and go upstream for an entry that delivers | 25 ms for each "no" at full size, where the deny is at an exit and all the network lies upstream |
| Also go upstream from the exits, with doubling limits | 0.2 ms for each. At full size there were still thousands of inquiries, and it hadn't ended after 20 s |
| Ask only at switches that can share an entry with the mark, by the union of all routes | 0.8 s. No gain where all entries come to the mark, which is where the time went. Dropped |
| One inquiry for all that the delivering entries upstream of the mark lead to | 15 ms for each cube in that same case, and over 8 s. Dropped |
| Trust the colours: an unlike ACL can make a cause only in its own zone, and a route that denies none elsewhere | 0.2 s |

## Rewrites

A filter that marks the DSCP for every destination was searched class by class: 120,000 cubes at scale 0.05. Now the inquiries of the other
marks are asked again for the marked header, as if it came from anywhere, and only those that might add a cause are followed from the filter.

One NAT address behind default-deny ACLs didn't end in 6 s, since rewritten packets met all the denies that the fence hides. The fence reads
neither the VRF nor `dst`, so a packet that is only moved now stays on its side of it: 27 cubes.

## Counting prefixes

The count is of the classes within the inquiries that met the cause, less those for which its switches have longer routes. It takes one pass
over those switches' routes, and doesn't ask whether each class comes there.
