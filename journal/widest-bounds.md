# Bounds that never widen

Commits "Keep the widest bounds exactly, so that every ruling lasts" and "Let a join leave out only the partners that it would refuse".

## Rounding

[A certain ruling could turn possible](lasting-rulings.md) within a mean's rounding, or within what a difference had lost by cancelling. A ruling goes by the *widest* bounds, which allow for all rounding.
So the property to test is that those never move outwards, by even a last digit. Tests of just that, for every operator and window function, found far more than the two known cases.

| where | cause | mend |
|---|---|---|
| any cancelled figure | an allowance had six bits | a point has its widest bounds as two float64s. That deleted three special codes, and the rule for clamps |
| sums of means | the allowance went by the observed means, which can grow | it goes by the most negative lower bound or the most positive upper bound, whichever is smaller. Neither can grow |
| `stddev`, `stdvar` | the centre was the known points' mean, which moves; losses were estimated | the least squares about *any* centre, with each point at its nearer or further bound |
| `rate`, `increase`, `resets`, `changes` of a subquery | each doubtful pair of neighbours was judged alone. A new point could take a lower bound from 20 to 0 | one pass finds the least rise and the fewest steps of all that the points allow |
| `deriv`, `predict_linear` of a subquery | eight times the greatest loss | each loss by its lever |
| `sum`, `avg` with unseen series; `sum(deriv(…))` | a crowd's total was rounded before it was added; the greatest loss counted for every series | exact sums |
| `a / (a + b)`, `delta`, `irate` | the complete figure comes from other arithmetic than its bounds | an incomplete one leaves a few last digits of room |
| a stream's `rate` | its gist adds the resets in floats | the replicas evaluate it |

Some arithmetic does not keep order, as a running mean does not. There the room is multiplied by the number of missing readings, so each later answer lies inside the last.

**Options for the point.** A cancelled value needs three full floats, so no packing into the old 32 bytes is exact. A pointer to the rare wide case would make the collector scan every vector.
At 48 bytes Go no longer keeps a point in registers, which is why [this was rejected before](bugs/last-reading-widens-filtered-difference.md). In ns a point, from single runs on shared cores:

| | 32 bytes | 48 bytes | with short ways for plain points |
|---|---|---|---|
| a filter and a sum | 41 | 209 | 79 |
| `+` of whole numbers | 9 | 61 | 34 |
| `×` of rounded figures | 210 | 209 | 189 |

**Options for means.** The negative side alone would do, unless a source has a `max` and no `min`. The negative *upper* bounds are finite then, but their exponent can double when a reading is one last digit inside
its limit. The positive side costs five instructions for 64 sources, and a byte in each cell that travels.

**The price in rulings:** an incomplete share or spread is no longer certain at exactly its shown bound, unless that is its natural limit.

**Still open, by reasoning:** a `max` of means in which an exact 0 ties with a negative mean below 10⁻³²³, and a logarithm of an operand within last digits of a power above 10¹⁴.
Until an upgrade has ended, cells do not tell their rounding at all.

## Joins

Bounds left out every history in which a join is many to many, but the join was refused only once its other side was certain too. In between, a second partner widened it.

| option | verdict |
|---|---|
| refuse as soon as two partners are certain | the other side may turn out empty, and Prometheus then answers |
| drop the point | calls a faulty expression's empty result exact |
| **leave a partner out only at steps where it would be refused** | chosen |

Thinking that through gave three more cases, which random expressions had not drawn. A listed but doubtful partner counted beside a certain one, and so did a doubtful series with the same labels. And with `group_left (x)`,
one series counted once for each possible partner, so `count` rose as they became known. Now each series of the many has one point at a step, and a copied label is open where its partners differ.
The wider generator then found that `or` forgot which listed series its unseen ones cannot be, depending on the range. With 16,000 expressions it found one more fault:
the last digit of `stdvar` depended on the order of its series, which are now sorted.

## The test of sweeps

It compared a tally with its rounded points, so it passed when a tally forgot that its terms were cut. Two tests now compare with fractions. Each of three mutations fails one of them:
no loss for a cut quotient, none for a slope, and none for the final rounding.
