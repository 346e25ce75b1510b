# Voids: undoing a mistake without changing a fact

## The problem

An import under the wrong names doubled a site's total, from 194.3 to 389.6, and both were called complete. Nothing mended it. Retiring the machines in the past was refused, and
retracting them gave `[194.3 .. +inf]` for good. We needed a way to say that nothing was due, which can be reversed, merges between backups in any order, and is right on a dozen paths that read.

## What a void is to a question

These were weighed on paper, and only the last was built.

| option | verdict |
|---|---|
| delete the facts | Repair compares holes, so a replica that missed the deletion gives them back. Nothing could be reversed |
| show the time as a pause | A source without a hold does not trust its pauses, so its level stays unknown. Availability would count the time as off. And a replacement would need the period and the hold of the mistake |
| end the term, and begin a real one after the void | The later facts are stored under the old id. Producers state their term, and restores match terms, so a void would stop merging by union |
| **derive terms for questions alone** | The time between two terms already means "nothing was due", on every path. Chosen |

So a void is only an entry in the list. `Catalog.Counted` makes a second catalog, in which each voided stream is cut into parts, each a term. The last part keeps the stored id, so live
readings keep the fast paths. The others get ids that nothing stores, and `view` reads them from the stored source, narrowed to their lives. No scan, level, series or PromQL code changed.

Programs that copy facts or fill holes must agree with the listing, so they ask with `Lacuna-As-Stored`. That is how a backup keeps what a reversal needs.

The price is that reports number the parts as terms, which the listing does not have. Several questions find a source by its machine and term, so two parts cannot share a number.

## Replacements

| option | verdict |
|---|---|
| a machine of another name | It would need the original's shard, labels, site, renames and end, each by a rule of its own |
| **another stream of the same machine** | It has all those already, and backups take it as it is |

The stream counts nowhere until a void names it. So the importer writes it whole, and then one declaration turns all machines over. An interrupted import changes no answer. The name is a hash of the rows
and flags, so running it again finishes it. At each time the latest standing void decides, which is why no order of reversals makes two sources count.

Other corrections are named by a hash of their fields. One command makes a void on many machines, with other spans and dates on each, so a void stores its id. The client chooses it, which makes a retry harmless.

## Writes into voided time

| option | verdict |
|---|---|
| refuse with `conflict` or `invalid` | Spools drop the reading, so a reversal leaves a hole. After a conflict they also look for a rival |
| refuse with a new code, or 503 | Released spools would send it for ever, and a full one drops its oldest readings |
| **store it where the void hides it** | Nothing is lost. Programs are told `voided`. Spools and restores are not, since they could do nothing useful about it |

That also needs no fence: a node that has yet to hear of a void does what it would have done anyway.

## Naming corrections

Each slice remembers its corrected machines, and the span that they cover. An archive without any pays one test for each question. Otherwise a question passes over the slices of other sites and times.
Answers name voids and retractions. Given-up time changes no figure, and after an upgrade doubted pauses may be on every machine, so those are left to the list.

## What it costs

Milliseconds for five days by the hour, of a site with 267 machines, as a level and with `over=avg`. Each is the best of 25 on a busy machine, and the void is one hour long.

| voided | before the void | across it | after it | another site |
|---|---|---|---|---|
| nothing | 0.8, 1.2 | 0.7, 1.2 | 0.5, 1.0 | 0.7, 1.5 |
| one machine | 1.1, 8.4 | 0.9, 1.4 | 0.8, 1.2 | 0.6, 0.9 |
| the site, with each earlier part read by itself | 33, 24 | 29, 44 | 0.5, 1.0 | 0.7, 0.8 |
| **the site, with the parts of a slice read together** | 6.2, 5.6 | 15, 38 | 0.6, 1.0 | 0.5, 0.7 |

So the present costs nothing more. What remains was not profiled. A part counts its hidden readings up to the next hole, and a day in which a source hides any is read source by source for its whole batch.

## What went wrong

- A part's pauses need no vouching, so I skipped counting the readings beyond its end. But timelines count stored readings by their numbers, and need that count. The twin found 6,725 readings where there were 6,144.
- A part outside the range opens no source, and so forgot its broken limit. It now asks the shard for the extremes alone.
- The flag that keeps notes from earlier clients was set only for answers about series. The released `lacuna query` called an answer with a void damaged. Only running that program showed it.
- A stand-in holds its machine's readings under another name, and would have counted beside a replacement. Such a one now shares the machine's voids.

## What is left

The store keeps one least and one greatest value for each source, so a voided reading still breaks its limit. A released relay that looks up a resent sample in voided time finds none, and may retract that slot. That shows only after a reversal, as unknown time.
