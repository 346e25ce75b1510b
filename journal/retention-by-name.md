# Retention by stream and target

Accounting wants jobs for five years, and nobody wants five years of a node's thousand series. With one retention, the second decides what the first costs.

## The design

A name may have a shorter retention than the cluster's, and so a later horizon. The leader moves it in the same change, and by the same clocks, as the cluster's. `Catalog.HorizonOf` gives it.
Only the cluster's horizon drops machines and corrections, so restores, vouching and terms needed no new rule.

**The store deletes only facts, and adds only a mark that they implied.** Any subset of true facts gives honest holes. So nothing rests on a refusal:
a stale node, a restore into another cluster, or a path that forgot to check can at worst show a hole. The scan therefore has no new check, and a question pays one comparison when it is planned.

| question | chosen | the others, all judged by reasoning |
|---|---|---|
| Where does a source's last anchor stay? | In the floor part, through the code of the cluster's expiry | In each thinned day: days would be independent, but each source would keep a mark and a hole for every day of five years |
| What is in a cohort? | Nothing new. Groups have one metric already, so those that stay are copied without decoding | The first plan put the retention there |
| Files of their own for each retention? | No | Expiry would be a deletion, and work on a full disk. But a change of retention would still need the rewrite, and each further part of a day costs questions |
| How does a start know what is done? | Section 2 of the manifest | Looking into every old part would undo what volumes gain |
| Does a restore set horizons? | No: the time before a backup's horizon is a hole | Setting them would make a restore delete, and keep an older backup from filling that time |

Deleting waits until the node has known a horizon for a minute, so questions in progress see no hole. Pulls use it at once, and carry it, so that both sides digest the same time.

## What nearly went wrong

- **Replicas could have undone each other for ever.** A pull takes a day as whole files if the peer's are four times as large, and a day without its targets is. The random test found expired readings back after a pull.
  A replica that has begun to thin now repairs those days fact by fact. A new one has not begun, and still copies files.
- **Released agents would have lost kept readings.** They cut their backlog at the cluster's horizon, and drop the whole of a run that is refused as expired. So a run that crosses only its stream's horizon is cut there by the archive.
  A released spool with ten days of hourly readings, and a retention of two days, emptied itself and left the three kept days complete.
- **Producers also ask.** A relay's inquiries about one metric go in one request, so one about expired time would have held up the others until the cluster's horizon passed it. Their lists of readings get holes in place of the refusal.
- **An unset variable in `--metric "$name" --yes`** would have shortened the cluster's retention. An empty name is an error, and nodes pass the request on in a field of its own.

## Costs and limits

Three nodes held 130 days of five metrics of 300 machines, and took live readings. Four metrics were cut to ten days, and each folder went from 305 MB to 68 MB within 130 s, most of which was the wait.
In a second shortening all nodes were killed while they thinned, and one disk was wiped. The folders ended at 30 to 31 MB, and each node's answers about kept time agreed with the simulator.
Large targets, and the speed of questions, were not measured.

Thinning needs room for one day of one shard, and takes nothing from the reserve. It goes a day at a time, and each commit makes that day's volume again. Batching the days of a volume would make a first, large shortening cheaper.

## A second look

Three real nodes held 130 days of four imported metrics of eight machines, with gaps of up to 25 days. Three metrics were shortened, to 20 or 120 days, while a node was frozen, and one was lengthened again.
After a restart with one disk wiped, each node gave the same 4,600 lines about kept time as before. Expired time was refused, also under `absent`, `or vector(0)` and a subquery.
A later night, restored into a new cluster, gave the same kept time. No expired day had a wrong complete figure, or narrower bounds. A later file and then an earlier one gave all 130 days back.

The third version's `lacuna backup` fails with `expired` once a name has lost time, so backups then need the new program.
Targets, long holds, replacements, agents and site tokens were only reviewed in the code, which showed no fault.
