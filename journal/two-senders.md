# Two targets of one job and instance

## The problem

Two Prometheus servers that differ in the external label `monitor` gave a complete 16 for 8. One Prometheus that probes an instance with two modules sends nearly the same: two `up` series that differ in one label, at two times in the interval. That total must stay complete.

## What can tell them apart

| sign | verdict |
|---|---|
| the address | Two addresses are two senders, but both servers of the script are on loopback |
| the label's name | `replica` and `module` are safe. Any longer list is a guess |
| the same series, or the same count | Two probes of the blackbox exporter have the same series too |
| a label that is on all of a sender's series | It needs other targets, and two senders that differ in a target's label defeat it |
| **one connection has brought both** | Chosen. Senders keep their connections, so the proof comes within an interval. A port is no name for a connection, since the kernel gives it to another program, so the server numbers them |
| **one sender lists both** | Chosen, where the relay has addresses. It then trusts no connection |

**A wrong guess.** We first trusted every connection that had no proxy's header. An outside test put two real servers behind one vmagent, and got 16 again. A forwarder's connection now proves nothing, by its `User-Agent`.
That costs one vmagent with two such targets a flag or its address. A Prometheus that forwards [cannot be told](two-truths/pair-behind-a-forwarder.md).

## What doubt looks like

| option | |
|---|---|
| drop the second sender as a twin | A complete 8 where the truth is 16 |
| a hole in the first target | Its limits are those of one target, so the bounds can exclude the truth. Nothing is stored either |
| the later target always waits | It needs a stored order and a stored doubt, and stores nothing once the first sender is dead |
| **a scrape waits if the other target has a reading within a hold of it** | Chosen. It is the same rule for both, and has no state but the times that each source has taken. Only the proof of one sender is stored |

None but the last was built. The waiting scrapes are set aside after an hour, like others that lack a flag.

The mend left the second target as a tail for good, and so did a target that moved between two servers. So the relay now retires it in both cases. The first try only declared an end, and lost a race with the term that the new labels begin:
an end never moves, so the earlier term kept its tail. That part now becomes a pause. An ending is kept only in memory if a stale marker caused it, so a restart without a link leaves the tail.

`lacuna copy` has no connections to go by, and stops.

## Without an up

Under `--whole-after`, a pair without `up` at one address is one target, and its copies are series that differ in a label. At equal times they gave a complete 16 for 8.
The first mend held such a scrape only if that label was named like a pair's, or was an external label of a sender that the relay reads. That left other labels, sums, and a pair of which one has an `up`.

| option | |
|---|---|
| doubt every label that is on all series | An exporter of GPUs has such labels, and would never count |
| join the series that a connection has brought | It needs a stored fact for each series, and a series that both senders give alike joins them |
| prove a label for the whole exporter | node_exporter has its own `zone` on a few metrics, and a pair may differ in `zone` on all others |
| **prove a label for a metric, or for all once a series lacks it** | Chosen. A sender puts its labels on everything, so one request mostly brings the proof. Only hashes of names are stored |

A script that sends each series on a new connection now needs `--distinct-label`. We had shunned that cost, but it is a hole with a named mend in place of a double total.
Here a forwarder's connection does count, or Telegraf could never give two CPUs.

## Several sites

A sender's own label `site` has the same shape: other sites, or only names of rooms. Refusing its requests would stop the whole site, and a sender drops what it has held for two hours. Holding the machines back in the spool would miss those that are declared already.
So the samples wait where a doubtful twin's do. A lone value waits one round, since the second may be about to come.
