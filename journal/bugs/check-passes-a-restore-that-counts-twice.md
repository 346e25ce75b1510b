# `lacuna check` passed a restore that counted twice

**Found by** reading the judge for what it does not look at, and then tampering with a sound record.

**Showed as.** Ten tampered records got no violation:

| answer | tampering |
|---|---|
| of a restored archive | a reading twice; a machine twice; a machine again as `NAME@START`; a source's `stored` doubled; the total doubled; `missing` below the number of absent readings |
| about an agent, a relay or an import | `stored` above what is listed; `complete` beside a tail; no source, or 404, after its readings were shown |

The third is just how a real restore once counted a machine twice, so the check could not have found that.

**Cause.** Other answers are compared with one exact state, which covers all their fields. These two kinds are held only to the truth, reading by reading, and nothing looked at the rest.

**Fix.** The judge holds their counts to what they list, refuses any source or reading too many, and wants a source to stay once it has been shown.
Each of the ten fails in `TestDoctoredRestoresAndFeedsFail`. The helper `leaveTail` of the older tests gave a sound record a tail and left it `complete`, with the old counts. It now sets both.

**On the real system** the stricter judge found nothing: two runs each of the check's and the whole nodes' tests, six more of the one with agents, relays and restores, and the upgrades from both releases.

**Still unseen.** The restored archive is asked only for readings, not for figures. Cells of nodes, `--trust-disk` and damaged files are in [the tests of the manual](../procedures-as-tests.md),
but under no check with random faults. What the model leaves out is still left out.
