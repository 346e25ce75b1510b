package tile

import (
	"bytes"
	"flag"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/vfstest"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/model/exact/exacttest"
)

var seeds = flag.Uint64("seeds", 150, "how many random cohorts each test tries")

const midnight = 20_000 * model.Day

func oneOf[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func expectNil(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

// cohort is a day of some sources.
type cohort struct {
	period, interval int64
	span             model.Span
	runs             [][]model.Fact
}

func randomValues(r *rand.Rand) func() float64 {
	if r.IntN(5) == 0 {
		kind := oneOf(r, exacttest.Kinds...)
		return func() float64 { return kind.Draw(r) }
	}
	power, factor := oneOf(r, 1, 1, 100, 1e9), oneOf(r, int64(1), 1, 5, 4096)
	level, reach, calm := oneOf(r, int64(0), -40, 1<<20, 1<<37), oneOf(r, int64(1), 9, 100, 2000), oneOf(r, 1, 5, 500)
	var leap int64
	far := oneOf(r, 1, 1, int64(1<<23))
	return func() float64 {
		if r.IntN(calm) == 0 {
			level += r.Int64N(2*reach+1) - reach
		}
		if r.IntN(200) == 0 {
			leap = r.Int64N(far)
		}
		return float64((level+leap)*factor) / power
	}
}

func randomCohort(r *rand.Rand) *cohort {
	c := &cohort{period: oneOf(r, int64(1), 1000, 5000, 5000, 30_000, 30_000, 30_000, 60_000, 600_000, 7001)}
	c.interval = c.period * oneOf(r, int64(1), 1, 1, 3, 6)
	if c.period == 1 {
		c.interval = oneOf(r, int64(7), 1001, 15_000)
	}
	lanes := oneOf(r, 1, 5, 9, 33, 64, 70, 1+r.IntN(MaxColumns))
	length := min(c.interval*(1+r.Int64N(100_000/int64(lanes+10))), model.Day)
	c.span.From = midnight + oneOf(r, 0, r.Int64N(model.Day-length+1), model.Day-length)
	c.span.To = c.span.From + length
	value, calm, phases := randomValues(r), oneOf(r, 20, 200, 3000), oneOf(r, c.interval, c.interval, 50)
	for lane := range lanes {
		run := model.Fact{Source: model.NewSourceID(1, uint32(lane)), Period: c.period, Epoch: model.Floor(midnight-model.Day, c.period), Seq: 1, Step: c.interval}
		jitter := oneOf(r, 0, 0, min(80, c.interval/4), c.interval/5)
		var runs []model.Fact
		for due, free := model.Floor(c.span.From, c.interval)+r.Int64N(phases)-20, int64(0); due < c.span.To; {
			run.Seq, run.Times, run.Values = run.Seq+int64(run.Len()), nil, nil
			for n := 1 + r.IntN(calm); n > 0 && due < c.span.To; n, due = n-1, due+c.interval {
				time := max(due+r.Int64N(jitter+1), free)
				run.Times, run.Values, free = append(run.Times, time), append(run.Values, value()), model.Floor(time, c.period)+c.period
			}
			if run.Time = run.Times[0]; jitter == 0 {
				run.Times = nil
			}
			if own, ok := run.Within(c.span); ok && r.IntN(5) > 0 {
				runs = append(runs, own)
			}
		}
		c.runs = append(c.runs, runs)
	}
	return c
}

// parts deals the runs out to some parts, and returns the groups of all, with the source in each lane.
func (c *cohort) parts(t testing.TB, r *rand.Rand) iter.Seq2[*dayfile.Group, []int] {
	dealt := make([][MaxColumns][]model.Fact, oneOf(r, 1, 1, 3))
	var ids []model.SourceID
	for i, runs := range c.runs {
		ids = append(ids, model.NewSourceID(1, uint32(i)))
		for _, run := range runs {
			part := &dealt[r.IntN(len(dealt))]
			part[i] = append(part[i], run)
		}
	}
	var files []*dayfile.File
	for p := range dealt {
		var b bytes.Buffer
		w := dayfile.NewWriter(&b, midnight)
		expectNil(t, w.AddCohort(ids, func(i int) iter.Seq2[model.Fact, error] {
			return func(yield func(model.Fact, error) bool) {
				for runs := dealt[p][i]; len(runs) > 0 && yield(runs[0], nil); {
					runs = runs[1:]
				}
			}
		}))
		size, err := w.Close()
		expectNil(t, err)
		var from io.ReaderAt = bytes.NewReader(b.Bytes())
		if size%2 == 0 {
			from, _ = vfstest.Mapped(t, b.Bytes())
		}
		file, err := dayfile.Open(from, size, midnight)
		expectNil(t, err)
		files = append(files, file)
	}
	g := new(dayfile.Group)
	return func(yield func(*dayfile.Group, []int) bool) {
		for _, file := range files {
			entries, err := file.Contents(1)
			expectNil(t, err)
			for i := range entries {
				sources := make([]int, entries[i].Lanes())
				for lane := range sources {
					sources[lane] = int(entries[i].Members.Machine(lane))
				}
				if g.Open(file, &entries[i]); !yield(g, sources) {
					return
				}
			}
		}
	}
}

// edges returns those of some buckets. Some lie at readings, or just after.
func (c *cohort) edges(r *rand.Rand) (edges []int64) {
	step := oneOf(r, c.period, c.interval, model.Hour, model.Hour, model.Day, 1+r.Int64N(2*c.interval), 1+r.Int64N(c.span.Length()))
	from := c.span.From - c.span.Length()/2 + r.Int64N(c.span.Length()*3/2)
	from = model.Floor(from, oneOf(r, 1, 1, c.period, step))
	for i := range 2 + r.Int64N(oneOf(r, int64(2), 30, 200)) {
		edges = append(edges, from+i*step)
	}
	for range oneOf(r, 0, 0, 1, 10) {
		if runs := oneOf(r, c.runs...); len(runs) > 0 {
			run := oneOf(r, runs...)
			edges = append(edges, run.At(r.IntN(run.Len()))+r.Int64N(2))
		}
	}
	slices.Sort(edges)
	return slices.Compact(edges)
}

// columns gives rising columns to some of the sources.
func (c *cohort) columns(r *rand.Rand) (columns []int16, n int) {
	share, spare := oneOf(r, 1, 1, 2, 10), oneOf(r, 0, MaxColumns-len(c.runs))
	for range c.runs {
		if spare > 0 && r.IntN(9) == 0 {
			spare, n = spare-1, n+1
		}
		if columns = append(columns, -1); r.IntN(share) == 0 {
			columns[len(columns)-1], n = int16(n), n+1
		}
	}
	return columns, max(n, 1)
}

func (c *cohort) eachRun(columns []int16, add func(int, *model.Fact)) {
	for i, runs := range c.runs {
		for j := 0; j < len(runs) && columns[i] >= 0; j++ {
			add(int(columns[i]), &runs[j])
		}
	}
}

func placesOf(sources []int, places []int16) (own []int16) {
	for _, source := range sources {
		own = append(own, places[source])
	}
	return own
}

func eachCohort(t *testing.T, test func(*testing.T, *rand.Rand, *cohort)) {
	t.Parallel()
	for seed := range *seeds {
		r := rand.New(rand.NewPCG(seed, 3))
		if !t.Run("", func(t *testing.T) { test(t, r, randomCohort(r)) }) {
			return
		}
	}
}

func sameSum(a, b exact.Sum) bool { return a == b || !a.Less(b) && !b.Less(a) }

func expectSameTables(t *testing.T, got, want *Table, period int64) {
	t.Helper()
	for i := range (len(want.edges) - 1) * want.Stride {
		switch {
		case got.Count[i] != want.Count[i] || want.Count[i] > 0 && !sameSum(got.Figure(i), want.Figure(i)):
			t.Fatalf("statistic %d, bucket %d, column %d: %v of %v readings, want %v of %v",
				want.Stat, i/want.Stride, i%want.Stride, got.Value[i], got.Count[i], want.Value[i], want.Count[i])
		case want.Stat == Last && (got.Time[i] > want.Time[i] || got.Time[i] < model.Floor(want.Time[i], period)):
			t.Fatalf("the last reading is at %d, not in the slot of %d", want.Time[i], got.Time[i])
		}
	}
	for e := 0; e < len(want.edges) && want.Period != 0; e++ {
		for w, unslotted := range got.Unslotted {
			if a, b := got.Cut[e], want.Cut[e]; (a.Early[w]^b.Early[w]|(a.Late[w]^b.Late[w]))&^unslotted != 0 {
				t.Fatalf("statistic %d, edge %d cuts %x, want %x", want.Stat, e, a, b)
			}
		}
	}
}

func TestGroupsFillTablesAsTheirRunsDo(t *testing.T) {
	var got, want Table
	eachCohort(t, func(t *testing.T, r *rand.Rand, c *cohort) {
		groups := c.parts(t, r)
		for i := range 25 {
			columns, n := c.columns(r)
			edges, stat, period := c.edges(r), Stat(i%5), oneOf(r, c.period, c.period, 0)
			got.Reset(n, edges, stat, period)
			want.Reset(n, edges, stat, period)
			for g, sources := range groups {
				expectNil(t, got.AddGroup(g, placesOf(sources, columns)))
			}
			c.eachRun(columns, want.AddRun)
			expectSameTables(t, &got, &want, c.period)
		}
	})
}

func expectSameSeries(t *testing.T, got, want *Series, columns int) {
	t.Helper()
	readings := func(runs []model.Fact) (all [][2]float64) {
		for _, run := range runs {
			for i, v := range run.Values {
				all = append(all, [2]float64{float64(run.At(i)), v})
			}
		}
		slices.SortFunc(all, func(a, b [2]float64) int { return int(a[0] - b[0]) })
		return all
	}
	for column := range columns {
		if a, b := readings(got.Runs(column)), readings(want.Runs(column)); !slices.Equal(a, b) {
			t.Fatalf("column %d has %v, want %v", column, a, b)
		}
	}
}

func TestGroupsGiveTheSeriesOfTheirRuns(t *testing.T) {
	var got, want Series
	eachCohort(t, func(t *testing.T, r *rand.Rand, c *cohort) {
		groups := c.parts(t, r)
		for range 3 {
			columns, n := c.columns(r)
			edges, wanted := c.edges(r), Set{r.Uint64() | r.Uint64(), 1<<64 - 1, r.Uint64(), 0}
			span := model.Span{From: edges[0], To: edges[len(edges)-1]}
			got.Reset(span, wanted)
			want.Reset(span, wanted)
			for g, sources := range groups {
				expectNil(t, got.AddGroup(g, placesOf(sources, columns)))
			}
			c.eachRun(columns, want.AddRun)
			expectSameSeries(t, &got, &want, n)
		}
	})
}

func TestChainsOfSomeLanesAreThoseOfTheirReadings(t *testing.T) {
	const shares = 3
	eachCohort(t, func(t *testing.T, r *rand.Rand, c *cohort) {
		slotOf := func(time int64) int { return int(time/c.period - midnight/c.period) }
		for g, sources := range c.parts(t, r) {
			for i := 0; i < 3 && g.Entry().Kind != dayfile.Loose; i++ {
				of, choices := make([]int16, len(sources)), oneOf(r, []int16{1}, []int16{-1, 2}, []int16{-1, 0, 1, 2})
				for lane := range of {
					of[lane] = oneOf(r, choices...)
				}
				var slots []int
				edges := c.edges(r)
				for _, edge := range edges {
					slots = append(slots, min(max(slotOf(edge), 0), slotOf(midnight+model.Day-1)+1))
				}
				slots = slices.Compact(slots)
				var areas [2][][]exact.Sum
				var levels [2][]*vector.Sums
				for j, n := 0, 1+r.IntN(4000); j < 2*shares; j++ {
					areas[j%2] = append(areas[j%2], make([]exact.Sum, len(slots)))
					levels[j%2] = append(levels[j%2], &vector.Sums{Units: make([]float64, n)})
				}
				expectNil(t, AddChainAreas(g, of, slots, areas[0]))
				expectNil(t, addLinkAreas(g, of, slots, areas[1]))
				expectNil(t, AddChainLevels(g, of, slotOf(edges[0]), levels[0]))
				expectNil(t, addLinkLevels(g, of, slotOf(edges[0]), levels[1]))
				if len(choices) == 1 && g.Entry().HasTotals {
					levels[1][1].Reset(make([]float64, len(levels[1][1].Units)))
					expectNil(t, g.AreasBefore(areas[1][1], slots))
					expectNil(t, g.AddLevels(levels[1][1], slotOf(edges[0])))
				}
				for share := range shares {
					if !slices.EqualFunc(areas[0][share], areas[1][share], sameSum) {
						t.Fatalf("the areas before %v are %v, want %v", slots, areas[0][share], areas[1][share])
					}
					for slot := range levels[0][share].Units {
						if got, want := levels[0][share].At(slot), levels[1][share].At(slot); !sameSum(got, want) {
							t.Fatalf("slot %d has %v, want %v", slot, got.Float(), want.Float())
						}
					}
				}
			}
		}
	})
}

func TestMembersHaveTheSumsOfTheirLanesHoweverFewThoseAre(t *testing.T) {
	eachCohort(t, func(t *testing.T, r *rand.Rand, c *cohort) {
		for g, sources := range c.parts(t, r) {
			for i := 0; i < 10 && g.Entry().Kind == dayfile.Rows; i++ {
				members, columns, n := make([]Member, 1+r.IntN(3)), slices.Repeat([]int16{-1}, len(sources)), int16(0)
				var memberOf []int
				for lane, share := 0, oneOf(r, 1, 10, 30); lane < len(sources); lane++ {
					if r.IntN(share) == 0 {
						memberOf, columns[lane], n = append(memberOf, r.IntN(len(members))), n, n+1
						members[memberOf[n-1]].Lanes.Flip(lane)
					}
				}
				var table Table
				edges := c.edges(r)
				table.Reset(max(int(n), 1), edges, Sum, 0)
				expectNil(t, table.AddGroup(g, columns))
				expectNil(t, SumMembers(g, members, edges, func(sums *MemberSums) { checkMembers(t, sums, &table, memberOf) }))
			}
		}
	})
}

// checkMembers compares sums with a table, given the member of each of its columns.
func checkMembers(t *testing.T, sums *MemberSums, table *Table, memberOf []int) {
	for bucket := range sums.buckets {
		for member := range sums.members {
			readings, sum := sums.At(member, bucket)
			for column, own := range memberOf {
				if at := bucket*table.Stride + column; own == member && table.Count[at] > 0 {
					readings, sum = readings-int64(table.Count[at]), sum.Add(table.Sums.At(at).Neg())
				}
			}
			if readings != 0 || !sameSum(sum, exact.Sum{}) {
				t.Fatalf("member %d has %d readings too many in bucket %d, or another sum", member, readings, bucket)
			}
		}
	}
}
