package promapi_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/wire"
)

var untidySeeds = flag.Uint64("untidy-seeds", 2, "untidy archives whose answers are compared with possible histories")

// untidy is the fixture's machines with many terms, of which some are planned, and with retractions and intervals.
// It is about an hour after they started.
type untidy struct {
	*archive
	random    *rand.Rand
	disks     []*memfs.FS
	terms     [][]wire.Machine // of each machine
	retracted [][]wire.Span
	redrawn   func() []*source
}

const untidyMinutes = 64

func startUntidy(t *testing.T, seed uint64) *untidy {
	u := &untidy{random: rand.New(rand.NewPCG(seed, 28))}
	behind := time.Since(time.UnixMilli(*minuteAt(untidyMinutes)))
	cluster := nodetest.Start(t, 3, func(cfg *node.Config) {
		u.disks = append(u.disks, memfs.New())
		cfg.FS, cfg.Now = u.disks[len(u.disks)-1], func() time.Time { return time.Now().Add(-behind) }
	})
	u.archive = &archive{native: cluster.Client(), sources: history()}
	for _, s := range u.sources {
		u.declareTerms(t, s.machine)
	}
	var lost, sent wire.Write
	lost, u.redrawn = lose(u.random, u.sources)
	for _, run := range lost.Runs {
		if n, _ := slices.BinarySearch(run.Times, *minuteAt(untidyMinutes - u.random.IntN(2))); n > 0 {
			run.Times, run.Values = run.Times[:n], run.Values[:n]
			sent.Runs = append(sent.Runs, run)
		}
	}
	u.write(t, sent)
	for i := range u.disks { // which puts the readings into files
		cluster.Stop(i)
		cluster.Start(i)
		cluster.WaitReady()
	}
	u.native = cluster.Client()
	return u
}

func (u *untidy) declareTerms(t *testing.T, first wire.Machine) {
	stream := first.Streams["load"]
	stream.Interval = period * wire.Duration(1+u.random.IntN(2))
	first.Term, first.Streams = 1, map[string]wire.Stream{"load": stream}
	terms := []wire.Machine{first}
	for at := 20 + u.random.IntN(30); at < untidyMinutes+15; at += 1 + u.random.IntN(9) {
		next := wire.Machine{Name: first.Name, Site: first.Site, Term: len(terms) + 1, Since: minuteAt(at), Labels: map[string]string{}}
		maps.Copy(next.Labels, terms[len(terms)-1].Labels)
		if u.random.IntN(2) == 0 {
			next.Labels["rack"] = fmt.Sprint("r", u.random.IntN(3))
		}
		terms = append(terms, next)
	}
	for _, m := range terms {
		u.declare(t, m)
	}
	var spans []wire.Span
	for range u.random.IntN(3) {
		from := *minuteAt(30) + u.random.Int64N(60)*period
		spans = append(spans, wire.Span{From: from, To: from + (1+u.random.Int64N(4))*period})
		u.declare(t, wire.Machine{Name: first.Name, Retracted: map[string][]wire.Span{"load": spans[len(spans)-1:]}})
	}
	u.terms, u.retracted = append(u.terms, terms), append(u.retracted, spans)
}

// possible draws a history that the archive cannot tell from the true one, with a source for each set of labels.
func (u *untidy) possible() (series []*source) {
	for i, whole := range u.redrawn() {
		for j := len(whole.times) - 1; j >= 0; j-- {
			switch at := whole.times[j]; {
			case !slices.ContainsFunc(u.retracted[i], func(s wire.Span) bool { return s.From <= at && at < s.To }):
			case u.random.IntN(3) == 0:
				whole.times, whole.values = slices.Delete(whole.times, j, j+1), slices.Delete(whole.values, j, j+1)
			default:
				whole.values[j] = 100*u.random.Float64() - 20
			}
		}
		terms := u.terms[i]
		rackAt := func(t int64) (rack string) {
			for _, m := range terms {
				if *cmp.Or(m.Since, m.Start) <= t {
					rack = m.Labels["rack"]
				}
			}
			return rack
		}
		seen := map[string]bool{}
		for _, m := range terms {
			rack := m.Labels["rack"]
			if seen[rack] {
				continue
			}
			s := &source{machine: m, whole: whole, has: func(t int64) bool { return rackAt(t) == rack }}
			for j, at := range whole.times {
				if s.has(at) {
					s.times, s.values = append(s.times, at), append(s.values, whole.values[j])
				}
			}
			seen[rack], series = true, append(series, s)
		}
	}
	return series
}

// unluckily asks while some reads fail, and again without that if it gets no answer.
func unluckily[T any](u *untidy, ask func() (T, error)) (T, error) {
	setFault := func(fault func(memfs.Op, string) error) {
		for _, disk := range u.disks {
			disk.SetFault(fault)
		}
	}
	setFault(func(op memfs.Op, _ string) error {
		if op == memfs.OpRead && rand.IntN(4) == 0 {
			return vfs.ErrNoDescriptor
		}
		return nil
	})
	answer, err := ask()
	if setFault(nil); err != nil {
		return ask()
	}
	return answer, nil
}

// checkExpression asks for a range that ends after the present, or for the newest instant that has settled.
func (u *untidy) checkExpression(t *testing.T, expr string) {
	x := wire.Expression{Expr: expr}
	if u.random.IntN(4) > 0 {
		x.From, x.To, x.Step = *minuteAt(42)+7000, *minuteAt(untidyMinutes + 3), 97*wire.Second
	}
	answer, err := unluckily(u, func() (*wire.Evaluation, error) { return u.native.Evaluate(t.Context(), x) })
	r := v1.Range{Start: time.UnixMilli(x.From), End: time.UnixMilli(x.To), Step: time.Duration(x.Step) * time.Millisecond}
	if x.Step == 0 && err == nil {
		r.Start = time.UnixMilli(answer.Times[0])
	} else if x.Step == 0 {
		r.Start = time.UnixMilli(*minuteAt(untidyMinutes - 5))
	}
	for range 3 {
		truth, _, refusal := prometheusOn(t, u.possible(), expr, r)
		if refusal != nil || x.Step == 0 && wire.HasCode(err, wire.CodeInvalid) {
			continue
		}
		if err == nil {
			maps.DeleteFunc(truth, func(p point, _ float64) bool { return !slices.Contains(answer.Times, p.time) })
			err = allow(pointsOfAnswer(answer), truth)
		}
		if err != nil {
			t.Fatalf("%+v: %v", x, err)
		}
	}
}

// spent returns the seconds of a range in which the series with some labels were in service and were on, and the
// integral of their sum.
func spent(world []*source, group map[string]string, from, to int64) (life, on, integral float64) {
	for _, s := range world {
		if slices.ContainsFunc(slices.Collect(maps.Keys(group)), func(name string) bool { return s.labels().Get(name) != group[name] }) {
			continue
		}
		for _, level := range s.levels() {
			seconds := float64(max(min(level.T+period, to)-max(level.T, from), 0)) / 1000
			if s.has(level.T) {
				life += seconds
			}
			if !math.IsNaN(level.F) {
				on, integral = on+seconds, integral+seconds*level.F
			}
		}
	}
	return life, on, integral
}

func (u *untidy) checkReportAndLevel(t *testing.T) {
	q := wire.AvailabilityQuery{Metric: "load", From: *minuteAt(0) + u.random.Int64N(120*period)}
	q.To, q.By = q.From+1+u.random.Int64N(120*period), [][]string{nil, {"rack"}, {"site"}, {"machine", "rack"}}[u.random.IntN(4)]
	report, err := unluckily(u, func() (*wire.Availability, error) { return u.native.Availability(t.Context(), q) })
	if err != nil {
		t.Fatalf("%+v: %v", q, err)
	}
	level, err := unluckily(u, func() (*wire.Answer, error) {
		return u.native.Query(t.Context(), wire.Query{Metric: "load", From: q.From, To: q.To, By: q.By, Then: "integral"})
	})
	if err != nil {
		t.Fatalf("%+v: %v", q, err)
	}
	world := u.possible()
	for _, g := range append(report.Groups, wire.AvailabilityGroup{Shares: report.Total}) {
		life, on, _ := spent(world, g.Labels, report.From, report.To)
		least := float64(g.Reporting + g.Lost)
		if !(math.Abs(g.Seconds-life) < 1e-6 && least-1e-9 <= on/life && on/life <= least+float64(g.Unknown)+1e-9) ||
			math.Abs(least+float64(g.Unknown+g.Off)-1) > 1e-9 || min(g.Off, g.Lost, g.Unknown, g.MayFill, g.GivenUp) < -1e-9 {
			t.Fatalf("%+v: got %+v, but it may have been on for %v of %v seconds", q, g, on, life)
		}
	}
	for _, s := range level.Series {
		if _, _, integral := spent(world, s.Labels, q.From, q.To); s.Lower[0]-1e-6 > integral || integral > s.Upper[0]+1e-6 {
			t.Fatalf("%+v: got %+v, but it may have been %v", q, s, integral)
		}
	}
}

func TestUntidyAnswersAllowEveryPossibleHistory(t *testing.T) {
	t.Parallel()
	for seed := range *untidySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			u := startUntidy(t, seed)
			for i := range 120 {
				if u.checkExpression(t, writer{u.random}.vector(u.random.IntN(3))); i%3 == 0 {
					u.checkReportAndLevel(t)
				}
			}
		})
	}
}
