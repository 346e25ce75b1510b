# The past is covered: copies, imports and late corrections

Outside tests of 0db567d4 got wrong, complete totals from a copy in nine ways, from an import in five, and from a void in two. Most had one cause:
time that no source covers counts as certainly empty, and the planner had seen too little to cover it. It knew only its range, one site's terms, and labels that had a value.

## What changed

| | before | now |
|---|---|---|
| what the survey reads | the range | from the old archive's beginning, up to the range's end or the last beginning of a listed source |
| which terms it knows | those at `--site` | all of the name, and of each `NAME@…` |
| time that fits no term | left out, or a stop for the site | the machine `NAME@TIME` |
| holes for what is left out | made in three places, each for its case | one function, `uncovered`, subtracts the plan from what was seen. The importer has one of the same name |
| a machine that the archive refuses | a stop for the site | a tail under `NAME@left-out`, and an error at the end |

The rule is that a part of a history declares what a copy of everything would, cut to the part. Parts can then come in any order.

## Choices

- **Looking before `--from`.** A look of limited length fails at the next longer silence. A search backwards for each absent exporter would be cheaper, but it would be a second survey, with its own rules for labels. So the one survey reads everything.
- **A machine of its own, or a term before the first.** Spools and backups go by terms' numbers, so nothing can be put before term 1. `NAME@TIME` has its machine's start and begins with term 2, by which
  the archive already knows a term under another name, and refuses an `over` that would count both. The price is that `machine="NAME"` does not find it. Such a question was at first complete without it, and is now refused with the matcher that takes both. A pattern that passes only `NAME` is taken at its word.
- **Whose label is right.** A term that differs from the old archive stands if an earlier term agreed with that same sighting. Somebody has then changed it on purpose. Without this, each copy after a
  relabelling by hand would make a hole. The site is treated alike.
- **Two names with a source for the same thing.** The copy writes to neither. A void of one lets the next copy fill the other, which is also the mend for labels that 0db567d4 got wrong.
- **A retraction without `seen`.** A late copy and a new request have the same bytes. One that lies within a take-back is refused, with the mend. Wider limits cannot be treated so, since every agent declares its limits
  without a version. They are guarded only by `seen`. Neither is an entry without `term` told from one that is meant for the latest, nor a void that was refused from its late copy.
- **Comments.** A list of harmless words refused nearly every comment. A list of suspect words can miss a zone. No list does both. The second [did miss some](bugs/title-names-zone-read-as-utc.md), and was [made thorough](bugs/titles-and-remarks-refused.md) later.

## Wrong guesses

- An empty term was to end the last hold of `NAME@TIME`. It did, and was itself unknown for a hold. Its streams now have a hold of one period.
- The guard on take-backs refused two senders that I had not thought of: a node that doubts pauses, and a released relay, which then sent nothing more.
- A term may now end before a reversed replacement. A restore had its own copy of the old invariant.
- The import's tails first went in a declaration of their own, because a term may appear only once in one. A failure between the two was then for good.

## What random histories found

`TestRandomHistoriesOfRealTwins` loads one twin into a Prometheus and the other into a VictoriaMetrics, and copies each site in parts, in any order, among relays, moves and retirements.
It checks each slot, by site and by label, and allows 75 s for a change to be seen. Values are constant, so it tests who counts when, and not which sample.
All 60 of its histories fail on 0db567d4. Once all the single cases passed, 600 histories still showed these:

| fault | class |
|---|---|
| a machine that had come back before `--from` was revived at its first scrape after that | wrong |
| a twin's first scrape under new labels was stored in the term of the old ones | wrong |
| a change of a target's labels between two parts was skipped, so its time could not be filled | hole |
| slots stayed unknown where two parts met, in either order | hole |
| a twin that saw a change some seconds apart added tails to a complete history | hole |

## Costs

| | 0db567d4 | now |
|---|---|---|
| a dry run of one hour, from a VictoriaMetrics with 30 days of 100 targets; three runs on a busy host | 0.12, 0.21, 0.19 s | 2.0, 2.4, 2.4 s |

That grows with the old archive's length. These were not measured:

- A `--metric` reads all series of each exporter that lacks it, for as long as it does, if others of the job have it.
- A target with labels has one scrape a day read twice.
- A retraction through the Go client takes one more listing.

A hole of a copy begins half a step after the last scrape, where it began after nine tenths. A machine that went away before `--from` is a tail until it is retired.

## Leads from a tester

Each was seen once, at 7526294f, and has been [mended](bugs/changed-port-leaves-a-tail.md).

- An exporter that changed its port before `--from` leaves a tail on a machine that still runs: 30 to 130 for a complete 30.
- A host's name that was used only before `--from`, such as `wn2` before `wn2.example.org`, stops the whole copy until a flag is given.
