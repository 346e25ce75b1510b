# Trying `lacuna copy` beside everything else

A Prometheus 2.42 and a VictoriaMetrics scraped stand-in exporters each second, all with the value 1. Copies ran before, beside and after real relays.
Each picture is a total, with a character for each second, and `?` where it is unknown.

| case | before | after | the mend |
|---|---|---|---|
| The relay scrapes `127.0.0.1` itself, and so did Prometheus | `111222222`, complete | `111111111` | One called it by the host's name, and the other by the address. The copy stops, and names `--machine-name` |
| A machine is retired, runs again, and is copied again | 1 of 3, complete | 2 of 3 | It comes back, as under a relay. The third had its target ended, which stands |
| A relay that scrapes reaches the archive after the copy | 23 seconds unknown | 2 | See below |
| A relay's backlog from Prometheus comes after a copy from VictoriaMetrics | 23 seconds unknown | none | Likewise |
| A native histogram ends | its last scrape was short of its count | whole | Its stale marker had counted as a sample |
| The relay's scrapes have other times than the old archive's | "The old archive was 55% complete" | 100% | That share now goes by the old archive alone. Scrapes in a relay's gap, which were left out without a word, are counted |

Reading the code gave five more, which are now stories among the tests:

- **Left-out time had no source,** so it was certainly absent: the further metrics of wider selectors, labels that changed long before the relay began their term, and a `--metric`
  before a target that has the metric. Each now gets a target without scrapes. It names only what the other target lacks, since the whole profile would make known totals unknown.
  Other labels alone get none, unless the old archive shows that they had ended: a relay's own scrapes never have Prometheus's labels. Filling those targets would be better, and is not built.
- **Time was left to a relay that could not have it:** all of a term that the copy itself had begun after an earlier `--to`, and an outage at the end of a term.
  The first had passed its story because both copies ran up to the present.

## A backlog after the copy

A relay retracts a slot when its reading lies in time that is complete without it. With two clocks, that is every slot.

| option | why not, or why |
|---|---|
| Take everything before `given_up` for a twin's | A late sample between the relay's own readings must still retract |
| Learn `given_up` when declaring, and hold refused readings until then | It passed the action list, but needs a hold and more state in each source |
| **Mark the inquiries that come from a refusal, and look `given_up` up with them** | Chosen. A copy declares before it writes, and the inquiry reads in the other order, so there is no race |

The copy now also moves `given_up` into a hole between a relay's facts before it fills that. So an availability report counts earlier holes as given up, although a backlog may still fill them.

## What held

A backup and a restore gave the same pictures, and a copy into the restored archive added only the seconds since. A native histogram was unknown, and never zero.
Twelve copies in a row, as two known relays came back with a backlog, counted nothing twice and retracted nothing.
A sum over two exporters with different times was unknown, and its parts were exact.
