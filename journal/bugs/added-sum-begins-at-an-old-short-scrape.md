# An added sum was a hole before it was added

**Found by** the seeded world, with seed 77006, and with 930535, 930679 and 930847 at a3e1e79a.

**Showed as.** The sum's stream began minutes before its flag, and that time stayed incomplete.

**Cause.** A scrape that is short of its count stays open for an hour, and makes every sum of its machine due from its time. That included a sum which nobody had asked for then.

**Fix.** A scrape that began to come before the relay had the sum makes it due no more. A sum that only gets a wider selector keeps its book, and so its earlier start.

**Test.** The list of this name in `internal/lab/chaos/testdata`.

**Wrong guesses.** A lost spool was blamed, but any short scrape does it. Our first fix went by when the scrape last grew, which a restart sets to the present.
