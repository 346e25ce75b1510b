# The manual's Slurm recipes gave 0 when `scontrol` failed

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`slurm-recipe-gives-zero-when-scontrol-fails`).

**Showed as.** With `PrivateData=jobs`, a queue of unknown length was 0, complete.

**Cause.** `!` turned the failure into success.

**Fix.** The output is kept in a variable first.

**Test.** `TestTheSlurmRecipesGiveNoZeroThatTheyCannotKnow` runs the manual's lines. It failed before.

An older outside check of these recipes has a stand-in for `squeue` and none for `scontrol`, and passed only through this bug. I ran a
copy of it with a stand-in for both.
