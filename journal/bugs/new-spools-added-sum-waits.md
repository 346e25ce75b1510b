# An added sum waited for an administrator

**Found by** the seeded world, with seed 235.

**Showed as.** With an administrator's token, the first sums were a hole until `lacuna machines admit`.

**Cause.** A new stream went to the terms that had ended, and to the present one if that had two slots left. The sum's parts had just got a term that began two seconds later, so neither rule took the present one.

**Fix.** The stream goes to every earlier term in which it has readings, whether that has ended or not.

**Test.** The list of this name in `internal/lab/chaos/testdata`.

**Wrong guesses.** The lost spool, which gave this file its name, had no part in it.
