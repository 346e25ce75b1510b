# A manual by task

## The problem

docs/ had 77,000 words on 35 pages, sorted by component. It was exact, but no page walked through a job, ten pages spoke of earlier releases, and many sentences
could be understood only by someone who already knew the rule. Flags and API fields were described twice, by hand, and no test compared a page's sample output with the program's.

## What was chosen

| part | words at first | rule |
|---|---|---|
| pages by task | 19,000 | the task, an example, and then the exceptions that most readers meet |
| generated reference | 15,000 | from kong's model and the OpenAPI file, by `go run ./cmd/reference` |
| other reference | 19,000 | exact rules, for looking up |
| internals | 30,000 | formats, protocols, tests and measuring |

The total did not shrink. The plan was a few short pages of reference, but nearly every old sentence was a rule that still holds and has a test: what a relay does with a late
sample, or a restore with a reset. Deleting those would have left behaviour undocumented, and writing them as whole sentences made some longer. What shrank is what a newcomer must read,
which is now two pages before the first job.

## Examples that a test can run

| option | result |
|---|---|
| Examples against `lacuna up --demo`, as before | Rejected. Their output depends on the moment, so a test could check only the exit status. |
| Patterns in place of the output | Rejected. A reader cannot check a pattern by hand, and a loose one hides a wrong figure. |
| A tiny archive with fixed dates, in `docs/examples` | Chosen. Three machines report once a day for a month, with one gap, one pause and one tail, beside an exporter with a missing scrape. Output is compared byte for byte, but for the inventory's version and corrections' ids. |

Each page gets a fresh cluster and the quick start's commands, so pages can be read in any order. Examples with live producers cannot have fixed output. Their tests quote the page's
lines, run real agents, a relay and a Prometheus, and wait until a sample is stored. A third test checks every command and flag that any page names against kong's model.

Not run: the container, Grafana, vmalert, HTCondor's commands, `sadf`, and the relay's example with TLS.

## Words

The manual says "query" where it said "question", and "HA pair" where it said "twins", since a Prometheus engineer knows those. "Doubt" is kept only for pauses, where flags have it.
A restore is "not vouched for", and clocks have "jumped". "Cell" is only a group of nodes, and an answer has "points". Flags, fields and metrics keep their names, because programs
depend on them. So `import --period` still sets an interval, and the page says so. [The internals](../docs/internals/glossary.md#where-the-code-differs) list the six words that the code still uses in a second sense.
