# The last wrong totals, and the conditions that remain

[A check](uncounted-tails-checked.md) left two ways for a total to be complete without one machine's series. In both, the truth was kept up by a spool that had to
act again in time. Each fix makes the archive's state true by itself, so that a cut link changes nothing.

## A term that is refused

| option | verdict |
|---|---|
| extend the tail more often | it is still wrong between two extensions, and without a link |
| declare a tail that reaches ahead | no term can begin before its end |
| note the wanted profile in the target, and refuse queries | a new stored field, and one machine would stop a federation's total |
| **an ordinary target that nobody feeds, with no end** | chosen. It carries over into an operator's terms, and the spool ends it in the declaration that begins its own |

The daily extension is gone, and a restart forgets nothing, since the listing has it all. If the selector is dropped again, it takes a term to end the tail.
A metric that still has a stream gets an open tail that leaves it out, and so takes over if the stream is retired. After a stream's planned end, the tail is declared two minutes ahead,
since a write token cannot plan far, and the term is planned for that end. A link that is down for longer before then leaves the usual case of a producer that tells of its past later.

## A stream that is retired beside a target

| option | verdict |
|---|---|
| the target answers from the stream's end | exact, but each query on series would need a start for each metric |
| the archive adds a tail with the end | a handover ends the stream one entry before it begins the term, so each would leave an empty tail |
| **refuse that end, unless the term ends there too** | chosen. The catalog had this rule already for a target that begins |

`lacuna machines retire --metric` now declares the handover itself, so the series count at once, with or without the agent. The spool's three rules for noticing a retirement are deleted.
The cost is that such a stream cannot end in the past. That time was a tail before too.

## Two more of the kind

Both were found while the tests for these fixes were written. Each gave a complete total without the machine.

- A target and a younger stream of its metric were declared together, after a time without a link. The target left the metric out from its own start. The stream now reaches back as a tail.
- A spool remembered only listings with several terms or a retraction. So a restore lost the tail of a machine whose second term had been refused.

## A reply that does not show its end

| option | verdict |
|---|---|
| compare with the last scrape, or scrape twice | a guess: series come and go, and an exporter can die at the same line twice |
| tell a reset from a close | a process that exits closes in good order |
| **fail the scrape, and name the mends** | chosen. One more line, `# EOF`, mends a script. `,whole_replies` is the operator's word for an exporter that cannot be changed |

Go's transport unpacks gzip lazily, and passes on a plain end of file if the body never began. So the scraper now unpacks replies itself.

## A flood in a relay's spool

Samples that waited for an admission or a quota got half of a full spool, and beyond that the oldest were dropped. Their sender had been given 204, so this was a loss of confirmed data.
The rule is deleted. Such samples can now fill the spool, and every request then gets 503 with the commands that mend it. That holds up sound samples too, in the sender's queue.
Refusing only the requests that add to the flood would gain little: a sender repeats a refused request, and sends nothing after it.

## The other conditions

None can be ended at a small cost. In each, two truths give the same bytes.

| condition | the two truths | what "unknown until told" would cost |
|---|---|---|
| a whole copy of a virtual machine | the copy has every byte and id that the original would have after a reboot | an administrator's word after each boot of each virtual machine |
| a target's lost first scrapes | a sender that lost them sends just what one does whose target was added later | a list of targets kept by hand, or no complete total at any relayed site |
| an undeclared sum | a sample of 8 is the same, whether it was read or added up | a word on every stream before any query by label, which breaks released clients |
| an early vouch | a restored machine without a label is listed like one that never had it | the vouch is that telling already. To wait for every agent too would never end beside one dead machine |
| a hold below the period of a producer that states none | readings numbered on across an empty slot are how any producer says that its machine was off | the pauses that the manual promises to released clients |

## The upgrade test

Since it gave the relay its mend, it had checked nothing of the sums before that. Now each sum that is not of the few seconds around the upgrade must be saved without the mend.
Each other must be saved or lie in a hole, with `--whole-before` in the log. With the mend, all must be saved. Each stored sum must be that of the scrape of its time, which no earlier version of the test checked.
