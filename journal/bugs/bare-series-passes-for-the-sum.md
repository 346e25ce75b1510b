# Three more mistakes about an exporter's replica label

`bare-series-passes-for-the-sum`, `pushed-replica-label-passes-for-twins` and `bare-twin-is-taken-for-rival`.

**Found by** a tester of [the earlier fix](relay-takes-exporters-replica-label-for-twins.md). f8b9c46 has the first two, and that fix caused the third. All three scripts pass with these changes to `relay/ownlabels.go`.

| showed as | cause | fix | stories that failed before |
|---|---|---|---|
| Of two series only one had the label, and the bare one came first. Its backlog stayed a complete 5 for 8 | Times were kept only from a series' first labelled sample on | A labelled sample is compared with what the source has taken from that sender, or holds in sums | `also if the bare one's backlog is stored first`, and the two after it |
| Series from a gateway, scraped with `honor_labels`, gave a complete 30 for 35 | No `up` had their job and instance | Such series go by the labels of any `up` from their address | `series that name a target without an up go by the sender's other ups` |
| Of twins at one address only one had a label, and one request came before its `up`. The sum stopped | The label passed for the exporter's, and that was not taken back | Such a series is forgotten once its label comes with `up` | `a twin's label that comes before its up costs no later sum beside a bare twin` |

**Tried.** My first fix for the first made five minutes of sums unknown around each such sample, as for other rivals. That gave the third bug another way in,
which `nor if it scrapes just after that one` showed. It costs only its own scrape.

**Cost.** By reading, twins that both leave `up` out are rivals if a third sender at their address passes it on. They look just like the gateway's series. The remedy is to pass `up` on.
