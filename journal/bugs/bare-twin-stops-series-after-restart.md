# A twin without a label stopped series after a restart

**Found by** a tester of the relay's latest fixes, with two real Prometheus at one address. A regression against f8b9c46. Mended for restarts.

**Showed as.** Only one twin had a replica label. After three restarts of the relay, 14 of 16 machines had stopped, and some scrapes stayed holes.

**Cause.** The label passed for the exporter's until that twin's `up` of that very target had come. The series was then a rival of the bare twin's.

**Tried, and undone.** If another target's `up` from that address had the label, the series was no rival of a bare one for a minute, and that time was retracted if its own `up` still lacked the label then.
The script had 0, 2 and 1 machines stopped in three runs. But the next tester (`awaited-label-passes-for-twin`, at d7d7dc1) got **a complete 5 for 8**: an exporter with a bare series and a labelled one, of which one
ended, or whose relay was restarted, within that minute. A hole is the lesser fault, so the wait is gone, and both forms of that script hold.

**Tests.** The story that demanded the wait has made way for `a label on another target's up makes no twin of a series that soon ends`, which fails with it.

**Tried, and dropped.** Taking the label of any `up` for the sender's, for good. The script passed, but by reading a target with `replica="0"` would make twins of another exporter's series 0 and 1.

**Fix** (`relay/lessons.go`). A source's memo keeps a hash of each replica label that has come with its target's `up`, and of those that came with another `up` if the target has none.
The second kind is dropped once the target has an `up`. After a start they only excuse a label: no target counts as heard. The script then gives a complete 8.

**Tests.** `a twin's label is known after restarts` and the two stories after it failed before. The next guards a label that only passed for a twin's.
`a twin's series that comes before its up of that target is a hole at first, and stored from then on` has the requests of the story that was removed.

**Cost.** About 10 bytes in a source's record for each such label. The list is at the end of memo version 3, which was never released.

**Open: `bare-twin-stops-series-of-new-relay`.** The first time that a spool hears the twin, and so after an upgrade, nothing is known. Until that `up`, the requests are those of an exporter
with a bare series and a labelled one, and the wait above gave that a wrong total.
