# The labels that Lacuna adds, in expressions that were written for Prometheus

## The problem

Every series gets `site` and `machine`, and the manual says that existing rules need no change. Two kinds of rule gave exact, wrong answers beside a real Prometheus:

- `sum without (instance) (node_load1) > 100` stayed quiet at 120, since `machine` kept each machine in a group of its own. Of 1,146 rules in public mixins, 47 leave `instance` out by name.
- `node_uname_info{machine!="aarch64"}` passed every host, since the architecture had become `exported_machine`.

The first has relatives. `b / sum by (job, instance) (a)` matched nothing, because only `b` still had `site` and `machine`. So did a match after `label_replace` had set `instance`.

## Keeping machine with instance

| option | verdict |
|---|---|
| Add `machine` to each list that has `instance`, in the parser | 19 lines. It mends `without` and `ignoring`, but not the relatives, and it breaks `sum by (machine) (sum without (instance) (x))` |
| Add `machine` to `by (instance)` too | It changes the labels of results, and parts two machines that both call themselves `localhost:9100` |
| Never let `machine` part the series of targets | Exactly Prometheus's groups, but `sum without (cpu)` loses the label that joins it to streams |
| **Follow each label through the expression** | Chosen. `expr/added.go` notes whether a part carries, drops or names each label. A match ignores one only where it would otherwise be empty for certain, or where `instance` is ignored |

The archive does not know a relay's `--machine-label`. So any label of a target whose value is its machine's name counts as `instance`. I first meant to ask whether machines collide once a label is left out.
That would have added up hand-declared machines under `without (gpu)`.

The first version took `without (machine)` for a part that still has `instance`, and so ignored `machine` in the match above. The seeded comparison with Prometheus's engine caught that at once. Whoever names a label now gets it as written.

A relayed `--metric` keeps no `instance` at all, so `sum by (instance)` of it was one total. The port is not known, so it is refused.

**What it costs.** `series / ignoring (instance, job) stream` was a way to match by machine. With several machines it is now refused as many to many, as in Prometheus.

**Left as written.** `on (instance)` matches across sites. Adding `site` would break a probe that two sites make of one address.

## A series' own site or machine

The inventory knows the labels of machines and targets, and only the replicas know those of series.

| option | verdict |
|---|---|
| Take any value that no machine has for the series' own | Needs no question. But `absent(x{machine="new"})` would be uncertain whenever any target has a hole |
| Refuse | The mend is easy, but the meaning is plain |
| **Ask the replicas whether a series has the value** | Chosen. Only a matcher that names no machine, or no site with the metric, costs that listing. |

If all series with the value lie in holes, the matcher stays Lacuna's. A positive one then matches no source, which the answer says. A negative one keeps those targets' unseen series, so its bounds hold.

A grouping has no value to go by, and `max by (machine, release) (node_uname_info)` is natural under both meanings. So it is refused. I first refused only where every series had the label, and took any value that a machine has for Lacuna's.
An outside test then gave a site an exporter of transfers, to other sites and to its own. `moved{site="ayr"}` was an exact 30 for 15, and `without (site)` added nothing up. Such matchers are now refused too, and `without` drops both labels.

My next try refused wherever some series had an exported label and some had not. The seeded world failed at once, rightly: one of its guests has a `site`, and that stopped every `by (site)`. A series whose own value is Lacuna's looks like one
without the label, so the replicas now say which of the three each series is.

**What it costs.** One more listing for each selector of series and each of the two labels that it matches or groups by, and for a matcher a second among the other machines, since any of them may report on the named one.
At first only a sample of over 64 targets was listed, and that could miss. [The search now covers every target](own-label-search.md).
