# The page said seventeen false things

**Found by** an outside test of the page in a real browser at f8b9c46.

Each has a part in `TestPageSaysNothingFalse`, except the first, which is `TestEachDateIsLabelledOnceWhereClocksSkipMidnight`.

| showed as | cause | fix |
|---|---|---|
| A date labelled twice where clocks skip midnight | `time.Date` of a time that does not exist | Ticks use `wire.Reached`, the calendar's own rule |
| The heat map was cut at :45 in Kathmandu | It rounded in UTC | It rounds the zone's wall time, and sends the zone |
| "The 6 least complete" stayed while another site went silent | The order is kept while live, and the sentence ignored that | The sentence is checked against the ranks at each refresh |
| `BST` was taken for Bangladesh | Browsers know more names than nodes, and two tabs never sent the zone | The page asks `/ui/zone` first. A list of the browser's extra names would have been a second copy of the rule |
| The first answer covered the browser's now | The node's clock was learnt from the first reply | That same request comes before any time is read |
| Moving shards were "out of service" | The page counted short replicas | It reads `stopped` |
| One site passed for the federation under Now and Expression | `sites` was ignored | The note is shown there too |
| "N s ago" stayed for ever without Live | | It says "before it was asked" |
| Two CSV columns had one name | | A label gives way, as in the commands |
| Links from a cell charted the last hour | They kept the form's range | They take the cell's |
| No source was incomplete, yet the verdict was | The list asked `over=count`, and the chart a level | The list asks what the chart does |
| A partial view failed without a quorum | Its requests for the period, labels and holds failed. The page also dropped the code of the Prometheus API's errors, which the first test missed by faking the wrong kind of body | They are optional in a partial view |
| A range before any data was "Exact" | | An exact result without series is "Empty". The reply cannot tell that from a filter that nothing passes, so the text names both |
| An expression's `1d` drifted over daylight saving | PromQL's steps have one length | Refused where the clocks change, naming `24h`. A chosen step is spelt in hours |
| A series counted as certain if it was so at one instant | | The headline counts those that are only possible at any |
| Charts were ranked by a sum that counts a hole several times | An answer has no total for a group | One more question, with one bucket. It is asked only for an incomplete answer of several groups |
| Shares rounded otherwise than in the commands | `Intl` rounds the shortest decimal, half away from zero | It gets the exact value, and rounds half to even |
