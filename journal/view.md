# One view between the store and the questions

**Problem.** Six packages each knew part of what "this time is unknown" means. The store hid facts beyond an end and made a tail of waiting time. The scan, the levels, gists, readings, PromQL
and availability each applied retractions and intervals. A new way to read had to repeat all of it, and gists once [trusted retracted values](bugs/retracted-values-are-trusted.md) for that reason.

**Decision.** `internal/view` applies a source's life and corrections, and questions read through nothing else. `model` keeps the arithmetic. The store can be told to narrow a source to a span, and does not know why.

| option | why not, or what it costs |
|---|---|
| a view whose folds leave retracted readings out | They count as `stored`, so each fold would need two counts, in the kernels. Instead a source is `Plain`, and any sum of its stored readings serves, or it is asked for its holes and standing readings. Sums that are kept in files will need the same test |
| an interface over the store, for rollups | It has one implementation today, and would put a call through an interface in loops over sources. `Reader` is a struct |
| correct all holes on the replica | A long stream of readings outlives the snapshots that other nodes keep, and the messages are the previous release's. So the replica gets an `Outline`, and the node that asked corrects the listed holes, both in this package |
| wrap stamps and the page cache | They go with the caches. `caches.go` passes them through, and can be deleted whole |

depguard cannot see a method call, so it only keeps `query` from importing the store. forbidigo refuses the store's `Read`, and the stream's corrections, there.

**One rule fell away.** Levels zeroed the interval of a source without a hold, but nothing that they call for such a source reads it.

**Speed.** The 40 questions of `BenchmarkQuestions` take 1.00 times the processor time that they took before, as the geometric mean of the best of three alternating runs. On that busy machine single ones differed by a quarter either way.
