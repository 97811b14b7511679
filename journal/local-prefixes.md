# A quiet healthy network

## The problem

An address that one switch delivers is wanted, so every switch with no route to it has a black hole. In a healthy five-router FRR fabric that was
five faults, all for link addresses and the spines' loopbacks. Shutting a redundant link paged for the link's own addresses.

## Options

| option | why not |
|---|---|
| Leave such addresses out of the tables, or deny them | `trace` would then disagree with real packets |
| An action that delivers without making a header wanted | It changes verdicts, and "wanted" is all through the engine |
| Don't audit "no route" at an entry | A rack that has lost a route to real hosts would audit clean |
| A list in the network file | An agent's credential can't edit the network, and the stored network has no room for a field |
| **An operation, `set_local`, that only audits and alerts read** | Chosen. An agent sends it like any rule, and no verdict changes |

It outlasts `clear`, so an agent's resync keeps what `import` worked out from the whole network. An agent never deletes one, because Linux
removes a link's IPv6 addresses when it is shut, which is just when the declaration is needed.

A loopback only excuses "no route". Its loss is still an unsafe verdict, and [pages](paging.md) as one. No table can tell a spine that never had the other's loopback from a leaf that has lost it.

## A wrong guess

That was not enough. With a link shut, the lab still audited red: the spines share an AS, so one has no route at all to the leaf that it lost. No host's packet is
lost, only the spine's own. So `import` now makes a switch `transit` if it only joins others. It doesn't where fewer than two switches face hosts,
since a network of routers and loopbacks would then have no entry, and no black hole could ever be found.

## A link that an edit removes

Its subnet stayed a link's, so its later loss never paged. A declaration names no port, but a switch's interfaces tell which port has the subnet. Bridges for containers are told by the ids that agents give them.

| option | result |
|---|---|
| The edit deletes the declaration | Edits leave tables and `seq`s alone, and adding the link again wouldn't bring it back |
| It stops counting while no linked port has the subnet | On paper: an address that stays on the unplugged port was never announced, so each removal would page |
| It then counts as a subnet that isn't announced | **Chosen.** The removal is quiet, and a later loss pages |
