# A target's label was taken for its sender's

**Found by** an outside test of the relay at d8c128c0.

**Showed as.** A complete 8 for 5 under `is_replica!="true"`, and a false alert.

**Cause.** By default `*_replica` marks an HA pair, and is left off.

**Fix.** `is_replica` and `read_replica` no longer do. A target's own `replica` is still open, since a pair of which one is down sends the same bytes. To keep the label until a twin shows would split every series of a real pair at that moment. `--replica-label` settles it.

**Test.** `a label that says whether a database is a replica marks no sender`, in `TestEvidence`. `TestOpenATargetsOwnReplicaLabelIsLeftOff` is expected to fail.
