# Limits that hold while input is read

**Problem.** Lists were parsed whole, and then counted. A parsed operation takes about 450 bytes, so one 30 MB line of `{}` killed both gateways in turn at 2 GiB, and a waiver of 99 MB killed successive leaders, since a gateway gives a call to the next.

| option | result |
|---|---|
| Scan the bytes first, and count commas | One place for all lists, but a million `{}` are within the limit and still take 450 MB |
| Keep long lines' operations as raw text, and parse each again | A second path, and a base's long lines would be scanned twice |
| Put the limit in each list's type, and convert a change's operations as they are read | **Chosen.** The first bad operation ends the building. The 30 MB line now takes a gateway to 63 MiB |
| For protobuf, split a large `Submit` message into parts | No refusal, but options, offsets, progress and deadlines all belong to a message |
| For protobuf, count the top-level fields before decoding | **Chosen.** It runs only past 2 MB. The refused message is searched for its switches, like one that is too large |

**A wrong guess:** that limits on each list were enough. Sixteen lines of a million `clear`s are within them all, and took 4 GB in one leader after another as a plan. So a file that is judged at once also has a limit on its objects.

Peak memory at the limits, in MiB, in the test profile with one run each:

| request | gateway | leader |
|---|---|---|
| A million malformed lines, as a dry run | 1,183 | 50 |
| A million empty changes, as an atomic dry run | 1,075 | 707 |
| The same as a plan, which hadn't ended after 40 s | 226 | 1,545 |

A line counts for 256 bytes in a gateway's pool of 512 MiB, so that the largest legal file fits. It takes about 1 KB, so two such requests at once need about 2.4 GB.
