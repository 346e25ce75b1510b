# A sender that returned was never stored again

**Found by** an outside test of the relay at d8c128c0.

**Showed as.** A complete 3 for 8. Two senders probed one host, and one was away when the other first started.

**Cause.** The second was taken for the first under new labels, and the first then for a twin that had yet to follow.

**Fix.** Labels are superseded only by the sender that had them. The one that returns gets a target of its own.

**Test.** `a sender that was away while another began is a target of its own`, in `TestEvidence`.
