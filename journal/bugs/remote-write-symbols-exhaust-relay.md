# One request exhausted a relay

**Found by** an outside test of limits at 0db567d4 (`remote-write-symbols-exhaust-relay`).

**Showed as.** A request of 2 MB killed the relay.

**Cause.** Each of 50,000 series got a copy of one label of 60,000 bytes.

**Fix.** Over 64 MiB of labels, written out, get 413. A long series that is only counted is kept by a hash.

**Test.** `a long label that many series share is refused at once`, in `TestEvidence`.
