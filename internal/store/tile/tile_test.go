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
	"github.com/lacuna-archive/lacuna/model/exact"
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

func (o opened) Block(i int) (*Block, error) {
	offset, size := o.Extent(i)
	return o.Load(i, o.bytes[offset:offset+size])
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
	var columns Columns
	var table Table
	for stat := Count; stat <= Last; stat++ {
		ids := s.ids
		if rng.IntN(3) == 0 {
			ids = slices.DeleteFunc(slices.Clone(ids), func(id model.SourceID) bool {
				return id != ids[0] && rng.IntN(3) == 0
			})
		}
		columns.Match(p, ids)
		grid := facttest.Grid{From: s.span.From + rng.Int64N(40*s.period), To: s.span.To, Step: s.period/2 + rng.Int64N(s.period<<rng.IntN(11))}
		table.Reset(len(ids), grid.Edges(), stat, s.period)
		if err := table.AddPage(p, blocks, &columns); err != nil {
			return nil, err
		}
		table.Finish()
		n := grid.Len() * table.Stride
		found = append(found,
			fmt.Sprint(table.Count[:n], table.Value[:min(int(stat), 1)*n], table.Time[:int(stat/Last)*n], table.Cut))
		if stat == Sum {
			found = append(found, fmt.Sprint(floats(&table.Sums)))
		}
	}
	columns.Match(p, s.ids)
	series, err := s.series(p, blocks, s.span, Set{rng.Uint64()})
	if found = append(found, fmt.Sprint(series)); err != nil {
		return nil, err
	}
	panes, sums := s.randomPanes(rng)
	if err = panes.AddPage(p, blocks, &columns); err != nil {
		return nil, err
	}
	panes.Finish()
	for _, group := range sums {
		found = append(found, fmt.Sprint(group.Stored, group.Early, panes.Stored))
		for _, sum := range group.Sums {
			found = append(found, sum.Float())
		}
	}
	var slots Slots
	slots.Reset(s.span, s.period, make([]int, len(s.ids)), 1)
	err = slots.AddPage(p, blocks, &columns)
	slots.Finish()
	return append(found, fmt.Sprint(floats(&slots.Sums[0]), slots.Flips)), err
}

func floats(s *vector.Sums) []float64 { return s.Floats(make([]float64, len(s.Units))) }

// randomPanes returns panes that are reset for some buckets, and for two groups of some of the sources.
func (s *sample) randomPanes(rng *rand.Rand) (*Panes, []PaneSums) {
	unit := []int64{1, s.period}[rng.IntN(2)]
	grid := facttest.Grid{
		From: s.span.From + model.Floor(rng.Int64N(90*s.period), unit),
		To:   s.span.To - model.Floor(rng.Int64N(9*s.period), unit),
		Step: model.Ceil(s.period/3+rng.Int64N(s.period<<rng.IntN(12)), unit),
	}
	if rng.IntN(3) == 0 { // whole blocks lie in one pane
		grid.From, grid.Step = s.span.From-s.period-unit, 1000*s.period
	}
	var cuts []int64
	var edges []Edge
	for _, time := range grid.Edges() {
		if cuts = append(cuts, time/s.period, model.Ceil(time, s.period)/s.period); time%s.period > 0 {
			edges = append(edges, Edge{time / s.period, time % s.period})
		}
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	groups, sums, summed := make([]int, len(s.ids)), make([]PaneSums, 2), min(rng.IntN(4), 1)
	for i := range groups {
		groups[i] = rng.IntN(3) - 1
	}
	for i := range sums {
		sums[i] = PaneSums{make([]exact.Sum, summed*(len(cuts)-1)), make([]int64, len(cuts)), make([]int64, len(edges))}
	}
	panes := new(Panes)
	panes.Reset(model.Span{From: grid.From, To: grid.To}, s.period, cuts, edges, groups, sums)
	return panes, sums
}

// series returns the readings of some columns in a span.
func (s *sample) series(p *Page, blocks Blocks, span model.Span, wanted Set) (found [][]facttest.Reading, _ error) {
	var columns Columns
	var series Series
	columns.Match(p, s.ids)
	series.Reset(span, wanted)
	err := series.AddPage(p, blocks, &columns)
	series.Finish()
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

func TestPanesAddUpTheReadings(t *testing.T) {
	suited := 0
	for seed := range uint64(60) {
		s := newSample(rand.New(rand.NewPCG(seed, 5)))
		p, _ := openPage(slices.Clone(s.bytes[:s.at.Directory]), s.at, day)
		var columns Columns
		columns.Match(p, s.ids)
		panes, got := s.randomPanes(rand.New(rand.NewPCG(seed, 6)))
		if err := panes.AddPage(p, opened{p, s.bytes}, &columns); err != nil {
			t.Fatal(err)
		}
		if panes.Finish(); panes.Unsuited {
			continue
		}
		suited++
		_, want := s.randomPanes(rand.New(rand.NewPCG(seed, 6)))

		for column, group := range panes.groups {
			if group < 0 {
				continue
			}
			if n := len(facttest.Readings(s.runs[column], panes.span)); panes.Stored[column] != int64(n) {
				t.Fatalf("seed %d: column %d has %d readings, want %d", seed, column, panes.Stored[column], n)
			}
			for _, r := range facttest.Readings(s.runs[column], panes.Span()) {
				slot, v := r.Time/s.period, math.Float64frombits(r.Bits)
				cut := panes.cutAfter(slot)
				if want[group].Stored[cut]++; panes.summed {
					want[group].Sums[cut-1] = want[group].Sums[cut-1].Add(exact.Of(v))
				}
				for e := panes.edgeFrom(slot); e < len(panes.edges) && panes.edges[e].Slot == slot; e++ {
					if r.Time%s.period < panes.edges[e].Offset {
						want[group].Early[e]++
					}
				}
			}
		}
		for g := range got {
			if !slices.Equal(got[g].Stored, want[g].Stored) || !slices.Equal(got[g].Early, want[g].Early) {
				t.Fatalf("seed %d: got %v, want %v", seed, got[g], want[g])
			}
			for i, sum := range got[g].Sums {
				if sum.Add(want[g].Sums[i].Neg()).Sign() != 0 {
					t.Fatalf("seed %d, pane %d: got %v, want %v", seed, i, sum, want[g].Sums[i])
				}
			}
		}
	}
	if suited < 20 {
		t.Errorf("only %d pages were suited", suited)
	}
}

// The wider the heights, the fewer rows a kernel can add up in its words.
func TestKernelsAddUpTheWidestHeightsOfEachSize(t *testing.T) {
	for size := leastBits; size <= mostBits+1; size++ {
		rng, w := rand.New(rand.NewPCG(uint64(size), 5)), Writer{Day: day}
		s := &sample{period: 30_000, span: model.Span{From: day, To: day + 200*30_000}}
		for id := range model.SourceID(20) {
			run := model.Fact{Source: id, Period: s.period, Step: s.period, Epoch: day,
				Seq: 1, Time: day + int64(id), Values: []float64{0}}
			for range 199 {
				run.Values = append(run.Values, float64(1<<size-2-rng.IntN(2)))
			}
			s.ids = append(s.ids, id)
			w.Add(id, []model.Fact{run}, nil)
		}
		s.bytes, s.at = w.Finish(nil)
		for seed := range uint64(8) {
			var found [2][]any
			for i := range eachKernelSet {
				found[i], _ = s.use(s.bytes, rand.New(rand.NewPCG(seed, 2)))
			}
			if len(found[0]) == 0 || !slices.Equal(found[0][len(s.ids):], found[1][len(s.ids):]) {
				t.Fatalf("%d bits, seed %d: the kernels and the portable loops disagree", size, seed)
			}
		}
	}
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
		var columns Columns
		var got, want Slots
		columns.Match(p, s.ids)
		for _, slots := range []*Slots{&got, &want} {
			slots.Reset(span, s.period, groups, 2)
		}
		if err := got.AddPage(p, opened{p, s.bytes}, &columns); err != nil {
			t.Fatal(err)
		}
		got.Finish()
		for column, runs := range s.runs {
			for _, r := range facttest.Readings(runs, span) {
				v := math.Float64frombits(r.Bits)
				want.AddRun(column, &model.Fact{Time: r.Time, Step: 1, Values: []float64{v}})

			}
			if got.Earliest[column] > want.Earliest[column] || got.Latest[column] < want.Latest[column] {
				t.Fatalf("seed %d: column %d has readings outside its phases", seed, column)
			}
		}
		for slot := range want.Sums[0].Units {
			for g := range 2 {
				if got.Flips[slot] != want.Flips[slot] || got.Sums[g].At(slot).Add(want.Sums[g].At(slot).Neg()).Sign() != 0 {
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
