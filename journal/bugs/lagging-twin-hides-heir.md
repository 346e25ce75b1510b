# A twin that reloaded late hid a job that failed from its renaming on

**Found by** a tester of the relay at b750d412, with two real vmagents that reloaded 12 s apart. The sum was a complete 5 for 8, as at 3c7cd51.

**Cause.** An heir had to begin after the old target's last series, which the late twin was still giving.

**Fix** (`relay/heirs.go`, `newSince`). It has to begin after the last report of the old target from the sender that first has the heir.

**Test.** `a job fails from its renaming on, for which one twin is late`, in `heirs_test.go`. The tester's script holds.
