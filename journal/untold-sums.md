# Sums without a count, and sums without a list

This follows [told-sums.md](told-sums.md) and [sums-tested.md](sums-tested.md), which left two wrong answers.

## No count

A sender gives series A as 5, 5, 5, 5, and loses the first two samples of B, which is 3. The sums were a complete 5, 5, 8, 8.

| option | verdict |
|---|---|
| store the sum after 6 s, as before | it guesses that nothing was lost |
| retract some time before each new series | nothing says how far back, and a series that is lost whole never shows |
| a hole until the count comes, or `--whole-after` is given | chosen. The parts wait in the spool, and the log names both |

We had rejected the last, since a site that filters its series would only set the flag. But only its operator can know whether the flag is true.
Unfiltered Prometheus and vmagent need nothing. Telegraf and filtered senders need the flag, so the manual's example no longer filters.
Each exporter with a part needs that scrape's own count, since a count can be lost with the samples. Another target that passes the selector must be one that the sender counts.
The relay used to forget soon how many samples had come from an exporter that had never had a count. It now keeps that as it does for any other, since a first backlog's counts may come last.

The scrapes that an upgrade cuts, up to an interval and 6 s after the earlier relay's last sample, can never meet a count, since that relay took samples without counting them.
At first they were stored without one, which is the first option above. They now wait for `--whole-before`, which costs a hole of two or three scrapes in each sum until then.
A count that is met does not free them: another target's `up` and count may have gone to the earlier relay.

The seeded world's senders now count. That ended its excuse for a lost spool's backlog, and the `--whole-before` that its operator gave.

**What has no fix.** A sender may lose a target's `up` and count along with its first parts. It then sends exactly what it would if it had not scraped that target.
To doubt that, the relay would have to doubt every sum, since any machine may have a target that it has not heard of. See `unheard-target-is-not-in-sum.py`.

## No list

A relay of the third version declares a sum just as it does one series, and keeps no labels. So `cpus{account!="atlas"}` matched the sum of all accounts.
Commands and expressions refused that only if no machine at all had an `account`, and `/v1/query` never did.

| option | verdict |
|---|---|
| lend a sum the labels that its rule has lost on other machines, as before | a guess, which misses labels of past parts. Deleted |
| refuse each label that a machine lacks, on every stream that could be such a sum | `by (gpu)` would fail on every relayed or imported metric where one machine has no GPU, and again with each new machine. Most of those are no sums |
| refuse that where the stream is known to be a sum with an unrecorded past | chosen. The upgraded relay finds those in its spool at its start, retired ones too, and lists `*` |
| refuse a label that no machine with the metric has, on every stream that is or could be a sum | chosen too. Such a label tells no machines apart, so the question can only mean the parts. It needs no list and no upgraded relay |

A stream could be a sum if it has an interval of two to ten periods, as a relay declares for any multiple of 10 ms. An agent's has none, and most imports' have more.
We first went by a hold of three periods, to cover machines that were declared beforehand.
That refused sound questions about plain programs' streams, in four of our own tests. Nothing is refused before feature set 3, since the mend needs it.
`lacuna machines summed` marks a list complete, which ends both refusals.
The mark only grows, so a relay that repeats its `*` undoes nothing. A question that names only `site` and `machine` pays nothing, and another looks in the slices' indexes until each label is found.

**What has no fix.** Suppose that no producer ever says that a stream is a sum, and that its parts had a label which machines with that metric have too, or that it was declared by hand without such an interval. The archive then holds the same bytes as for one series
without that label, where the answer is right and the third version's manual promises it. The same goes for `rate`, and for a recording rule's sum at any version. Upgrading the relay on its spool ends it, as does the command.
See `undeclared-sum-passes-for-series.py`.

## A later spool's first sums

The seeded world found a hole where nothing was lost. A spool was replaced, stored two sums, and then heard of a dead job for the first time.
The lost spool might have had that job's earlier samples, so both sums were retracted. Leaving the job out brought back all that had waited, but not those two.
So a spool that is not its site's first now holds its first sums until no such series can begin: for 36 s and an interval. Two stories advance their clock further for it.
