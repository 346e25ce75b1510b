# Fresh seeds with holes and stand-ins

At 63b5a04f, ten fresh seeds broke "exactly the lost readings are missing", and twelve "a term keeps its machine's name". We shrank all 22.
None of the shrunk lists shows a lost reading, or one that is lacking without a hole. One was a fault of the world, three have new open lists, and the others look like known issues.
**The product was not changed, and no fix was tried for any of them.**

Shrinking kept to the kind of message, such as "lacks the reading", since one promise covers several. It first dropped whole kinds of lines, such as all faults of nodes, and ended each run once its failure stood.
A shrunk list can still have another cause than its seed.

## Holes

| seed | what is left of it | verdict |
|---|---|---|
| 940486 | A relay's spool is full when its queue goes to `--series` | A fault of the world. The reading is stored as a series, in a scrape from before the exporter had slots. The check passed over such scrapes, and now reads those whose values are true. The whole seed passes. `backlog-brings-the-queue-as-a-series` keeps the case |
| 940729 | A relay starts on a copy of its spool, and then hears of a dead target | New and open: [its earlier sums stay retracted](bugs/dead-target-retracts-an-old-spools-sums.md) |
| 940290 | A handover, then a copy | New and open: [the copy's tail covers a stored stream](bugs/copy-across-a-handover-leaves-a-tail.md) |
| 940924 | Two changes of labels while false readings lie ahead | A new trigger of [a known cause](bugs/labels-before-a-planned-term-get-a-stand-in.md): the first term is refused, and then over. `labels-change-twice-before-false-readings` shows it |
| 940071 | A label before a planned term | `labels-before-a-planned-term-get-a-stand-in` |
| 940955 | A label and a passed label at a full quota | like `labels-refused-twice-get-a-stand-in` |
| 940663 | A write token's site and label change without a link | The known stand-in of labels that change twice without a link |
| 940434 | A sum and a label at a full quota | `added-sum-and-label-at-a-full-quota` |
| 940335 | A move before the first reply | `move-before-first-reply-splits-machine` |
| 940053 | An older backup brings back false readings | `false-readings-cost-a-pause` |

## Stand-ins

We sorted these by their shrunk lists, and did not trace their logs. Each list loses the archive, but the world names this promise only after a loss, so that need not be part of the cause.

| seeds | what is left of them | like |
|---|---|---|
| 940030, 940031, 940698 | A label or site changes at a full quota, and the archive is lost before that has room | `labels-refused-twice-get-a-stand-in`, `term-just-before-a-loss-is-forgotten` |
| 940324, 940518 | A write token's labels or site change twice, without a link or an archive | `lost-wait-gets-a-stand-in` |
| 940262, 940693 | A label before a planned term | `labels-before-a-planned-term-get-a-stand-in` |
| 940690, 940915 | The archive is lost after a change, and another follows before the restore. There are no tokens | `term-just-before-a-loss-is-forgotten` |
| 940994 | A write token's relay is moved without a link, just after its first start, and the archive is lost | the same, but least surely: its list needs faults of nodes |
| 940591 | Two changes while false readings lie ahead | `labels-change-twice-before-false-readings` |
| 940930 | A label after a return without a link | `label-after-a-return-without-a-link` |

No cause has more than three seeds. The whole of 940690 also sets two scrapes aside, which we did not shrink apart.
