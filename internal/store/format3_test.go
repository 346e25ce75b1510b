package store_test

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

const hourly = 24

// hours returns a reading in each hour of a day, from one to before another. The test's catalog has machines 5 and 6
// of every seven in one cohort, and the rest in another.
func hours(machine uint32, day, from, to int64) model.Fact {
	f := model.Fact{Source: model.NewSourceID(1, machine), Period: model.Hour, Step: model.Hour, Epoch: origin,
		Seq: 1 + day*hourly + from, Time: origin + day*model.Day + from*model.Hour}
	for h := from; h < to; h++ {
		f.Values = append(f.Values, float64((h*h+int64(machine))%11))
	}
	return f
}

// fill flushes those hours of 14 machines.
func (r *replica) fill(day, from, to int64) {
	for machine := range uint32(14) {
		r.add(hours(machine, day, from, to))
	}
	must(r.t, r.Flush())
}

func (r *replica) add(facts ...model.Fact) {
	r.Apply(facts)
	r.facts = append(r.facts, facts...)
}

func columnsOf(set tile.Set) (columns []int) {
	for column := range tile.MaxColumns {
		if set.Has(column) {
			columns = append(columns, column)
		}
	}
	return columns
}

func TestPiecesSayWhereEachFactOfADayIs(t *testing.T) {
	r := openOn(t, memfs.New())
	r.format = 2
	r.add(hours(6, 0, 20, 21))
	must(t, r.Flush())
	r.format = 3
	for day := range int64(4) {
		r.fill(day, 0, 20)
	}
	r.add(hours(5, 1, 20, 21))
	must(t, r.Flush())
	mark := hours(12, 3, 22, 22)
	mark.Kind, mark.Seq = model.Mark, 3*hourly+20
	r.add(mark)
	ids := r.Sources()
	reader, err := r.Read(ids, model.Always)
	must(t, err)
	defer reader.Close()
	const first = 1 // the batch lacks machine 0
	for day, want := range []struct{ twice, inHead, inOld []int }{{inOld: []int{5}}, {twice: []int{4}}, {}, {inHead: []int{11}}} {
		pieces, inHead, inOld, err := reader.Pieces(first, len(ids), origin+int64(day)*model.Day)
		must(t, err)
		var all []int
		for _, p := range pieces {
			all = append(all, columnsOf(p.Has)...)
			for lane, column := range p.Columns {
				if int(column) != slices.Index(ids[first:], p.Entry.Source(lane)) {
					t.Errorf("on day %d, source %d has column %d", day, p.Entry.Source(lane), column)
				}
			}
		}
		if !slices.Equal(all, append([]int{0, 1, 2, 3, 6, 7, 8, 9, 10, 4, 5, 11, 12}, want.twice...)) ||
			!slices.Equal(columnsOf(inHead), want.inHead) || !slices.Equal(columnsOf(inOld), want.inOld) {
			t.Errorf("day %d has %v in groups, %v in the head and %v in old files; want %+v", day, all, columnsOf(inHead), columnsOf(inOld), want)
		}
	}
}

func TestEveryByteOfAPartIsGuardedAndCostsAtMostWhatItDescribes(t *testing.T) {
	rng, sound := rand.New(rand.NewPCG(1, 1)), memfs.New()
	peer := openOn(t, sound)
	peer.fill(0, 0, hourly)
	name := filesNamed(sound, ".part")[0]
	_, size := peer.Usage()
	kept := map[int]int{}
	for at := range size {
		fs := sound.Clone()
		r := openOn(t, fs)
		must(t, fs.Damage(name, func(data []byte) []byte {
			data[at] ^= 1 << rng.IntN(8)
			return data
		}))
		if err := r.Scrub(func(int) error { return nil }); !errors.Is(err, store.ErrDamaged) {
			t.Fatalf("with byte %d of %d damaged, the scrub gave %v", at, size, err)
		}
		_, err := r.Salvage()
		must(t, err)
		kept[len(r.Sources())]++
		if r.pull(peer); at%16 == 0 {
			r.verify(rng, origin)
		}
		if r.Digest() != peer.Digest() {
			t.Fatalf("with byte %d damaged, the repair is not whole", at)
		}
	}
	// The open file has its index and contents in memory, so only a group is lost: that of four machines, or of ten.
	if len(kept) != 3 || kept[4] == 0 || kept[10] == 0 || kept[14] == 0 {
		t.Errorf("so many sources were salvaged so often: %v", kept)
	}
}

func TestAFinishedDayBecomesOnePartSoonAndThenAtMostHourly(t *testing.T) {
	r := openOn(t, memfs.New())
	for machine := range uint32(200) {
		r.add(hours(machine, 0, 0, 23))
	}
	const late, quiet = true, false
	for i, step := range []struct {
		minute int64 // after the day's end
		late   bool
		files  int
	}{
		{-15, late, 1}, {-5, late, 2}, {1, quiet, 2}, {5, late, 2}, {6, quiet, 1},
		{15, late, 2}, {16, quiet, 2}, {55, late, 2}, {67, late, 1},
		{1440, late, 2}, {1441, quiet, 2}, {1495, late, 2}, {1550, late, 2}, {1610, quiet, 1},
	} {
		if step.late {
			r.add(hours(uint32(i), 0, 23, hourly))
		}
		must(t, r.Flush())
		for more := true; more; {
			var err error
			more, err = r.Compact(origin + model.Day + step.minute*60_000)
			must(t, err)
		}
		if files, _ := r.Usage(); files != step.files {
			t.Errorf("%d minutes after its end, the day has %d files, want %d", step.minute, files, step.files)
		}
	}
	r.verify(rand.New(rand.NewPCG(1, 1)), origin)
}

// Two groups of one cohort would become one if they were encoded again.
func TestAMergeCopiesTheCohortsThatHaveNoLateReading(t *testing.T) {
	cohorts := uint64(4)
	s, err := store.Open(memfs.New(), "shard", store.Options{
		Format: func() int { return 3 },
		Cohorts: func(ids []model.SourceID, dst []uint64) {
			for i, id := range ids {
				dst[i] = uint64(id) % cohorts
			}
		},
	})
	must(t, err)
	r := &replica{Shard: s, t: t}
	r.fill(0, 0, 20)
	cohorts = 2
	r.add(hours(3, 0, 20, 21))
	must(t, r.Flush())
	for _, now := range []int64{1, model.Day} {
		_, err := r.Compact(now)
		must(t, err)
	}
	r.verify(rand.New(rand.NewPCG(1, 1)), origin)
	reader, err := r.Read(r.Sources(), model.Always)
	must(t, err)
	defer reader.Close()
	pieces, _, _, err := reader.Pieces(0, 14, origin)
	must(t, err)
	var lanes []int
	for _, p := range pieces {
		lanes = append(lanes, p.Entry.Lanes())
	}
	if !slices.Equal(lanes, []int{4, 3, 7}) {
		t.Errorf("the groups have %v lanes", lanes)
	}
}

// expecting counts the bytes that each file is told to expect.
type expecting struct {
	vfs.FS
	bytes *sync.Map
}

type expectingFile struct {
	vfs.File
	bytes *int64
}

func (e expecting) Open(name string) (vfs.File, error) {
	f, err := e.FS.Open(name)
	bytes := new(int64)
	e.bytes.Store(name, bytes)
	return expectingFile{f, bytes}, err
}

func (f expectingFile) Expect(_, size int64) { *f.bytes += size }

func (f expectingFile) Load(goOn func(int64) bool) {
	if size, _ := f.Size(); goOn(size) {
		*f.bytes += size
	}
}

func TestReadingAheadTakesRecentDaysWholeAndKeepsToItsRoom(t *testing.T) {
	fs := memfs.New()
	r := openOn(t, fs)
	for _, day := range []int64{0, 100, 192, 193, 200} {
		r.fill(day+1, 0, hourly)
	}
	shares := func(ctx context.Context, homes int, most int64) (got string) {
		disk := expecting{fs, new(sync.Map)}
		shards := []*store.Shard{openOn(t, disk).Shard}
		store.ReadAhead{
			Homes: shards[:homes], Others: shards[homes:], Now: origin + 201*model.Day, Most: most,
			Totalled: func() {}, Ready: func() {}, Asked: func() bool { return true },
		}.Run(ctx)
		for _, name := range filesNamed(fs, ".part") {
			content, err := vfs.ReadFile(fs, name)
			must(t, err)
			bytes, _ := disk.bytes.Load(name)
			got += cmp.Or(map[int64]string{0: "none ", int64(len(content)): "all "}[min(*bytes.(*int64), int64(len(content)))], "some ")
		}
		return got
	}
	_, size := r.Usage()
	if got := shares(t.Context(), 1, size*39/100); strings.Count(got, "all") != 1 {
		t.Errorf("with room for under two days it read %q", got)
	}
	ended, end := context.WithCancel(t.Context())
	end()
	for got, want := range map[*string]string{
		new(shares(t.Context(), 1, 1<<30)): "none none all all all ",
		new(shares(t.Context(), 0, 1<<30)): "none none some all all ",
		new(shares(ended, 1, 1<<30)):       "none none none none none ",
	} {
		if *got != want {
			t.Errorf("of its days it read %q, want %q", *got, want)
		}
	}
}

// swapped holds a sound part with other readings in place of the one that a conversion writes.
type swapped struct {
	vfs.FS
	other []byte
}

type swappedFile struct{ vfs.File }

func (s swapped) Create(name string) (vfs.File, error) {
	f, err := s.FS.Create(name)
	if err != nil || !strings.HasSuffix(name, ".part") {
		return f, err
	}
	_, err = f.Write(s.other)
	return swappedFile{f}, err
}

func (swappedFile) Write(b []byte) (int, error) { return len(b), nil }

func TestAConversionThatComesOutWrongKeepsTheOriginal(t *testing.T) {
	write := func(format int, first float64) (*memfs.FS, []model.Fact) {
		fs, run := memfs.New(), hours(1, 0, 0, hourly)
		r := openOn(t, fs)
		r.format, run.Values[0] = format, first
		r.add(run)
		must(t, r.Flush())
		return fs, r.facts
	}
	fs, facts := write(2, math.Pi)
	wrong, _ := write(3, math.Nextafter(math.Pi, 4))
	other, err := vfs.ReadFile(wrong, filesNamed(wrong, ".part")[0])
	must(t, err)
	before, r := filesNamed(fs, ".part"), openOn(t, swapped{fs, other})
	if err := r.doChores(); err == nil || !strings.Contains(err.Error(), "differs from its original, which stays; please report this (source") {
		t.Errorf("the conversion gave %v", err)
	}
	must(t, r.doChores())
	if after := filesNamed(fs, ".part"); !slices.Equal(after, before) {
		t.Errorf("the parts went from %v to %v", before, after)
	}
	r.facts = facts
	r.verify(rand.New(rand.NewPCG(1, 1)), origin)
}

func TestAConversionGoesOnBesideFlushesMergesSalvageAndPulls(t *testing.T) {
	eachSeed(t, 12, func(t *testing.T, rng *rand.Rand) {
		facts := facttest.Scatter(rng, histories(rng, 16))
		fs, peer := memfs.New(), openOn(t, memfs.New())
		r := openOn(t, fs)
		r.format = 2
		var begun *store.Chore
		for step, some := range slices.Collect(slices.Chunk(facts, len(facts)/30+1)) {
			if step == 12 {
				r.format = 3
			}
			r.Apply(some)
			peer.add(some...)
			if begun = r.NextChore(1 << 30); begun != nil {
				begun.Prepare(goOn)
			}
			must(t, r.Flush())
			switch rng.IntN(8) {
			case 0, 1:
				_, err := r.Compact(int64(step) * model.Hour)
				must(t, err)
			case 2:
				parts := filesNamed(fs, ".part")
				must(t, fs.Damage(parts[rng.IntN(len(parts))], func(data []byte) []byte { data[len(data)/3]++; return data }))
				_, err := r.Salvage()
				must(t, err)
				r.pull(peer)
			case 3:
				fs, begun = fs.PowerCut(rng), nil
				format := r.format
				r = openOn(t, fs)
				r.format = format
			}
			if begun != nil {
				must(t, begun.Finish())
			}
		}
		must(t, r.doChores())
		r.facts = facts
		if r.verify(rng, origin); r.OldBytes() != 0 || !checkIndex(t, fs) {
			t.Errorf("%d bytes are unconverted, and the folder has %v", r.OldBytes(), fs.Files("shard"))
		}
	})
}

func TestAConversionWaitsForRoom(t *testing.T) {
	room := false
	s, err := store.Open(sampleDisk(t, "testdata/format-2"), "shard",
		store.Options{Format: func() int { return 3 }, MayConvert: func(int64) bool { return room }})
	must(t, err)
	r := &replica{Shard: s, t: t}
	for _, room = range []bool{false, true} {
		_, size := r.Usage()
		if must(t, r.doChores()); r.OldBytes() != map[bool]int64{false: size, true: 0}[room] {
			t.Errorf("with room %v, %d of %d bytes are left", room, r.OldBytes(), size)
		}
	}
}

// cold is a disk of which nothing is ever in the file cache.
type cold struct{ vfs.FS }

type coldFile struct{ vfs.File }

func (c cold) Open(name string) (vfs.File, error) {
	f, err := c.FS.Open(name)
	return coldFile{f}, err
}

func (coldFile) ReadCached([]byte, int64) (filled, waits bool) { return false, true }

func TestOnlyAScanThatKeepsWaitingAsksForItsNextDaysTogether(t *testing.T) {
	const scanned = 40
	fs := memfs.New()
	r := openOn(t, fs)
	for day := range int64(scanned + 5) {
		r.fill(day, 0, hourly)
	}
	// A cold scan waits for its first two days, and then for one in 17.
	for under, want := range map[vfs.FS]int{fs: 0, cold{fs}: scanned - 4} {
		disk, edges := expecting{under, new(sync.Map)}, []int64{origin, origin + scanned*model.Day}
		reader, err := openOn(t, disk).Read(r.Sources(), model.Span{From: edges[0], To: edges[1]})
		must(t, err)
		must(t, reader.Fold(new(tile.Table), 0, 14, edges, tile.Sum))
		reader.Close()
		expected := 0
		for _, bytes := range disk.bytes.Range {
			expected += int(min(*bytes.(*int64), 1))
		}
		if expected != want {
			t.Errorf("%d days were asked for ahead, want %d", expected, want)
		}
	}
}
