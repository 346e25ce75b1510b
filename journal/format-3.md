# Format 3, designed once

Nothing here is built yet. **Measured** means run in `internal/lab/holdtrial`, in the commit "Try two ways to store series, and long holds and floats in format 3" (e58aee3c).
The next commit removes it. Its `write.go`, `read.go`, `sweep.go` and `kernels_amd64.s` are a working model of the tiles and their scan: start from them.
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
- **Settled hours are worth having for sums.** Each chain costs about 40 ns, and a source has 4.5 a day.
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
- Rounded sums differed from the exact ones in nearly every cell, so no figure may be stored as a float. Sums keep the form of `exact.Sum.Append`. Fixed words are twice as quick, but cannot hold tiny or huge sums. A tag leaves room for them.
- 14% of these floats happen to be short decimals. Scalar code took 24 ns a reading to tell which, and 14 without branches. The vector kernel of `exact.Total` makes a stored mask of them pointless. The writer must use it too: one by one, its sums took 35 ns a reading.
- Exact sums ask for three things, and get them: a sum for each block and hour, each group's places and extremes in its head, and totals at a fixed width. Padding gives that width. Fixed words would take peaks only from 490 ms to 410.
- **What stays slow:** floats selected by labels, at an offset or for peaks. That is 1.5 s for a third of all machines.

## The bytes

`uv`, `sv`, `crc`, **list**, **values**, **times** and **numbers** are those of [format 2](../docs/storage.md). A **record** is some bytes and their `crc`, which is checked at every use.

| form | bytes |
|---|---|
| lanes | For each page of 64 lanes, padded to a multiple of 8: a byte of width (0 to 25, or 32), and numbers that are not negative in that many bits. This is the prototype's `appendList` |
| sums | The byte 0, `uv` places, `uv` factor and a list, if all are such integers; or the byte 1 and each as `exact.Sum.Append` writes it. Other tags are refused |

### A part

`LCNPART` and the byte 3. Then, for each metric in order, its groups' **bodies**, their **heads**, and its **contents**. Then the same for each metric of series. Then the index, four bytes of its size, and its `crc`.
So a writer streams, and holds only one group and one metric's heads. A wide question gets a metric's heads in one read.

| record | content |
|---|---|
| index | `sv` day; `uv` metrics, and for each `uv` id less the previous, and `uv` sizes of its bodies, heads and contents; `uv` metrics of series, and for each its sized name, those three sizes, and that of its names |
| contents | `uv` groups. For each: a byte of kind; a byte of flags (1 totals, 2 settled); `uv` period, bridge in slots, readings, size of its body and size of its head; `uv` stretches of machine ids, each `uv` first less the previous end, and `uv` length. With totals, the day's area as a sum. If settled, eight bytes of digest, and the day's row of the settled record |

A **group** is up to 256 lanes, in the order of their ids, of one metric, cohort, period, beat and kind. It has at most 2²¹ readings, unless it is one loose lane. A source has one lane in a part.
The **cohort** is a hint from the catalog: the slice, and later the retention. It is not stored. Readers find groups by their members, so a wrong hint costs only time.

The **beat** is format 2's `chooseBeat`, with a width of at least 1 s. The width and the lead must be whole periods. A lane has at most one reading in each row. A **block** is an hour of rows if that is a whole number and at least 60, and otherwise 120 rows.
Blocks begin at row 0, so to a scan a lead only moves all edges. Totals and settled hours go by slots and true hours.

| kind | for lanes that |
|---|---|
| 0, rows | have a beat, and are integers below 2³⁸ under the group's places and factor, with heights below 2³¹ / the rows of a block. A height is the integer less the lane's base, or 0 for no reading |
| 1, columns | have a beat, and any other values, or more than 2 + readings / 4 changes that need a large patch |
| 2, loose | have no beat, more than 2 + readings / 4 chains, or only marks |
| 3, series | are series of targets |

### Rows and columns

The **head** has `uv` width and lead; lists of each lane's readings, phase in the row, and reach of jitter; a list of the sizes of the body's records; and then

- for rows: `uv` places and factor, a list of bases, 16 signed bytes of common changes, a byte that is 1 if tiles are dense, and as lanes the heights' sum (its low 24 bits, and the rest), least and greatest;
- for columns: the lanes' sums, and their least and greatest as values.

The **body** has these records, in this order. An absent one has the size 0. What a level needs comes first, so that one read gets it.

| record | rows | columns |
|---|---|---|
| hours | With totals: a list of the readings in each hour, and the 24 areas as sums. An area is value × slots | the same |
| settled | See below | the same |
| edges | Lists of each lane's first and last slot with a reading, and of its last height | with values for heights |
| chains | A list of each lane's number of chains. Then, lane by lane in time order, lists of first slot, of slots, and of last height | with values for heights |
| totals | One record: for each of 25 hour marks the level and the area before it, as int64; a byte of width, 1 or 2; each slot's change; and eight bytes of change × 2¹⁶ + slot for each that is wider | 24 records: for each slot, the area from midnight to its end, as `Append` writes it, padded with zeros to the record's longest |
| figures | Four records, of sums, absent rows, greatest and least. Each has lanes for every block | The same four, with sums, a list, and values, for every block |
| readings | A checkpoint before each block, after every 120 rows inside one, and at the end: the heights of the row before, or of row 0, as lanes. Between them, a record for each tile of up to 60 rows | A record for each block: for each lane, its sized values |
| jitter | A record for each lane with a reach. Under 128 ms: 0 and, coded as in format 2, a byte for each row of offset + reach. Otherwise 1, and its times | the same |
| numbers | One record, with each lane's numbers | the same |

A **tile** has, for each page: three uint16 of the bytes of its nibbles, small patches and large patches; those patches; and then a byte for each lane and row if it is dense, or else, unless there are no nibbles, each row's mask and the nibbles.
A small patch is three bytes of change × 2¹² + row × 64 + lane. A large one is two bytes of that place, and an int32. Kernels may read 128 bytes past a record, so buffers have that room.

A group has **totals** if its period is at least 5 s and divides an hour, and it has at least 8 lanes for each slot of a row.

**Settled** figures are the only ones that rest on a declaration. The writer takes each lane's hold and limits from the catalog, and works out what lies between its chains from this part's facts alone.
It takes the time before a lane's first reading and after its last as a tail in which nothing is held. The digest is xxh3 of each lane's id, hold, `min` and `max`, as 64-bit words.
A group is settled if it has totals, and no lane's hold is below its bridge; no hold counts as one period. The record has these columns, of 24 hours each:

| columns | form |
|---|---|
| what is added to the areas of `observed`, `lower` and `upper`, without infinite limits | three sums |
| slots with an infinite lower limit; with an infinite upper one; in holes; in full gaps between chains | four lists |
| the least and the greatest of each of the three levels | six sums, which may be infinite |

### Loose groups

The head has a list of each lane's blocks; lists of each block's readings, first time and last time; the blocks' sums, least and greatest; and the records' sizes.
The body has a record for each block, of times and values for at most 4,096 readings, and then the numbers.

### Series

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

### Disk

Summed from measured records. The five simulated metrics take 0.570 bytes a reading in the prototype. Chains and edges add at most 0.008 to its absences, and numbers about 0.01. That is **0.588, or 1.29 times today's, with no room left.**
Relayed `running_jobs` takes about 0.39, against 0.26 today. Floats take about 1.06 times today's. If room is needed, keep a machine's jitter once for all its metrics, which saves about 0.03.

## When a stored figure may serve

Only `view` decides this, for each source and day. A source is **walked**, reading by reading as today, if in that day or within its hold before it:

- it has retracted, doubted or waiting time, or facts outside its life; or
- a group that has it has a bridge longer than its hold, or has loose readings of it.

| figure | serves if | otherwise |
|---|---|---|
| a lane's figures and readings | always, for `over`. Sums and counts add up across parts, and so do a lane's extremes | |
| totals and hours | the question wants every lane, in one group of its answer, with `across` of `sum` or `avg`, and none is walked | the wanted lanes' readings give the same chains' level |
| chains, with the source's holes | always, unless it is walked. Chains of all parts and of the head are joined first | |
| settled sums | totals serve, and `across` is `sum`; the digest equals that of today's holds and unbroken limits; and no other part, nor the head, has a fact of those lanes in that day. For each lane's time before its first reading and after its last, the reader adds the difference between the truth and a tail | chains |
| settled extremes | settled sums serve, the group is all of the answer's group, and that difference is 0 throughout the hour | totals by slot |
| settled slots in full gaps | settled sums serve, and the sources have no interval and a hold of one period. Other holes come from `Timeline.Irregular` and the edges | `missing` comes from the holes, as `Rules.Absent` counts them |

`stored` comes from the hours, or from chains and the phase in the edge's row. `missing` is never added up over hours or days, but for full gaps. Totals are never subtracted in floats, so one huge reading spoils no other cell.
No stored figure is ever rewritten because a declaration changed. It just stops serving.

## Years and backups

All of this is reasoned, and none of it changes a part. Build it after the rest.

**Memory.** A part costs the heap its name. Its index, and the contents of its plain metrics, are read at first use, and kept only while its day is among the newest 100. They never change, so nothing can be stale.

**Month files.** A month is 32 days, counted from 1970. Once it is older than those 100 days, a chore writes `month-N-SERIAL` from the files alone, as it does the index. The manifest names it, with the last serial that it covers.
It is never needed: if it is damaged, it is made again. It has parts' framing, and for each cohort two records:

| record | content |
|---|---|
| holes | For each source: the holes that **end** in the month, whole, as `AppendHoles` packs them; a copy of the hole that is open at its end; its extremes; and its readings in each day |
| days | For each day, the settled row with the time across midnights put right, and its digest. Five years are then 57 reads for each shard and metric, in place of 1,825 |

- A timeline keeps `sealedTo`, and the sum of the digests of the holes that end by then. `Timeline.Digest` is already a sum over holes by their ends. **So it is the same whatever a replica has sealed,** and pulls keep their messages.
  A digest that begins or ends inside sealed time reads that month.
- A fact before `sealedTo`, or in a hole that begins before it, first loads that source's holes, from the month in which the hole begins. That lowers its `sealedTo`. A failed read is no vote.
  The `days` of its cohort do not serve from there on, until the chore has sealed them again. A start does the same for sources in parts that are newer than their month's file.
- The saved index then has only unsealed holes, so it needs a version 2. A day's expiry reads only the oldest month's holes, and takes extremes from the month files.
- Peaks of a site of several slices still need totals by slot. The sum of its slices' daily peaks rules out some days. Whether that meets a wait of 2 s is not known.

**Retention by stream** puts the retention into the cohort. Expiry then copies the groups that stay, without decoding them. A target's series are in its cohort, so a scrape expires whole.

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

```go
package dayfile // internal/store/dayfile: bytes alone. Its errors wrap codec.ErrChecksum, codec.ErrMalformed or the reader's.

type Declared struct {
	Cohort uint64
	Hold   int64
	Limits model.Limits
	Known  bool // if not, the group is not settled
}

func NewWriter(to io.Writer, day int64) *Writer

// AddCohort takes rising sources of one metric. Metrics must rise. Facts yields a source's runs in time order, and then its marks.
func (w *Writer) AddCohort(ids []model.SourceID, declared []Declared, facts func(i int) iter.Seq2[model.Fact, error]) error
func (w *Writer) Copy(g *Group) error
func (w *Writer) Close() (size int64, _ error)

func Open(from io.ReaderAt, size, day int64) (*File, error)
func (f *File) Metrics() []uint32
func (f *File) Contents(metric uint32) ([]Entry, error)

// Entry is a group in the contents. It never changes.
type Entry struct {
	Kind                     Kind
	Period, Bridge, Readings int64
	Members                  []IDs // stretches of source ids
	HasTotals, IsSettled     bool
	Area                     exact.Sum
	Digest                   uint64
	Day                      Settled
}

type Settled struct {
	Added, Least, Greatest                 [3]exact.Sum // observed, lower and upper
	NoLower, NoUpper, InHoles, InFullGaps int64
}

// Group reads one. It reuses its memory, is for one goroutine, and reads its head only when that is needed.
func (g *Group) Open(f *File, e *Entry)
func (g *Group) Head() (*Head, error)
func (g *Group) Fetch(wanted []Record) error    // reads neighbours together, across gaps of up to 4 KiB
func (g *Group) Bytes(r Record) ([]byte, error) // fetches it if need be, and checks it
func (g *Group) Hours(dst *[24]Hour) error      // Hour is Readings and Area
func (g *Group) Settled(dst *[24]Settled) error
func (g *Group) Edges(dst []model.Chain) ([]model.Chain, error) // for each lane, from its first reading to its last
func (g *Group) Chains(visit func(lane int, chains []model.Chain)) error
func (g *Group) AreasBefore(dst []exact.Sum, slots []int) error // from the totals, for rising slots of the day
func (g *Group) AddLevels(to *vector.Sums, firstSlot int) error // likewise
func (g *Group) Facts(runs, marks []model.Fact, lane int, span model.Span) (_, _ []model.Fact, _ error)
func (g *Group) Number(n *codec.Numbering, lane int) error
func (g *Group) Verify() error // every checksum
func (g *Group) Audit(declared []Declared) error // every figure, from Facts, by plain loops
```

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

```go
package view

// Cover says where the levels of a batch come from in one day. Every reading is in exactly one place.
type Cover struct {
	Settled, Totalled []Whole  // groups that one share wants whole
	Cut               []Cut    // other groups, with the share of each lane, or -1
	Head, Walked      tile.Set // columns with runs in the head; columns that no stored figure may serve
}

// Cover applies the table above. Shares has each column's group in the answer.
func (r *Reader) Cover(c *Cover, i, j int, midnight int64, shares []int16, levels []model.LevelSource) error

// Between gives what lies outside the chains of each column that is not walked. It leaves out what settled groups have.
func (r *Reader) Between(c *Cover, window model.Span, visit func(column int, stretches []model.Stretch)) error
```

`Whole` and `Cut` wrap a piece, with the methods of its group that a level needs, so `query` still imports nothing of `store` itself. `Between` looks back for a source's last chain as far as its hold reaches, over several days if need be.
A source with facts in an older format is walked in that day, or goes through `AddPanes` as it does today when totals are absent.

## Conversion and upgrade

1. **Until the third set of features is on,** a node writes format 2 and a manifest of version 2, so it can go back. The writer of format 2 therefore stays. If a program with that set has been released by then, format 3 needs a fourth.
2. **Keep the scan of format 2, without its cache,** for one more release. Every question of a rolling upgrade runs on it. With all caches cold the mix took 214 ms for levels and 142 for `over`, so about 100 a second can be answered meanwhile.
   Format 1 keeps only its decoder, and is read as runs.
3. **After the switch,** flushes write format 3. The chore that converts format 1 today takes every older part of a day, the newest day first, and writes one part. Merges leave older parts to it, so no page is copied between formats.
4. **Before the commit,** it reads the new file back, compares every fact with the old bit for bit, and runs `Audit`. Repair compares no values, so nothing later would find a mistake. On a difference the old files stay, with a warning.
5. It commits only if its parts are all still there, as now. The facts do not change, so the saved index stays true. A power cut leaves a file that the manifest does not name.
6. The folder grows by three tenths. On a full disk the chore waits, takes nothing from the reserve, and `lacuna status` says how much room it needs.
7. The features go on only once every member has the new program, so any peer can read a pulled part. Parts of an older format that come by a pull are converted like the others.

Writing took 11 ns a reading for `running_jobs`. With reading and comparing, a node's 26 billion readings should take about 15 minutes of one core.

## The work

Five pieces, of which no two share a file. In the first 20 minutes each lands its types and signatures from above. `Options.Format` gives 2 until pieces 1 to 3 are whole, so the main branch always works.

| piece | owns | first | then |
|---|---|---|---|
| 1. bytes | `store/dayfile`, `base/codec` | Loose groups with `Facts`, `Number` and `Verify`, by minute 30, so that the store can begin. Then rows and columns | Totals, settled figures, `Audit`, a golden sample. Fuzzing with −0, tiny and huge values, leads, epochs and marks. A flipped byte in each record |
| 2. sweep | `store/tile`, `base/vector` | Move `beat.go` and the coded form to `base/codec`, in new files, since `tile` will import `dayfile`. `AddGroup` through `Facts` and `AddRun`, which stays as the twin in tests. Then the prototype's kernels, each with one in plain Go. Those that unpack lanes and tiles go to `base/vector`, for `dayfile` to use | `AddChainAreas` and `AddChainLevels`. Columns by `exact.Total`, and their peaks by floats first |
| 3. store | the files of `store` itself, `store/cache`, `base/vfs`, `replica`, `node`, `docs/storage.md` | Streaming flushes and merges, `Options`, `Pieces`, `Use`, and `FADV_RANDOM` | Conversion, salvage by group, pulls. Delete the page cache and the stamps once piece 5 has let go of them. Reading ahead after a return |
| 4. levels | `model/chains.go`, `view`, `query/level`, and `levels.go`, `levelcost.go`, `levelcounts.go` and `panes.go` in `query/scan` | `AppendChains` and `Between`, by minute 30, with the trial's random check. Then `Cover`, and levels from totals and chains alone | Settled sums, then settled extremes. Delete the cached days, `load.go`, `derive.go`, `census.go`, `presence.go` and `view/caches.go` |
| 5. proof | the rest of `query` and `query/scan`, `lab`, `e2e`, `docs/performance.md` | Delete the summaries, the warmer and `pagecache.go`. The headline as one command, with relayed data and floats | Conversion in the seeded world, beside late data, expiry, pulls and power cuts. Upgrades from the last release. Reports from chains |

With four, join 3 and 5. If time runs short, leave out the settled extremes, then the totals of columns, then all settled figures. Each has a flag or a size of 0, so the format stays the same, and chains give the same answers.
Series, month files and backups come afterwards. Until then a writer gives 0 metrics of series and no sections.

**The test that matters most** asks the same questions of the same facts, cut into parts in random ways, with and without each stored figure. The bits must be equal to each other, and to the walk's.
