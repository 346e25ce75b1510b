# Added sum waits at a new label

**Found by** the seeded world, with seed 932199. It fails at a3e1e79a too.

**Showed as.** A target's labels change within about half a minute after a sum was added. One sum waits for `--whole-before`.

**Cause.** The series under the new labels pass for parts that the relay may have ignored before it had the sum.

**Fix.** None has been tried.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
