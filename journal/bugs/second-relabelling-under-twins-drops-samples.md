# A second relabelling under twins dropped what lay between the two

**Found by** reading, while [a delay](twins-relabelled-apart-wait.md) was looked into.

**Showed as.** Two made-up senders fed a real relay every second. They changed a label 4 s apart, and again 30 s later. Of 20 s between the changes, no sample was stored.

**Cause.** Twins that change apart make two series overlap. The new one is then held until it has been alone for two minutes, and any other series dropped all that was held.

**Fix** (`unseat` in `relay/choice.go`). If the series before it has a stale marker, the held samples that lie clear of every rival's become strays.
A rival's sample that comes later still drops those beside it. The rest are stored once some series has been alone for the two minutes,
and their own has a marker too, or is that one. So they wait at least as long as any other. The same run then gives a complete 8.

**Tests.** `twins that are relabelled apart, and soon again, lose only the overlaps`, `so it is if the labels change back` and
`a rival that comes late voids its part of what lay between two relabellings` failed before. `a slow rival that has not ended leaves no time to the other` guards the need for a marker.

**Rejected, by reading.** Keeping such samples without a marker: a second series that is slower than the first gives the same picture, and the first would pass for the whole.
Taking the lagging twin's samples for copies: its series may be one that only the other twin has lost.

**Limits.** Without markers that time stays a hole. So does what exceeds 512 samples, or waits for over an hour.
