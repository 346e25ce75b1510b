# Naming late descriptions

**The problem.** An agent was cut off and got another rack. The total of that rack was a complete 8, and after its return a complete 16, with nothing to say why.
No design can know a cut-off machine's labels, so the change must at least be named. But every import and every relayed target is late, so nearly every answer about the past is touched, often on all its machines.

| where the record lies | result |
|---|---|
| In the machine's list of corrections | That list is on the latest term, which may be in another slice. A slice's index would then depend on when it was built, and two nodes could name different things. Writes also look at every list that is not empty |
| In a list of the archive | It would need its own merge, expiry and place in backups |
| **With each term that was described** | A slice's index follows from the slice alone. Listings carry the records among `corrections`, so backups and restores needed ten lines |

A term that is cut short by a late successor gets a record too, so the rack that a machine has left names the change. An end alone is not late: it only removes a tail.
Records count towards no quota, since a limit that is not widened makes bounds wrong. A term keeps 16, and joins those of one token first.

| what an answer names | result |
|---|---|
| An entry for each change | A thousand agents make a thousand. The limit of 100 would hide the rest |
| An entry for each token | Up to 100 entries, and 20 KB, in a federation |
| **One entry, with the latest id** | A new description always changes the id. `lacuna corrections` has the rest |
| Nothing for an archive's first declaration, or for an administrator's | Quieter, but a total can change by either |

These are microseconds to find the entry among 39,900 machines at 300 sites, as the best of 200 runs on a crowded host.

| the machines were described | range after all descriptions | all sites | one rack of each | one site |
|---|---|---|---|---|
| site by site | 6 | 62 | 113 | 0.6 |
| each from a time of its own | 9 | 1,318 | 1,863 | 3.3 |

We then let a slice answer from the join of its groups if a question touches them all, which is meant for the 1,318. We did not measure that again.
A first count of machines was one too high for each whose terms lay in two slices, which a full slice makes common.

**The check.** The seeded world compares each answer with the last to its question. It found that a reset begins a term in the past without a word, in 2 of 60 seeds.
Its first form also failed 10 seeds wrongly: a longer range brings new series, which have a count of readings in earlier steps.
With the naming taken out, 9 of the first 20 seeds fail it.

**Not named.** A reversal shows only by its void being gone. A restore names what its backup had, and not itself.
