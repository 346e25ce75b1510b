package dayfile

import (
	"bytes"
	"io"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact/exacttest"
)

const someDay = 20_000 * model.Day

// cohort is sources of one metric, with the facts of each.
type cohort struct {
	ids   []model.SourceID
	facts [][]model.Fact
}

func (c *cohort) add(id model.SourceID, facts []model.Fact) {
	c.ids, c.facts = append(c.ids, id), append(c.facts, facts)
}

func (c *cohort) each(i int) iter.Seq2[model.Fact, error] {
	return func(yield func(model.Fact, error) bool) {
		for _, f := range c.facts[i] {
			if !yield(f, nil) {
				return
			}
		}
	}
}

func must(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func writeTo(t testing.TB, to io.Writer, day int64, cohorts []cohort) int64 {
	w := NewWriter(to, day)
	for i := range cohorts {
		c := &cohorts[i]
		must(t, w.AddCohort(c.ids, c.each))
	}
	size, err := w.Close()
	must(t, err)
	return size
}

func written(t testing.TB, day int64, cohorts ...cohort) []byte {
	var b bytes.Buffer
	if size := writeTo(t, &b, day, cohorts); size != int64(b.Len()) {
		t.Fatalf("the writer counts %d of %d bytes", size, b.Len())
	}
	return b.Bytes()
}

// eachGroup opens every group of a part in turn, until something fails.
func eachGroup(part []byte, day int64, visit func(*Group) error) error {
	f, err := Open(bytes.NewReader(part), int64(len(part)), day)
	if err != nil {
		return err
	}
	var g Group
	for _, metric := range f.Metrics() {
		entries, err := f.Contents(metric)
		for i := 0; i < len(entries) && err == nil; i++ {
			g.Open(f, &entries[i])
			err = visit(&g)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// inDay leaves the facts of one day.
func inDay(history []model.Fact, day int64) (facts []model.Fact) {
	span := model.Span{From: day, To: day + model.Day}
	for _, f := range history {
		if f.Kind != model.Run && f.Time >= span.From && f.Time < span.To {
			facts = append(facts, f)
		} else if run, ok := f.Within(span); ok {
			facts = append(facts, run)
		}
	}
	return facts
}

// scraped is the history of a source that is read at some interval, with jitter, gaps, pauses, marks and new epochs.
func scraped(r *rand.Rand, id model.SourceID, period, interval, jitter, start int64, n, calm int) (facts []model.Fact) {
	epoch := model.Floor(start, period)
	seq, free := int64(1), epoch
	for due := start + r.Int64N(interval); n > 0; {
		run := model.Fact{Source: id, Period: period, Epoch: epoch, Seq: seq, Step: interval, Values: make([]float64, min(n, 1+r.IntN(calm)))}
		for range run.Values {
			run.Times = append(run.Times, max(due+r.Int64N(jitter+1), free))
			due, free = due+interval, model.Floor(run.Times[len(run.Times)-1], period)+period
		}
		run.Time, seq, n = run.Times[0], seq+int64(run.Len()), n-run.Len()
		if jitter == 0 {
			run.Times = nil
		}
		switch r.IntN(8) {
		case 0:
			continue
		case 1:
			epoch, seq = free, 1
		case 2:
			due += interval * r.Int64N(20)
		}
		facts = append(facts, run)
		if r.IntN(6) == 0 {
			free = max(free, model.Floor(due, period)-period*r.Int64N(3))
			facts = append(facts, model.Fact{Source: id, Kind: model.Mark, Period: period, Step: period, Epoch: epoch, Seq: seq - 1, Time: free})
		}
	}
	return facts
}

// valueMaker returns a way to set the values of histories.
func valueMaker(r *rand.Rand) func([]model.Fact) {
	each := func(next func() float64) func([]model.Fact) {
		return func(history []model.Fact) {
			for _, f := range history {
				for i := range f.Values {
					f.Values[i] = next()
				}
			}
		}
	}
	switch r.IntN(8) {
	case 0:
		return each(facttest.Values(r))
	case 1:
		kind := pick(r, exacttest.Kinds...)
		return each(func() float64 { return kind.Draw(r) })
	case 2:
		return func(history []model.Fact) { facttest.Walk(r, history, 20) }
	case 3:
		odd := pick(r, math.Copysign(0, -1), 0, 1<<51, 1<<38, -(1<<38 - 1), 1e-14, math.SmallestNonzeroFloat64, -math.MaxFloat64)
		return each(func() float64 { return pick(r, odd, odd, odd, 0) })
	}
	power, factor := pick(r, 1, 1, 100, 1e9), pick(r, int64(1), 1, 5, 4096)
	level, reach, calm := pick(r, int64(0), -40, 1<<20, 1<<37), pick(r, int64(1), 9, 100, 3000, 35_000), pick(r, 1, 5, 500)
	return each(func() float64 {
		if r.IntN(calm) == 0 {
			level += r.Int64N(2*reach+1) - reach
		}
		return float64(level*factor) / power
	})
}

// randomCohort returns sources that are mostly alike, with up to about so many readings in all.
func randomCohort(r *rand.Rand, metric uint32, day int64, readings int) (c cohort) {
	period := pick(r, 1, 1000, 5000, 5000, 30_000, 30_000, 600_000, 600_000, model.Hour, model.Day, facttest.OddPeriod(r), facttest.OddPeriod(r))
	interval := period * pick(r, int64(1), 1, 1, 2, 3, 6)
	if period == 1 {
		interval = pick(r, int64(1), 1000, 1001, 15_000)
	}
	lanes := pick(r, 1, 3, 4, 9, 24, 64, 65, 256, 300, 1+r.IntN(256))
	lanes = min(lanes, 1+readings/8)
	n := min(1+r.IntN(readings/lanes), int(model.Day/interval)+2)
	start := max(day-2*interval+pick(r, 0, r.Int64N(model.Day), model.Day-int64(n/2)*interval), 0)
	values, calm := valueMaker(r), pick(r, 3, 40, 40, 3000)
	machine, strays := pick(r, 0, 1000, uint32(math.MaxUint32-3*lanes)), pick(r, 4, 50, math.MaxInt)
	for range lanes {
		machine += pick(r, uint32(1), 1, 1, 3)
		id := model.NewSourceID(metric, machine)
		history := scraped(r, id, period, interval, pick(r, 0, 0, min(80, interval/4), interval/5), start, n, calm)
		if r.IntN(strays) == 0 {
			history = facttest.History(r, id, period, model.Floor(start, period), n, calm)
		}
		values(history)
		if r.IntN(strays) == 0 {
			valueMaker(r)(history)
		}
		if r.IntN(strays) == 0 {
			history = append(history, model.Fact{Source: id, Kind: model.End, Period: period, Step: period, Seq: 1, Time: model.Floor(day+model.Day-1, period)})
		}
		c.add(id, inDay(history, day))
	}
	return c
}

// twin returns another metric of the same machines, which is read at the same times.
func (c *cohort) twin(r *rand.Rand, metric uint32) (other cohort) {
	values := valueMaker(r)
	for i, id := range c.ids {
		id, facts := model.NewSourceID(metric, id.Machine()), slices.Clone(c.facts[i])
		for j := range facts {
			facts[j].Source, facts[j].Values = id, slices.Clone(facts[j].Values)
		}
		values(facts)
		if r.IntN(8) > 0 {
			other.add(id, facts)
		}
	}
	return other
}

// simulated returns some time of a simulated federation, with a cohort for each slice of a site.
func simulated(t testing.TB, machines int, span model.Span, metrics ...sim.Metric) (cohorts []cohort, readings int) {
	for i, metric := range metrics {
		stream := sim.Stream{Metric: metric, Start: someDay - 7*model.Day}
		f, err := sim.New(sim.Config{Seed: 7, Machines: machines, Streams: []sim.Stream{stream}})
		must(t, err)
		for _, site := range f.AllSites {
			for slice := range slices.Chunk(site.Machines, MaxLanes) {
				var c cohort
				for _, m := range slice {
					if src, exists := m.Source(stream); exists {
						readings += c.addSimulated(model.NewSourceID(uint32(i), uint32(m.Index)), src, span)
					}
				}
				cohorts = append(cohorts, c)
			}
		}
	}
	return cohorts, readings
}

func (c *cohort) addSimulated(id model.SourceID, src sim.Source, span model.Span) (readings int) {
	period := sim.Period
	if src.Metric == sim.RelayedJobs {
		period = 5000
	}
	var facts []model.Fact
	for _, s := range src.AppendSpans(nil, span.From/sim.Period, span.To/sim.Period) {
		run := model.Fact{Source: id, Period: period, Step: sim.Period, Epoch: s.Epoch, Seq: s.Seq, Time: src.Time(s.Slot)}
		for slot := s.Slot; src.Jitters && slot < s.End(); slot++ {
			run.Times = append(run.Times, src.Time(slot))
		}
		if !s.Lost {
			run.Values = src.AppendValues(nil, s.Slot, s.N)
			facts, readings = append(facts, run), readings+run.Len()
		}
	}
	c.add(id, facts)
	return readings
}
