# A twin without a label stopped series after a restart

**Found by** a tester of the relay's latest fixes, with two real Prometheus at one address. A regression against f8b9c46. Mended in part.

**Showed as.** Only one twin had a replica label. After three restarts of the relay, 14 of 16 machines had stopped, and some scrapes stayed holes.

**Cause.** The label passed for the exporter's until that twin's `up` of that very target had come. The series was then a rival of the bare twin's.

**Fix** (`variant.awaited`). If another target's `up` from that address has the label, the series is no rival of a bare one for a minute. If its own `up` still lacks the label then, that time is retracted.
The script then had 0, 2 and 1 machines stopped in three runs; I take the rest for the open case below, and did not trace it.

**Tests.** `nor any sample, if another target's up has shown the label` failed before. The next story guards the retraction.

**Tried, and dropped.** Taking the label of any `up` for the sender's, for good. The script passed, but by reading a target with `replica="0"` would make twins of another exporter's series 0 and 1.

**Cost.** By reading, if an exporter has a bare series and one with such a label, one counts for both during that minute. That stays if a series ends, or the relay is restarted, before the minute is over.

**Open.** A series that comes before every `up` of its twin still begins a contest. Until that `up`, the requests are those of an exporter with a bare series and a labelled one.
Keeping the senders' labels in the spool would mend it for restarts, and needs a change of format that I did not try.
