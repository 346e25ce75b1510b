# A sum with a part in doubt was stored as complete

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`relay-sum-takes-failed-exporter-for-zero`,
`relay-sum-omits-refused-series`, `relay-lost-spool-stores-half-a-sum`, `relay-sum-takes-parts-for-twins`,
`relay-sum-keeps-sums-without-late-part`).

**Showed as.** Sums lacked an exporter that was down, a series whose times were in seconds, the part that a lost spool had taken,
series that differed in a label named `replica`, and a part whose second marker had overtaken it.

**Cause.** A member was excused on too little: any marker unless all had one, all time before its first sample, and one remembered
absence. Unusable samples made no member.

**Fix.** A member keeps its target and its absences (`relay/member.go`). A marker excuses it only if its target has another part
in the scrape, or has `up` 1, or is gone. A series with unusable samples joins, or contests a plain source. Parts of one request
that differ in a replica label make 5 minutes around them unknown. Unless the spool declared the source itself, scrapes before the
last of the first minute's members are unknown, and retracted if they were stored.

**Test.** `storiesOfSums` and `a second series whose times are unusable contests the first`, in the relay's `TestStories`. Those
for these bugs failed before.

**Cost and limits.** A sender that passes no `up` leaves 5 minutes unknown when all the series of one of a machine's targets end.
Parts that differ in a replica label and have equal values, or never share a request, still pass for twins. One older story now
waits for the declaration before its late series comes. The memo has version 3.
