# Rules and panels that know nothing of bounds

## The problem

In vmalert, on the demo, `load > 1000` fired 184 alerts where the highest stored load was 113. A rule fires for every series that comes back,
and each silent machine came back twice, as its two bounds. A six-hour panel had 24 bounds and no plain line. The remedy was to edit every rule.

## Where the setting goes

| place | verdict |
|---|---|
| a flag of the node | Rules and panels of one archive need different ones |
| a header | Not every client can send one |
| a parameter | Grafana can add one, but `promtool` and the official Go client take only an address. Kept, since it costs five lines |
| **a word in the path** | Every client appends `/api/v1/…` to its address |

## What an uncertain point's value is

A rule needs only presence, but prints `$value`. We give the bound by which the point passes the outermost `<` or `>`, so the message never contradicts the rule.
With no threshold, a lower bound would be drawn as if it were the total. It is NaN instead, which a panel draws as a break.

## How `observed` is worked out

A fifth field in each point would take it out of the registers, and slow every expression for the sake of some. So an incomplete expression is
evaluated a second time, with its holes ignored, which doubles its cost. That is reasoned, and the fifth field was not built. Only the uncertain points come from the second run, so a
correction between the two cannot change a point that the warning does not count. The test compares with Prometheus's own engine on the stored readings.

A wrong guess in that test: we expected the sum of a wholly silent site to be certainly there. It is not, since all its machines may be off.
