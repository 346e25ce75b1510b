package sim

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// loaded starts an archive that holds a federation up to settled.
func loaded(t *testing.T, cfg Config, settled int64) (*Federation, *client.Client) {
	t.Helper()
	c := nodetest.Start(t, 3).Client()
	if _, err := Discover(t.Context(), c); !errors.Is(err, ErrNoFederation) {
		t.Fatalf("an empty archive gave %v", err)
	}
	f := newFederation(t, cfg)
	if err := f.Declare(t.Context(), c, f.AllSites); err != nil {
		t.Fatal(err)
	}
	if _, err := f.Load(t.Context(), History{From: f.Start, To: settled, Unruly: true, Order: Random}, ClientSink(c)); err != nil {
		t.Fatal(err)
	}
	return f, c
}

func verifyAll(f *Federation, q client.Query, a *client.Answer, settled int64) error {
	sample, err := f.Sample(q, a, math.MaxInt, rand.New(rand.NewPCG(1, 1)))
	if err == nil {
		_, err = f.Verify(sample, &Oracle{Settled: settled}, math.MaxInt64)
	}
	return err
}

const past = 1767225600000 // 2026-01-01

func TestTheArchiveAgreesWithTheTruth(t *testing.T) {
	const settled = past + 20*Day + 7*Minute
	f, c := loaded(t, Config{Seed: 4, Machines: 150, GapsPerWeek: 100, Streams: []Stream{{RunningJobs, past}, {LoadAverage, past + 17*Day}}}, settled)
	d := dice(1)
	for i := range 300 {
		length := 1 + d.below(pick(&d, Minute, Hour, Day, 3*Day))
		from := pick(&d, past-Hour+d.below(21*Day), settled-d.below(length))
		q := client.Query{
			Metric: string(pick(&d, RunningJobs, LoadAverage)), From: from, To: from + length, Step: client.Duration(1 + length/(1+d.below(30))),
			Match: pick(&d, "", `{site="site001"}`, `{os!="alma9"}`), By: pick(&d, nil, []string{"machine"}, []string{"os", "site"}),
			Over: pick(&d, "avg", "sum", "count", "min", "max", "last"), Across: pick(&d, "sum", "count", "min", "max", "avg"),
		}
		if i >= 150 {
			q.Over, q.Then = "", pick(&d, "", "avg", "integral", "min", "max", "last", "p1", "p50", "p95")
		}
		answer, err := c.Query(t.Context(), q)
		if err != nil {
			t.Fatal(err)
		}
		if err := verifyAll(f, q, answer, settled); err != nil {
			t.Fatalf("%s: %v", q.Values().Encode(), err)
		}
	}

	found, err := Discover(t.Context(), c)
	if err != nil || found.Signature() != f.Signature() || !slices.Equal(found.Streams, f.Streams) {
		t.Fatalf("discovered %+v, %v", found, err)
	}
	if _, err := Establish(t.Context(), c, Config{Machines: 151, Streams: f.Streams}); err == nil {
		t.Error("a second federation was let in")
	}
	if frontier, err := f.frontier(t.Context(), c, settled+Day); err != nil || frontier > settled || frontier < settled-2*Hour {
		t.Errorf("the frontier is %d ms from where loading stopped: %v", frontier-settled, err)
	}
	for _, sites := range [][]*Site{f.AllSites, f.AllSites[1:2]} {
		if unsent, err := f.Unsent(t.Context(), c, sites, settled); err != nil || unsent != settled {
			t.Errorf("%d sites that sent everything must send %d ms again: %v", len(sites), settled-unsent, err)
		}
	}
}

func TestTheArchiveAgreesWithTheTruthAboutRelayedDataAndFloats(t *testing.T) {
	const settled = past + 3*Day + 7*Minute
	f, c := loaded(t, Config{Seed: 4, Machines: 150, GapsPerWeek: 100, Streams: []Stream{{RelayedJobs, past}, {Utilisation, past}}}, settled)
	d := dice(2)
	for i := range 300 {
		length := 1 + d.below(pick(&d, Minute, Hour, Day))
		from := pick(&d, past-Minute, past+d.below(3*Day), past+d.below(3*Day), settled-d.below(length))
		q := client.Query{
			Metric: string(pick(&d, RelayedJobs, RelayedJobs, Utilisation)), From: from, To: from + length, Step: client.Duration(1 + length/(1+d.below(30))),
			Match: pick(&d, "", `{site="site001"}`), By: pick(&d, nil, []string{"machine"}), Across: pick(&d, "sum", "count", "min", "max", "avg"),
		}
		if i%3 == 0 {
			q.Over = pick(&d, "avg", "sum", "count", "min", "max", "last")
		} else {
			q.Then = pick(&d, "avg", "integral", "min", "max", "last", "p95")
		}
		answer, err := c.Query(t.Context(), q)
		if err != nil {
			t.Fatal(err)
		}
		if err := verifyAll(f, q, answer, settled); err != nil {
			t.Fatalf("%s: %v", q.Values().Encode(), err)
		}
	}

	q := client.Query{Metric: string(RelayedJobs), From: past + Day, To: past + Day + Hour, By: []string{"machine"}, Then: "avg"}
	answer, err := c.Query(t.Context(), q)
	if err != nil || answer.InTail == 0 || answer.InGaps != 0 {
		t.Fatalf("silences should be tails: %+v, %v", answer, err)
	}
	whole := &answer.Series[slices.IndexFunc(answer.Series, func(s client.Series) bool { return s.Missing[0] == 0 })]
	whole.Observed[0], whole.Lower[0], whole.Upper[0] = whole.Observed[0]+0.01, whole.Lower[0]+0.01, whole.Upper[0]+0.01
	if verifyAll(f, q, answer, settled) == nil {
		t.Error("a wrong level passed")
	}
	stored, err := c.Query(t.Context(), client.Query{Metric: string(Utilisation), From: past, To: settled, Over: "avg"})
	if err != nil || 2*stored.Stored != f.Delivered(settled) {
		t.Errorf("%d readings are said to be delivered, and one of two metrics has %+v, %v", f.Delivered(settled), stored.Counts, err)
	}
}

func TestWhatOneSiteOwesIsFoundWhileItsFirstMachineIsSilent(t *testing.T) {
	cfg := Config{Seed: 4, Machines: 60, GapsPerWeek: 100, Streams: []Stream{{RunningJobs, past}}}
	f, oracle, settled := newFederation(t, cfg), Oracle{}, past+2*Hour
	first := slices.Collect(f.sourcesOf(f.AllSites[0].Machines[0]))
	for oracle.Cell(first, settled, settled+2*Minute, "", "").Delivered > 0 {
		settled += Period
	}
	f, c := loaded(t, cfg, settled)
	if unsent, err := f.Unsent(t.Context(), c, f.AllSites[:1], settled+2*Minute); err != nil || unsent > settled {
		t.Errorf("sending resumes %d ms after loading stopped: %v", unsent-settled, err)
	}
}

func TestTheFrontierIsFoundWhileTheFirstMachineIsSilent(t *testing.T) {
	cfg := Config{Seed: 4, Machines: 60, Sites: 1, GapsPerWeek: 100, Streams: []Stream{{RunningJobs, past}}}
	f, oracle, settled := newFederation(t, cfg), Oracle{}, past+2*Hour
	first := slices.Collect(f.sourcesOf(f.AllSites[0].Machines[0]))
	for oracle.Cell(first, settled, settled+2*Minute, "", "").Delivered > 0 {
		settled += Period
	}
	f, c := loaded(t, cfg, settled)
	if frontier, err := f.frontier(t.Context(), c, settled+2*Minute); err != nil || frontier > settled {
		t.Errorf("the frontier is %d ms after loading stopped: %v", frontier-settled, err)
	}
}

func TestWrongAnswersAreCaught(t *testing.T) {
	f, c := loaded(t, Config{Seed: 5, Machines: 30, Streams: []Stream{{RunningJobs, past}}}, past+3*Day)
	level := client.Query{Metric: "running_jobs", From: past, To: past + 2*Day, Step: client.Hour, By: []string{"site"}}
	over := level
	over.Over = "avg"
	complete := func(s *client.Series) int { return slices.Index(s.Missing, 0) }
	holed := func(s *client.Series) int { return slices.Index(s.Missing, slices.Max(s.Missing)) }
	judge := func(q client.Query, name string, falsify func(*client.Answer, *client.Series)) {
		answer, err := c.Query(t.Context(), q)
		if err != nil {
			t.Fatal(err)
		}
		falsify(answer, &answer.Series[1])
		if err := verifyAll(f, q, answer, past+3*Day); (err == nil) != (name == "") {
			t.Errorf("over=%s, %q: %v", q.Over, name, err)
		}
	}
	for name, falsify := range map[string]func(*client.Answer, *client.Series){
		"": func(*client.Answer, *client.Series) {},
		"a complete cell that is a little off": func(_ *client.Answer, s *client.Series) {
			b := complete(s)
			s.Observed[b] *= 1.000001
			s.Lower[b], s.Upper[b] = s.Observed[b], s.Observed[b]
		},
		"bounds that leave out the truth": func(_ *client.Answer, s *client.Series) { s.Upper[holed(s)] = s.Lower[holed(s)] },
		"a wrong observed":                func(_ *client.Answer, s *client.Series) { s.Observed[holed(s)]++ },
		"a duplicate":                     func(a *client.Answer, s *client.Series) { s.Stored[complete(s)]++; a.Stored++ },
		"too many missing":                func(_ *client.Answer, s *client.Series) { s.Missing[holed(s)]++ },
		"a false complete":                func(a *client.Answer, _ *client.Series) { a.Complete = true },
		"a misnumbered gap":               func(a *client.Answer, _ *client.Series) { a.Sources[0].Gaps[0].First++ },
		"a forgotten source":              func(a *client.Answer, _ *client.Series) { a.SourceCount-- },
		"a mislabelled series":            func(_ *client.Answer, s *client.Series) { s.Labels["site"] = "elsewhere" },
		"a hidden report": func(a *client.Answer, _ *client.Series) {
			r := a.Sources[0]
			a.Sources = a.Sources[1:]
			addCounts(&a.Counts, client.Counts{Missing: -r.Missing, AtLeast: -r.AtLeast, InGaps: -r.InGaps, InTail: -r.InTail})
		},
	} {
		judge(over, name, falsify)
		judge(level, name, falsify)
	}
	judge(level, "loose bounds", func(_ *client.Answer, s *client.Series) { s.Upper[holed(s)]++ })
	judge(level, "a wrong coverage", func(_ *client.Answer, s *client.Series) { s.Coverage[holed(s)] *= 0.999 })
	judge(level, "an answer to another then", func(a *client.Answer, _ *client.Series) { a.Then = "max" })
}

func TestPersistentlyGivesUpOnlyOnARefusal(t *testing.T) {
	c := nodetest.Start(t, 3).Client()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	w := &client.Write{Runs: []client.Run{{Machine: "undeclared", Metric: "load", Seq: 1, Time: past, Values: []float64{1}}}}
	if err := Persistently(c)(ctx, Delivery{Write: w}); !client.HasCode(err, client.CodeUnknownSource) {
		t.Fatal(err)
	}
}
