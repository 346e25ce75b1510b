# An exporter's `replica` label made twins of two series

**Found by** an audit of the manual's caveats against the promises. An earlier fix had left this part.

**How it showed.** A sender gave one machine's series `replica="0"` at 5 and `replica="1"` at 30, in separate requests, as one with several shards does.
The plain metric came out as 5, complete, and the sum as 9.167, complete, for 35.

**Cause.** The relay saw that such series were no twins only if they shared a request, and differed in value.

**Fix.** A sender puts its own labels on `up` too. So a replica label that a target's `up` has never had from that address is the exporter's.
Series of one sender that differ in such a label and overlap in time are rivals: the source is unknown, and the log names the remedy (`relay/ownlabels.go`).

**Tests.** `storiesOfOwnLabels`, in the relay's `TestStories`. The first two failed before. The others guard twins behind one address, and a label that changes.

**Weighed.** Making such a label part of the series' identity would add the parts up, but the identity would then change with the first `up` after
each start, and cost every such sum five minutes.

**What has no fix.** If `up` is not passed on, the requests are byte for byte those of two twins behind one proxy that scrape at the same instants,
as two that round their times do. Calling both unknown would leave such twins with no readings at all.
`producers/replica-label-without-up-passes-for-twins` shows it.

**Scrapes before the first `up`.** With `up` 14 s late, the sum of 5 and 30 stayed 5, complete, for those seconds. The relay remembers for which time a series
came before its target's `up`, and retracts that once the series proves to have a rival. The same run then gives 0 to 64. The story `what was stored before
the first up is retracted once that shows it to be one series of two` failed before, and the next guards twins. Until `up` and another scrape have come,
this is the case above. That memory does not outlast a restart of the relay.

**Three more ways, with `up` passed on** (`own-replica-label-still-makes-twins`, by a tester of this fix, with a real Prometheus). The sender's own label had the same name; the
exporter's two times were 4 ms apart; or only one series had the label. Each gave one part as a complete sum. Labels are compared with those of `up` by value too, times within half an
interval are one scrape's, and a series without the label is a rival of one that has it. All three runs then gave 0 to 64. The three stories that begin with `nor does one` and `nor one` failed before.
It costs a look-up under a lock for each series. By reading, an exporter's label that has the sender's own value too still passes for a twin's, since such a series is just like that sender's.
