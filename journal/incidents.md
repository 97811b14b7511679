# Incidents

A model tried hopcheck as a network engineer would. A lost pod was 293 faults and 35 alerts, the first to name the pod was row 91, and `status` said "Ready".

## Where "the pod is gone" comes from

| option | outcome |
|---|---|
| Cluster the audit's faults, and guess what they have in common | An audit or a sweep takes minutes during just such an outage, and the target is 10 s. The faults also name the spines around the pod, and not the pod |
| Ask the shards | They are the ones that are behind |
| **The ports' states, on the leader** | Chosen. What has no live link to the largest part is cut off. It reads only the steps that aren't plain routes, and needs no verdict |

The price: a pod whose links stay up while BGP withdraws it isn't called cut off. Its faults are then grouped by their destinations, and named after the first.

A pod that reports its own ports down falls into 56 parts, so parts are joined if they share a cable or a neighbour and began within a minute.
The groups are stored, since a new leader knows only which ports are down, and not since when. That also keeps an id while its group grows.

The subnets of the lost switches take a pass over all tables, since the ledger is sorted by prefix. So they are counted apart, on idle cores, and the row shows before its count.
A maintenance window made that pass once for each of its switches. It now shares this one.

## Which faults belong together

We dropped two rules before running them: the same switch, and the same `meta`. Both would put a second mistake into a group that Alertmanager has just sent, where it waits five minutes.
What is left joins a step's faults, and those with a destination in common. A wrong split costs only a second notification.

The base's faults were at first named after the earliest. A test of the alerts caught that: one prefix's resolution then mentioned another.

## Labels

| option | outcome |
|---|---|
| A field of the network's switches | That is stored as postcard, and can't gain one |
| An operation, like `set_owned` | Every reader of operations would have to pass it over, and the leader would read all tables for it |
| **One JSON record in the log, with patterns** | Chosen. A network file's labels become its first value |

An alert is known by its labels, so one that changed them would page again. The incident and the switch's labels are therefore fixed as it begins, and are no part of its reason.

## A wrong guess about Alertmanager

We set `group_wait` to gather an incident's alerts. In the live fabric the first was sent alone, at once: Alertmanager doesn't wait for an alert that is already older than that, and hopcheck's are 10 s old.
A wait over 10 s would gather them, and would put every page off by as much. We kept the prompt page. So later alerts of an incident come as an update of its group, and not as a new one.

## In a live fabric

`experiments/live-fabric/operators.py` has three leaves and two spines with FRR, agents, TLS and a real Alertmanager. A dead rack, a half-finished undrain and a typo in a prefix list each brought one notification, and a drain under a maintenance window none.
The first run showed that drain as paging, though no alert fired, so what a window holds back now counts as expected. It also had a second notification before the typo: the script's own new default routes made an inconsistency for the links' addresses, which it now waives.

## At full size

`scripts/measure-operators.sh BINARY pod 3302`, once, on 16 cores of a busy machine: the pod died 3 s into the wave, and was the first row of `status` at 4.1 s, with its 56 switches and 240 entries. It had no labels.
It was back at 7 s, before its subnets had been counted or any fault tracked. So the count's time, and the grouping of a pod's faults and alerts, are unchecked at that size.

## Left

- Incidents aren't listed for files, which have no times.
- A group of faults takes its id from its earliest, so the id changes if that one clears first. Its alerts keep the old one.
- An alert with `--after 0s` can begin before its switches are seen to be cut off, and then has another incident.
