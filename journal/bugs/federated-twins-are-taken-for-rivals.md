# Federated twins passed for an exporter's series

Also `aligned-twins-without-up-pass-for-rivals`, which is open.

**Found by** a tester of the relay's latest fixes, with three real Prometheus. [The fix for pushed series](bare-series-passes-for-the-sum.md) caused it.

**Showed as.** One Prometheus federated a metric, without `up`, from a pair with the label `replica`. The relay answered 204 and stored nothing. f8b9c46 gave a complete 32.

**Cause.** The federating job has an `up` of its own, which lacks the label. So the label passed for an exporter's.

**Fix** (`sharesTime`). Series that no `up` names are rivals only if they have the very same time, as those of one pushed page do. The relay keeps 16 times of each.
An older sample goes by the last verdict, or is a rival if there is none. The script then gives a complete 32, also as a sum, and the gateway's script still gives 0 to 64.

**Tests.** `twins that are federated without their up have times of their own` and the story after it failed before. The third guards a pushed backlog.
My first version did not pass the verdict on to a variant that came later, which the second story showed.

**Cost.** By reading, such series of an exporter pass for twins again if they have times of their own, as at f8b9c46.

**What has no fix.** Twins that give the same times and no `up`, beside a third sender that has one, send what a gateway's series would in two shards.
Storing one of them would make the gateway's sum wrong.

**`federated-backlog-after-restart-is-dropped`** was found by the next tester at d7d7dc1; f8b9c46 gets it right. After a start there was no verdict, so a backlog beyond the 16 times passed for a rival.
The source's memo keeps the verdict now (`relay/lessons.go`), and the script gives 22 complete readings. `federated twins are known after a restart` and the story after it failed before; the third guards a verdict that has changed.

**Open: `federated-backlog-at-new-relay-is-a-hole`.** A spool that has never had the two side by side has no verdict.
Judging by a request's newest sample first was weighed, and not built: one sample that a gateway's other series lacks would then make twins of a whole backlog.
