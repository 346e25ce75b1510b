# A "certainly" rule fired on what was only possible

**Found by** an outside test of expressions and alerts at f8b9c46.

**Showed as.** `queue{lower} > 5 unless draining{upper} > 0`, `queue{lower} > free_cpus` and `(queue{lower} and free_cpus > 50) > 5` all fired for a site whose other streams were silent. None held.

**Cause.** A judged filter settled its own comparison, and not whether its operands were there. The Prometheus API gives a named bound for every point that may be there.

**Fix.** Each judged comparison has a mood: certainly, possibly or neither, from its bound and direction. One that asks "certainly" passes only certain points. The moods of the whole expression are joined, negated under `unless` and `absent`, and the outermost judged filter has the last word. If the whole asks "certainly", possible points are dropped.

**Test.** `TestACertainlyRuleFiresOnlyOnWhatIsCertain`, which also has seven "possibly" rules that must keep firing. It fails at f8b9c46.

Dropping possible points at every node of a certain mood would silence `count(x{lower} > 5) < 10`, which asks what is possible of a count of what is certain. So they are dropped only at the filter itself and at the top. `absent(x{lower})` is read as the lower bound of the result, as every other expression is. Someone who used it to find silent sites must now write `upper`; the changelog says so.
