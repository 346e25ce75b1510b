# Added sum and label at a full quota

**Found by** the seeded world, with seed 931778. It fails at a3e1e79a too.

**Showed as.** A relay gets a sum and another label while its token's quota is full. Its targets are a hole until the term begins.

**Cause.** Not traced. The label's term and the target's are asked for together once the quota allows.

**Fix.** None has been tried.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
