package tile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

const day = 20_000 * model.Day

// sample is a page, and the runs of each of its sources.
type sample struct {
	bytes  []byte
	at     codec.Location
	ids    []model.SourceID
	runs   [][]model.Fact
	period int64
	span   model.Span
}

func newSample(rng *rand.Rand) *sample {
	s := &sample{period: []int64{100, 1000, 30_000, 83_000}[rng.IntN(4)]}
	slots := min(100+rng.Int64N(1500), model.Day/s.period-2)
	s.span.From = model.Ceil(day, s.period)
	s.span.To = s.span.From + slots*s.period
	w, calm, sameKind := Writer{Day: day}, 8<<rng.IntN(9), rng.Uint64()
	// Values that never change leave a tile almost no bytes, so that nothing hides a look beyond its end.
	steady := sameKind%4 == 0
	for id := range model.SourceID([]int{3, 20, 64, 64}[rng.IntN(4)]) {
		history := facttest.History(rng, id, s.period, s.span.From, int(slots), calm)
		if steady {
			for _, f := range history {
				clear(f.Values)
			}
		} else if rng.IntN(12) > 0 {
			facttest.Walk(rand.New(rand.NewPCG(sameKind, uint64(id/48))), history, 24)
		}
		if runs := slices.DeleteFunc(history, func(f model.Fact) bool { return f.Kind != model.Run }); len(runs) > 0 && w.Add(id, runs, nil) {
			s.ids, s.runs = append(s.ids, id), append(s.runs, runs)
		}
	}
	s.bytes, s.at = w.Finish(nil)
	return s
}

// opened gives the blocks of a page that lies in memory.
type opened struct {
	*Page
	bytes []byte
}

func (o opened) Block(i int) ([]byte, error) {
	offset, size := o.Extent(i)
	return o.bytes[offset : offset+size], nil
}

func columnsOf(p *Page, ids []model.SourceID) (columns []int16) {
	for lane := range p.Len() {
		columns = append(columns, int16(slices.Index(ids, p.Source(lane))))
	}
	return columns
}

// use reads a page in every way, and returns all that it found.
func (s *sample) use(bytes []byte, rng *rand.Rand) (found []any, err error) {
	p, err := openPage(slices.Clone(bytes[:s.at.Directory]), s.at, day)
	if err != nil {
		return nil, err
	}
	blocks := opened{p, bytes}
	for lane := range p.Len() {
		var numbering codec.Numbering
		var r Readings
		if err := errors.Join(p.Number(&numbering, lane), p.Readings(&r, blocks, lane, model.Always)); err != nil {
			return nil, err
		}
		found = append(found, facttest.Readings(numbering.AppendRuns(nil, r.Before, r.Times, r.Values, model.Always), model.Always))
	}
	var table Table
	for stat := Count; stat <= Last; stat++ {
		ids := s.ids
		if rng.IntN(3) == 0 {
			ids = slices.DeleteFunc(slices.Clone(ids), func(id model.SourceID) bool {
				return id != ids[0] && rng.IntN(3) == 0
			})
		}
		columns := columnsOf(p, ids)
		grid := facttest.Grid{From: s.span.From + rng.Int64N(40*s.period), To: s.span.To, Step: s.period/2 + rng.Int64N(s.period<<rng.IntN(11))}
		table.Reset(len(ids), grid.Edges(), stat, s.period)
		if err := table.AddPage(p, blocks, columns); err != nil {
			return nil, err
		}
		n := grid.Len() * table.Stride
		found = append(found,
			fmt.Sprint(table.Count[:n], table.Value[:min(int(stat), 1)*n], table.Time[:int(stat/Last)*n], table.Cut))
		if stat == Sum {
			found = append(found, fmt.Sprint(floats(&table.Sums)))
		}
	}
	columns := columnsOf(p, s.ids)
	series, err := s.series(p, blocks, s.span, Set{rng.Uint64()})
	if found = append(found, fmt.Sprint(series)); err != nil {
		return nil, err
	}
	var slots Slots
	slots.ResetSums(s.span, s.period, make([]int, len(s.ids)), 1)
	err = slots.AddPage(p, blocks, columns)
	return append(found, fmt.Sprint(floats(&slots.Sums[0]))), err
}

func floats(s *vector.Sums) []float64 { return s.Floats(make([]float64, len(s.Units))) }

// series returns the readings of some columns in a span.
func (s *sample) series(p *Page, blocks Blocks, span model.Span, wanted Set) (found [][]facttest.Reading, _ error) {
	var series Series
	columns := columnsOf(p, s.ids)
	series.Reset(span, wanted)
	err := series.AddPage(p, blocks, columns)
	for column := range s.ids {
		found = append(found, facttest.Readings(series.Runs(column), model.Always))
	}
	return found, err
}

// eachKernelSet runs a loop with the portable code, and then with the kernels if the processor has them.
func eachKernelSet(yield func(int) bool) {
	kernels := accelerated
	defer func() { accelerated = kernels }()
	for i := range 2 {
		if accelerated = kernels && i > 0; !yield(i) {
			return
		}
	}
}

func TestKernelsAndPortableLoopsGiveBackWhatWasWritten(t *testing.T) {
	withRows := 0
	for seed := range uint64(40) {
		s := newSample(rand.New(rand.NewPCG(seed, 1)))
		var found [2][]any
		for i := range eachKernelSet {
			if again := newSample(rand.New(rand.NewPCG(seed, 1))); !slices.Equal(again.bytes, s.bytes) {
				t.Fatalf("seed %d: the kernels and the portable loops write different pages", seed)
			}
			var err error
			if found[i], err = s.use(s.bytes, rand.New(rand.NewPCG(seed, 2))); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			for lane, runs := range s.runs {
				if !slices.Equal(found[i][lane].([]facttest.Reading), facttest.Readings(runs, model.Always)) {
					t.Fatalf("seed %d: lane %d comes back changed", seed, lane)
				}
			}
		}
		if !slices.Equal(found[0][len(s.runs):], found[1][len(s.runs):]) {
			t.Fatalf("seed %d: the kernels and the portable loops disagree", seed)
		}
		p, _ := openPage(slices.Clone(s.bytes[:s.at.Directory]), s.at, day)
		if slices.ContainsFunc(p.blocks, func(h head) bool { return h.rows > 0 }) {
			withRows++
		}
	}
	if withRows < 20 {
		t.Errorf("only %d of the pages have rows", withRows)
	}
}

func TestSeriesHaveTheWantedReadings(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 4))
		s, wanted := newSample(rng), Set{rng.Uint64()}
		span := model.Span{From: s.span.From + rng.Int64N(70*s.period), To: s.span.To - rng.Int64N(20*s.period)}
		p, _ := openPage(slices.Clone(s.bytes[:s.at.Directory]), s.at, day)
		got, err := s.series(p, opened{p, s.bytes}, span, wanted)
		if err != nil {
			t.Fatal(err)
		}
		for column, runs := range s.runs {
			if !wanted.Has(column) {
				runs = nil
			}
			same := func(a, b facttest.Reading) bool { return a.Time == b.Time && a.Bits == b.Bits }
			if !slices.EqualFunc(got[column], facttest.Readings(runs, span), same) {
				t.Fatalf("seed %d: column %d comes back changed", seed, column)
			}
		}
	}
}

func TestPagesFillTablesAsTheirRunsDo(t *testing.T) {
	var got, want Table
	eachCohort(t, func(t *testing.T, r *rand.Rand, c *cohort) {
		w := Writer{Day: midnight}
		var sources []int
		c.runs = c.runs[:min(len(c.runs), Lanes)]
		for i, runs := range c.runs {
			if len(runs) > 0 && w.Add(runs[0].Source, runs, nil) {
				sources = append(sources, i)
			}
		}
		if sources == nil {
			return
		}
		bytes, at := w.Finish(nil)
		p, err := openPage(slices.Clone(bytes[:at.Directory]), at, midnight)
		expectNil(t, err)
		for i := range 15 {
			columns, n := c.columns(r)
			edges := c.edges(r)
			got.Reset(n, edges, Stat(i%5), c.period)
			want.Reset(n, edges, Stat(i%5), c.period)
			expectNil(t, got.AddPage(p, opened{p, bytes}, placesOf(sources, columns)))
			c.eachRun(columns, want.AddRun)
			expectSameTables(t, &got, &want, c.period)
		}
	})
}

func TestSlotsAddUpTheReadings(t *testing.T) {
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 3))
		s := newSample(rng)
		span := model.Span{From: s.span.From + rng.Int64N(70)*s.period, To: s.span.To - rng.Int64N(20)*s.period}
		groups := make([]int, len(s.ids))
		for i := range groups {
			groups[i] = rng.IntN(3) - 1
		}
		p, _ := openPage(slices.Clone(s.bytes[:s.at.Directory]), s.at, day)
		var got, want Slots
		columns := columnsOf(p, s.ids)
		for _, slots := range []*Slots{&got, &want} {
			slots.ResetSums(span, s.period, groups, 2)
		}
		if err := got.AddPage(p, opened{p, s.bytes}, columns); err != nil {
			t.Fatal(err)
		}
		for column, runs := range s.runs {
			for _, r := range facttest.Readings(runs, span) {
				v := math.Float64frombits(r.Bits)
				want.AddRun(column, &model.Fact{Time: r.Time, Step: 1, Values: []float64{v}})

			}
		}
		for slot := range want.Sums[0].Units {
			for g := range 2 {
				if got.Sums[g].At(slot).Add(want.Sums[g].At(slot).Neg()).Sign() != 0 {
					t.Fatalf("seed %d, slot %d: got %v, want %v", seed, slot, got.Sums[g].At(slot), want.Sums[g].At(slot))
				}
			}
		}
	}
}

func TestAFinePeriodWithJitterAcrossTheEdgeOfItsStepStillGetsRows(t *testing.T) {
	rng, w := rand.New(rand.NewPCG(1, 4)), Writer{Day: day}
	for id := range model.SourceID(8) {
		run := model.Fact{Source: id, Period: 1, Step: 1, Epoch: day, Seq: 1, Values: make([]float64, 2000)}
		for i := range int64(run.Len()) {
			run.Times = append(run.Times, day+(i+1)*30_000+rng.Int64N(21)-10)
		}
		run.Time = run.Times[0]
		w.Add(id, []model.Fact{run}, nil)
	}
	bytes, at := w.Finish(nil)
	p, err := openPage(bytes[:at.Directory:at.Directory], at, day)
	if err != nil || slices.ContainsFunc(p.blocks, func(h head) bool { return h.width != 30_000 }) {
		t.Errorf("got %v, and blocks %+v", err, p.blocks)
	}
}

// mend makes the checksums of a changed page pass, as far as its directory can be read.
func (s *sample) mend(bytes []byte) {
	directory := bytes[:s.at.Directory-4]
	seal := func() { binary.LittleEndian.PutUint32(bytes[len(directory):], codec.Checksum(directory)) }
	seal()
	p, err := openPage(slices.Clone(bytes[:s.at.Directory]), s.at, day)
	for i := 0; err == nil && i < len(p.blocks); i++ {
		h := &p.blocks[i]
		for at := range len(directory) - 3 {
			if binary.LittleEndian.Uint32(directory[at:]) == h.checksum {
				binary.LittleEndian.PutUint32(directory[at:], codec.Checksum(bytes[h.at:h.at+h.size]))
			}
		}
	}
	seal()
}

// FuzzPage changes a page, and mends the checksums so that the change reaches the decoders and the kernels.
// The portable loops check their bounds, so they panic wherever a kernel would stray.
func FuzzPage(f *testing.F) {
	var samples [4]*sample
	for i := range samples {
		samples[i] = newSample(rand.New(rand.NewPCG(uint64(i), 1)))
	}
	rng := rand.New(rand.NewPCG(5, 5))
	for range 150 {
		f.Add(uint8(rng.Uint32()), uint32(rng.IntN(1<<(6+rng.IntN(11)))), []byte{byte(rng.Uint32())})
	}
	f.Fuzz(func(t *testing.T, which uint8, offset uint32, change []byte) {
		s := samples[int(which)%len(samples)]
		bytes := slices.Clone(s.bytes)
		copy(bytes[int(offset)%len(bytes):], change)
		s.mend(bytes)
		for range eachKernelSet {
			if _, err := s.use(bytes, rand.New(rand.NewPCG(uint64(offset), 2))); err != nil && slices.Equal(bytes, s.bytes) {
				t.Fatal(err)
			}
		}
	})
}

func openPage(directory []byte, at codec.Location, day int64) (*Page, error) {
	p := new(Page)
	return p, p.Open(directory, at, day)
}
