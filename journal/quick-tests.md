# Quick tests, and a CI that cannot pass by running nothing

**The problem.** `go test ./...` took 41 minutes on two cores, and could fail by chance: an open list of the seeded world needs a race, and plain Go does not repeat a schedule.
CI chose some tests by `-run`, which passes if nothing matches, and did not look at skips.

| choice | why | not taken |
|---|---|---|
| Tests that start whole nodes run only with `LACUNA_TESTS=full` | They were 25 of the 41 minutes. One call in the harness covers nearly all | `-short`, which makes the slow run the default; a build tag, which hides files from editors and the linter |
| Lists are played only through `.ci/repeatable` | Their result depends on the schedule. This also deleted the package that played half of them to fit Go's time-out | More schedules, which only make the failure rarer |
| `cmd/ci tests` reads `go test -json` | A skip fails a stage, unless it says that it runs only with a flag. A stage that gives the flag names its tests, and allows no skip | gotestsum, which would still need this logic around it |
| `cmd/ci style` checks only lines that changed since the last release | About 1,300 older lines break the two rules, and are mended as their packages change | A linter plug-in, which needs its own build of the linter |

**What went wrong.** The first form put the switch in the world's `TestMain`. Each list is played by a child process with an empty environment, so the child ran nothing and ended with status 0.
For some minutes every seed and every fixed list passed without being played. Only the open lists, which must fail, showed it. A child with no log now fails its test, and the switch is no longer in `TestMain`.
The lesson is that expected failures also test the harness.

## The floor of programs

Only 448d370c now runs beside this program, which deleted about 1,200 lines: the checks of sets 2 to 4, and the rounded sums that nodes exchanged before set 3. Older folders open after a full stop.
Three things stay for one more release, since programs of 448d370c use them: the serving half of gists, the first binary encoding (its `lacuna check` sends that), and with that encoding the guards against the first agent's false pauses.
The writer of format 2 also stays, though only a node that has not yet converted its inventory uses it.

## How quick they are

With only the tests of whole nodes left out, four cores of a crowded host took 8 minutes, and 24 processor-minutes. `query`, `replica/simulation` and `store` were most of that.
So a quick run also plays a quarter of their seeds, and leaves out their four slowest tests. Two tests also failed in that run: a skip inside a bubble of virtual time ends only the bubble, so the switch must be asked outside it.
