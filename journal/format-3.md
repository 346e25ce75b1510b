# Format 3, designed once

This is the design. [The manual](../docs/internals/format-3.md) has the bytes as they were built, and [another entry](format-3-bytes.md) says where and why those differ. Series, month files and backups are not built.

**Measured** means run in `internal/lab/holdtrial`, in the commit "Try two ways to store series, and long holds and floats in format 3" (e58aee3c).
The next commit removes it. Its `write.go`, `read.go`, `sweep.go` and `kernels_amd64.s` are a working model of the tiles and their scan.
The figures for the mix, and the five metrics' bytes, are from earlier runs of that prototype, before holds and floats were added.
All else is **reasoned**. That includes the layouts as a whole, which join records that were measured apart.

## The problem

With 52 billion readings, questions are answered from three caches that miss, crowd out the file cache, and are empty after a start. A prototype that scans files where they lie
takes 9.9 ms for a level question of the mix and 18.9 for `over`, in 1.27 times the disk. But it knew only whole numbers, one file a day, and holds of one period.
A format is dear to change, so it must also serve what comes next.

| need | what it asks of the files | |
|---|---|---|
| long holds | Totals of **chains**, and each chain's last value. No hold is in a total, so parts add up | measured |
| unrounded floats | A second kind of group, lane by lane, with the same hourly figures and totals | measured |
| exact sums | Integers where readings are short decimals, and `exact.Sum` elsewhere. No stored figure is rounded | measured |
| [series](series-storage.md) | A kind of group whose lanes are named by the file's own list | measured in a simpler form |
| years | An index that need not stay in memory, and room in the manifest for month files | reasoned |
| nightly backups | Each lane's number of readings in the day, and nothing else | reasoned |

Times below are processor ms for all 40,000 machines, by site, for a week. Each is the median of three alternating runs on a machine with a load of about 40 on 32 cores. Runs differed by up to a half.

```sh
mkdir data && holdtrial -build -metrics 1 -days 9
holdtrial -trial holds -days 9; holdtrial -trial floats -days 9; holdtrial -trial chains -days 3
```

## Long holds

A relay declares a period of 5 s, an interval of 30 s and a hold of 45 s. A reading then stands until the next, which may lie in another part, so totals of parts did not seem to add up.

They do, if totals leave out what a part cannot know. A **row** is as wide as the source's usual step. A **chain** is readings of one epoch with consecutive numbers, in consecutive rows, at most one and a half rows apart.
No other part can have a reading among them. In a total, a reading stands until the next of its chain, and a chain's last reading only for its own slot.
The **bridge** is the longest step inside any chain of a group. A total is right for every hold of at least its bridge. What lies between chains is added when the question is asked, from each chain's last value and the source's holes.
With a hold of one period the chains are just the stretches with readings, so plain streams need no second design.

**Checked** against `LevelSource.Stretches` on a million random histories, dealt out to three parts, with marks, epochs, seams and holds of 0 to 9 slots. None differed. With bridges one slot too long, 15% did.

The simulator's `running_jobs`, with its gaps, pauses and jitter, as a relay would declare it:

| way | hourly means | the same at an offset | daily peaks |
|---|---|---|---|
| for comparison, a hold of one period: totals; tiles | 12; 40 | 26; 153 | 22; 169 |
| every reading, one by one | | | 2,745 |
| tiles, with a vector for the lanes that share a slot in the row | | | 474 |
| **totals of chains** | 59 | 67 | 213 |
| the same files, with a hold of ten intervals | 52 | 67 | 175 |
| the same, where every slice has a late part on every day | 88 | 118 | 185 |
| **with settled hours,** which have what lies between chains too | 19 | not used | 166 |

All ways agreed exactly with brute force on 13 sites, in `observed`, `lower` and `upper`, and for means in the time in holes. Those with holds did not work out `stored` or `missing`, and are scalar Go.

- **Late parts and other holds cost at most twice as much,** and need no other path. The first plan put the hold into the totals, and would have walked every source that has a second part. That is 13 times dearer.
- **Settled hours seemed worth having for sums,** since each chain costs about 40 ns, and a source has 4.5 a day. Once built, [they lost](format-3-bytes.md#settled-figures-lost) to the timelines' holes, which this trial did not try.
- **A wrong guess:** settled hours hardly help peaks. Holds and holes across midnight, and sites of several slices, left 39% of the hours to the slots. A peak of relayed data has six times the slots, and costs ten times a plain one.
- Totals by slot take 0.056 bytes a reading, against 0.016. Masks save only an eighth. Leaving them out for groups of under 48 lanes gives 0.035, and still covers 88% of the lanes.

## Floats and exact sums

The simulator's loads, with noise in every bit. 4,790 machines were scanned, and the times are scaled. Every exact way gave the same sums as adding every reading.

| way | hourly sums | at an offset | daily peaks | bytes a reading |
|---|---|---|---|---|
| whole slices: every reading, added with rounding | 2,440 | 2,750 | | 8.12 |
| every reading, exactly, by `exact.Total` | 3,930 | 3,870 | 4,820 | |
| **the slice's exact totals** | 13 | 166 | 490 | 0.18 more |
| a third of each slice: every reading, exactly | 1,880 | 2,150 | 2,600 | |
| **each lane's exact hourly sums** | 386 | 1,440 | | 0.13 more |
| those as three fixed words | 172 | | | 0.20 more |
| floats first, and exact sums only of slots that may be the peak: rows; **lane by lane** | | | 1,430; 1,620 | 8.12; 8.16 |

- **Floats need stored figures more than whole numbers do.** At 8 bytes a reading, even a scan that rounds takes over 2 s. With totals, sums on the hour cost what whole numbers' do.
- **They need no tiles.** Lane by lane, in today's codec, was 14% slower than rows of floats at an offset and for peaks. It also serves counters too wide for a tile, and series.
- Rounded sums differed from the exact ones in nearly every cell, so no figure may be stored as a float. Sums keep the form of `exact.Sum.Append`. Fixed words are twice as quick, but cannot hold tiny or huge sums. A tag left room for them, and both are built.
- 14% of these floats happen to be short decimals. Scalar code took 24 ns a reading to tell which, and 14 without branches. The vector kernel of `exact.Total` makes a stored mask of them pointless. The writer must use it too: one by one, its sums took 35 ns a reading.
- Exact sums ask for three things, and get them: a sum for each block and hour, each group's places and extremes in its head, and totals at a fixed width. Padding gives that width. Fixed words would take peaks only from 490 ms to 410.
- **What stays slow:** floats selected by labels, at an offset or for peaks. That is 1.5 s for a third of all machines.

## The bytes

[The manual](../docs/internals/format-3.md) has the forms, a part, and its groups of rows, columns and loose readings. A writer streams, and holds only one group and one metric's heads.
A group's sources are of one **cohort**, which is a hint from the catalog: the slice, and later the retention. It is not stored. Readers find groups by their members, so a wrong hint costs only time.

### Series

This was the plan. [What was built](series-files.md) differs.

The room that is left for them is the kind 3, and the last byte of the index, which is the number of metrics of series. Today's program refuses both. Each such metric will have
its sized name there, the sizes of its bodies, heads and contents, and that of its names. They lie after the plain metrics.

A target is a source like any other, in a group of columns without totals. Its values are the scrapes' hashes, and it alone has numbers, times and chains. Its samples are always in the same part.

| record | content |
|---|---|
| names, one for each metric, after its contents | zstd of its series' labels as scraped, sorted, each sized. A series is its place there |
| contents | As above. In place of machine ids it has the stretches of the targets' source ids |
| head | Lists of each lane's target and series; a list of each lane's number of stretches; a list of their beginnings and ends, counted in the target's scrapes in this part; a bit for each lane with a value that is not finite; the records' sizes |
| figures | Four records: sums, areas, least and greatest. Each has, lane by lane, the hours from its first sample to its last, without values that are not finite. In an area a sample stands until the next scrape of its target's chain |
| readings | A record for each hour: for each lane with samples in it, its sized values |

A lane is a target's series, and lanes are in the order of targets. Series have no totals, since questions group them by their labels. The trial had one record of readings and only the sums.
It took 0.74 bytes a sample with six hours in a record, and 0.88 with 20 minutes. Damage to a record of series costs the part all readings and series of that group's targets, so that a scrape is whole or a hole.

### The manifest

It is format 2's, with the version 3, and always with the index's three numbers, which are 0 if there is none. Then come sections, each a `uv` tag and sized bytes. A program refuses a tag that it does not know.
Tag 1 is for month files, and 2 for the horizons of single streams. The version is 3 once any part has format 3. The list of files that peers exchange stays as it is, and so does the saved index.

## When a stored figure may serve

Only `view` decides this, for each source and day. A source's day is **walked**, reading by reading, if it has retracted or doubted time, facts outside its life, or a group whose bridge is longer than its hold.
The head and loose groups are added run by run, and so cost no other reading its place in the totals.

| figure | serves if | otherwise |
|---|---|---|
| a lane's figures and readings | always, for `over`. Sums and counts add up across parts, and so do a lane's extremes | |
| totals and hours | the question wants every lane, in one group of its answer, with `across` of `sum` or `avg`, and none is walked | the wanted lanes' readings give the same chains' level |
| chains, with the source's holes | always, unless it is walked. Chains of all parts and of the head are joined first | |

`stored` comes from the hours, or from the presence in the edge's row. Bounds and `missing` come from the timelines' holes. Totals are never subtracted in floats, so one huge reading spoils no other cell.
No stored figure rests on a declaration, so none is ever rewritten because one changed.

## Years and backups

All of this is reasoned, and none of it changes a part. Build it after the rest.

**Memory.** A part costs the heap its name. Its index, and the contents of its plain metrics, are read at first use, and kept only while its day is among the newest 100. They never change, so nothing can be stale.

**Month files.** A month is 32 days, counted from 1970. Once it is older than those 100 days, a chore writes `month-N-SERIAL` from the files alone, as it does the index. The manifest names it, with the last serial that it covers.
It is never needed: if it is damaged, it is made again. It has parts' framing, and for each cohort two records:

| record | content |
|---|---|
| holes | For each source: the holes that **end** in the month, whole, as `AppendHoles` packs them; a copy of the hole that is open at its end; its extremes; and its readings in each day |
| days | For each day, the areas and extremes of the three levels, with a digest of the holds and limits on which they rest. Parts have no such figures, so the chore must work them out. Five years are then 57 reads for each shard and metric, in place of 1,825 |

- A timeline keeps `sealedTo`, and the sum of the digests of the holes that end by then. `Timeline.Digest` is already a sum over holes by their ends. **So it is the same whatever a replica has sealed,** and pulls keep their messages.
  A digest that begins or ends inside sealed time reads that month.
- A fact before `sealedTo`, or in a hole that begins before it, first loads that source's holes, from the month in which the hole begins. That lowers its `sealedTo`. A failed read is no vote.
  The `days` of its cohort do not serve from there on, until the chore has sealed them again. A start does the same for sources in parts that are newer than their month's file.
- The saved index then has only unsealed holes, so it needs a version 2. A day's expiry reads only the oldest month's holes, and takes extremes from the month files.
- Peaks of a site of several slices still need totals by slot. The sum of its slices' daily peaks rules out some days. Whether that meets a wait of 2 s is not known.

**Retention by stream** ([as built](retention-by-name.md)) puts the retention into the cohort. Expiry then copies the groups that stay, without decoding them. A target's series are in its cohort, so a scrape expires whole.

**Backups** cannot copy parts, since replicas cut the same facts differently, and merges rewrite them. Their unit is a slice's day: its readings, and the holes that end in it.
Its fingerprint is a hash, over its sources, of the id, the readings in that day and `Timeline.Digest` of that day. Facts only grow, so after a barrier an equal fingerprint means equal facts, on any replica. No value is read for it.
Last tails, ends and corrections go with each night's listing.

## The interfaces

`over` questions keep theirs: `Reader.Fold`, `AddSlots`, `AddPanes`, `AddSeries`, `Count` and `Runs`, with the tables of `tile`. Fusing the sweep with the cells, as the prototype does, is a later gain.

```go
package model

// Chain is whole slots in which a source's level is that of stored readings, for any hold of at least their bridge.
type Chain struct {
	Span
	Last float64
}

// AppendChains cuts runs into chains, for rows of a width and lead. It returns the longest step inside any, in slots.
func AppendChains(dst []Chain, runs []Fact, width, lead int64) (_ []Chain, bridge int64)

// Between is Stretches for the time outside some chains, which are in time order.
func (s *LevelSource) Between(dst []Stretch, chains []Chain, holes []Hole, a *Amendments, window Span) []Stretch
```

`internal/store/dayfile` knows bytes alone. Its `Writer` takes a cohort at a time, its `File` keeps the contents, and a `Group` reads one group after another in the same memory.
The signatures of the other packages here are the first plan. The code has today's.

```go
package tile // Table, Slots, Panes and Series each gain this, beside AddPage. A column of -1 is a lane that is not wanted.

func (t *Table) AddGroup(g *dayfile.Group, columns []int16) error

// AddChainAreas and AddChainLevels give, from its readings, what a group's totals would if it had only the lanes of each share.
func AddChainAreas(g *dayfile.Group, shares []int16, slots []int, before [][]exact.Sum) error
func AddChainLevels(g *dayfile.Group, shares []int16, firstSlot int, to []*vector.Sums) error
```

```go
package store

type Options struct {
	Format  func() int // 2 until the features are on, then 3
	Declare func(ids []model.SourceID, dst []dayfile.Declared)
}

func Open(fs vfs.FS, dir string, o Options) (*Shard, error)

// Piece is a group that has some of a batch in a day. It lasts until the next call.
type Piece struct {
	Entry   *dayfile.Entry
	Columns []int16 // of each lane in the batch, or -1
	Alone   bool    // no other part, nor the head, has a fact of its lanes in the day
}

// Pieces also gives the columns that have facts of that day in the head, and in files of older formats.
func (r *Reader) Pieces(i, j int, midnight int64) (pieces []Piece, inHead, inOld tile.Set, _ error)
func (r *Reader) HeadRuns(i int, span model.Span) []model.Fact

// Use opens a piece. An error of read is noted as damage or as a failed read, as those of Fold are.
func (r *Reader) Use(p *Piece, read func(*dayfile.Group) error) error
```

For levels, `view.Cover` applies the table above to a batch, one day at a time. [Levels from the files](levels-from-files.md) tells what was built, and why it has no settled figures.

## Conversion and upgrade

1. **Until the third set of features is on,** a node writes format 2 and a manifest of version 2, so it can go back. The writer of format 2 therefore stays. If a program with that set has been released by then, format 3 needs a fourth.
2. **Keep the scan of format 2, without its cache,** for one more release. Every question of a rolling upgrade runs on it. With all caches cold the mix took 214 ms for levels and 142 for `over`, so about 100 a second can be answered meanwhile.
   Format 1 keeps only its decoder, and is read as runs.
3. **After the switch,** flushes write format 3. The chore that converts format 1 today takes every older part of a day, the newest day first, and writes one part. Merges leave older parts to it, so no page is copied between formats.
4. **Before the commit,** it reads the new file back, compares every fact with the old bit for bit, and runs `Audit`. Repair compares no values, so nothing later would find a mistake. On a difference the old files stay, with a warning.
5. It commits only if its parts are all still there, as now. The facts do not change, so the saved index stays true. A power cut leaves a file that the manifest does not name.
6. The folder grows by a fifth to a third. Before the disk is nearly full the chore waits, takes nothing from the reserve, and `lacuna status` says how much room it needs.
7. The features go on only once every member has the new program, so any peer can read a pulled part. Parts of an older format that come by a pull are converted like the others.

[The store's entry](format-3-store.md) has what conversion costs.

## The proof

**The test that matters most** asks the same questions of the same facts, cut into parts in random ways, with and without each stored figure. The bits must be equal to each other, and to the walk's.
