# A copy took every series to have the labels of its up

**Found by** the search for the relay's mistake elsewhere.

**Showed as.** Under `--kept-all`, a series that lacked a label of its `up` went to the wrong target after a change of labels, and left empty scrapes. One with its own value for a label was ruled out by that of the `up`.

**Cause.** Series were matched to targets by labels alone, and profiles were made from all labels of the `up`.

**Fix.** The time of a sample decides between targets. One scrape a day is compared with its `up`, and overridden labels are left off the job's targets. A metric that this misses gets a tail.

**Tests.** `TestAllThatACopySeesIsCovered`, in `series-lack-a-label-of-their-up`, `own-label-against-that-of-the-up`.
