# One default resolution for an expression

Each subquery without a resolution took the shortest period of its own sources. So `sum_over_time(sum(jobs{site="north"})[1h:]) / sum_over_time(sum(jobs)[1h:])`
gave an exact 0.125 for 0.75 once another site had a period of 5 s beside 30 s. Prometheus has one default, which cancels.

| option | gain | cost |
|---|---|---|
| Always one minute, as in Prometheus | Deletes about 200 lines. Separate queries agree too | `max_over_time((x > 0)[5m:])` misses peaks of 30 s and calls the result exact. `sum_over_time(x[1h:]) * 30`, which the manual's rule made right, silently halves |
| One minute only for the functions that count samples | The quotient is right | The same silent halving, and `sum / count` no longer equals `avg` |
| The shortest period that any matching source ever had | One figure for the request | Declaring a fast machine today changes exact answers about last year |
| **The shortest period in any of the expression's windows, at each instant** | An expression with one subquery is unchanged. A point is the same alone and in a range | Separate queries can still differ in resolution. So could the steps of a range, which is now refused for a bare count of samples |

Only the last was built. Sharing by the windows' ends would not have been enough: `x[1h:] / x[1h:] offset 1d` has different ends at one instant, and a fast machine
may live in only one. So each window's sources are mapped back through the offsets to the expression's instant.
Inside a subquery with `@` there is no such instant. A default there and another outside is refused if the sources have several periods.
