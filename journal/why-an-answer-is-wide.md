# Why an answer is wide

**The problem.** A revoked token looked like a dead link, and no command said who should act on an incomplete answer. The shipped rule for missing readings paged for 95 of 300 sites, and the rule for silence missed a site that lacked its one metric.

**The decision.** Each node remembers in memory when it last had a write for each site, and when it last refused a site's token. Agents and relays add a header with their version and the age of their oldest unsent reading.
`lacuna sites` merges that from all nodes. `--why` joins it with the holes of a range. No figure of an answer rests on either.

| choice | taken | rejected |
|---|---|---|
| Where contacts are kept | In memory. The rules look back over a restart with `max_over_time` | In the inventory, which would order a change for every site and minute |
| What counts as contact | A write for one of the site's machines, whoever sends it | The header. A site that a program of its own feeds would have paged as silent |
| What is kept | One record for each site, with the greatest backlog and a set of versions | One for each producer. Merging 40,000 would cost megabytes a request, and a producer that fails over would count twice |
| A link or a machine | The machine is silent if its site was heard after the machine's next reading was due | Whether the site is heard now, which blames a link that dropped a minute ago for a machine that died last week |
| A share | The time in holes, times how far the source's limits lie apart | `missing`, which counts six slots for each relayed reading |

A request with an unknown token can name any site that exists, and so make it look refused. It stores no text of its own, and `--why` blames the token only while no write has come since.

A newcomer saw a stopped agent blamed on the link once. The site had been heard just before the reading was due, and its next write was still to come. The link is now blamed only once the site itself is overdue.

**Limits.** The shares are those of the mean total over the whole range, whatever the query's `then`, `by` and step. PromQL has no `--why`. A site with one machine cannot tell its link from that machine.

`TestWhyNamesEachCauseFirst` brings five causes about with real agents. The causes `backlog` and `no_hold` have no test.
