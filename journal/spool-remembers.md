# A spool remembers every listing, and what it has seen

Outside tests of the fourth version found 21 ways in which an agent or relay lost saved readings, or let a total be complete without
what it had seen. Each has a file in `bugs/`. This is what the mends share. [A later entry](seen-and-declared.md) has what came next, and mends some of what is open here.

## What changed

| change | ends |
|---|---|
| Every listing is stored. `lostOf` compares it with the present one, field by field, for idle sources too | five finds after a restore, and an undone take-back |
| Kept readings are doubted where they were deleted | a failed write, a `chmod`, a kill within a write |
| A **spell** says from which slot a source has another site or other labels, and holds its readings | changes without a link, and in a new spool |
| A scrape that does not count leaves a tail with its own labels and metrics | full spools, relabelled targets |
| A source has the caller's name and the archive's | exporters that swapped names, also after a lost spool |
| A stream returns like a machine | dropped scrapes of a retired target |
| `wire.Refused` | what a quota hid |

## What went wrong on the way

- **Storing every listing stopped a large relay on a full disk.** One commit of thousands of listings made a file of several megabytes, and a
  full disk can reuse only files of one. Listings now go in small commits, and so do the sources when the stamp is mended. I changed both at once, so I do not know which it was.
  No Go test saw it; a script from an earlier round did.
- **More to restate meant more to refuse.** One imported stream that a write token may not declare kept the lost terms out with it.
- **Each start looked like a break.** The first write learns of the archive's last one, so inquiries waited for an audit that had no cause.
- **A spell that waited starved the dispute that was to end it.** A source is on one list of chores at a time.
- **The archive takes a `waiting` with a term for a listing's,** and applies it only to the first term if readings also wait before the start. It takes a second entry, without a term.
- I put two failing seeds of the world down to stand-ins, and allowed those. They failed again. The readings were waiting for `machines admit`, which the
  world did not run after a change of labels. It does now, and the allowance is gone.

## Tests against an outside truth

One test logs every sample of a producer whose labels, site, exporters, selectors and link change at random, and holds each total against the log before
anything is admitted. The other compares a restored archive with the lost one. They found four bugs in mends whose own tests all passed:

- a stream that began before a move, without a link, was declared only from the move;
- a relay that restarted before its first scrape got a term with its *earlier* flags;
- an added metric had no tail while its readings waited to be admitted;
- a restated stream began with its term, and not at its own start.

At first I fed two archives from two agents. Their terms began up to a slot apart, so their answers differed with no loss at all. And a bucket without a source has NaN for bounds,
which my first check let pass. Sixty seeds of each now pass. Of the four in CI, one and three fail on the fourth version.

## Four seeds of the world

| list | verdict |
|---|---|
| `first-term-is-lost-with-its-stream` | mended by storing every listing |
| `retirement-races-a-term` | a real race, mended |
| `open/scrape-in-a-used-slot-is-not-set-aside` | Until a shorter period has its term, an agent measures more often than it has slots, and keeps one reading in each. The world allows that only for readings that count. I read it as the world's fault; nobody else has checked |
| `open/new-spool-writes-between-two-restores` | A new spool begins an epoch in the slot of a reading that only the second backup has. Open |

None of the four was tried on real programs.

## Not mended

**A clock that is steadily off.** I made no new attempt. Retracting what is over a period ahead would cost true readings wherever clocks differ by seconds, and
[the earlier attempt](bugs/steadily-fast-clock-shifts-readings.md) failed on nodes that are themselves behind.

**`unnamed@SITE` after a quota.** It keeps a total incomplete after the refused sum has been declared. I tried leaving it out where the archive has been told what it
refused. The world then found bounds of 0 to 64 for 87, so its tail covers something that the later declaration does not. I undid that, and did not find the cause.

## Cost

`BenchmarkUpdate`, in milliseconds, on 32 cores with nothing else running:

| | runs | median |
|---|---|---|
| 0db567d4 | 2.35, 2.63, 2.38 | 2.38 |
| with all these mends | 2.58, 2.40, 2.48 | 2.48 |

That is within the spread. I did not measure the mends one by one, nor these: a listing on disk for each machine, outside `--spool-size`; one more listing of
all machines at each start; and a commit for each tick of a relay whose spool is full.

With a write token, labels that change without a link now need `machines admit`. Retiring a stream that is still fed no longer silences it.
