# Voids and nights, tested

[Voids](voids.md), [nightly backups](nightly-backups.md) and [the last wrong totals](last-wrong-totals.md) were tried from the manual, on real processes. Nights held. Voids had four faults,
all where they meet an older feature.

## What was wrong

| fault | seen | mend |
|---|---|---|
| A replacement's void hid whole slots, of which its rows covered only a part. | Rows for 20 minutes of an hourly stream of 10 left the other 40 at about 0, complete. | The replacement covers whole slots. |
| `restore --one-machine` retracted an overlapped metric, but not its replacement. | One machine counted as 10 and as 21, complete. | Streams are matched by the metric as which they count. |
| Every stand-in shared its machine's voids, even one for a possible clone. | A complete 10 in place of 10 to 19. | Only one that holds the machine's readings does. |
| `lacuna copy` wrote no marks after the refusal `voided`. | Time outside the void stayed unknown. | It writes them, and then reports the refusal. |
| A term with 1,024 streams refused an uncounted tail. | A complete 8 in place of 16. | Tails have room of their own. |

A tail for the rest of each slot would have mended the first alone. But then no replacement of an agent's readings could be complete, since those lie some seconds into their slots. So the
replacement takes the period of what it replaces if its rows fit that. My first version ended the stream before its last mark, which the archive refused. Only a period of 1.5 s showed it.

For the tail, the spool could have held its scrapes until the archive took it. That would have hidden the other metrics too, and the total would have been as wrong meanwhile.

## Two other reports

- `relay --scrape` with only a `--metric` refuses to start. With a `--series` too, the log blamed a sender after 12 s. It now says that `--metric` takes only remote write.
- The waiting samples that a full relay drops are parts of sums that cannot be made. Beside a dead exporter, the live one's parts were all in `NAME_parts` at once. By the code, it also drops parts of
  scrapes that never became whole, and samples that no present `--metric` selects. Their time stays a hole.

## What held

| trial | result |
|---|---|
| 27 random histories of 150 days and 12 nights: late runs, epochs, series, terms, returns, retractions, take-backs, earlier history, voids, replacements, reversals, resets, expiry and prunes | In all 108 pairs, a restored night and a restored file gave the same listing, corrections, readings and answers. Without expiry, so did the archive itself, but that a restore gives some replacements an end. |
| Three backups at once, one of them killed again and again, with a prune, a writer, eight killed nodes and one `--trust-disk` | 99 nights, and none failed. The last had each acknowledged reading with its value. |
| The link to SeaweedFS cut for up to 7 s, 21 times | Backups and the restore waited. Prunes failed cleanly, and each night verified. |
| Site and read tokens | They see only their sites under `/v1/backup`, and get no hashes. |
| Replacements across terms, sites and the horizon; 256 voids; a reset under a replacement; a live agent; a relay that resends into a void | As the manual says. |
| Merging 11 pairs of machines with voids on either side, as one and as two | Voids follow renames, and reversals bring everything back. |

## What is left

- If a site's token is at its quota of streams, a tail is refused like any declaration, and only the log says so.
- After a void, a machine counts as off until its next reading. For hourly rows that was 40 minutes after a void of 10. The manual says so.
- A relay of the third version that resent 40 s into a void retracted them all. That shows after a reversal, as unknown time.
- `machines retire --at last` refuses a machine whose replacement reaches past its own last reading, and names the time to give.
