package scrape

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func sample(t testing.TB, value float64, metric string, labels ...Label) Sample {
	t.Helper()
	series, err := NewSeries(metric, labels...)
	if err != nil {
		t.Fatal(err)
	}
	return Sample{series, value}
}

func TestScrapesComeBackBitForBitInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	odd := []float64{0, math.Copysign(0, -1), 0.1, -7.25, 1 << 51, 1e300, 5e-324, math.Inf(1), math.Inf(-1), math.NaN(), math.Pi}
	var builder Builder
	var scrapes []Scrape
	for range 200 {
		var samples []Sample
		for i := range random.IntN(3) * 100 {
			samples = append(samples, sample(t, odd[random.IntN(len(odd))], fmt.Sprint("m", i%11), Label{"k", fmt.Sprint("\x00\né", i)}))
		}
		built, err := builder.Build(samples)
		random.Shuffle(len(samples), func(i, j int) { samples[i], samples[j] = samples[j], samples[i] })
		shuffled, _ := New(samples...)
		if err != nil || built.Digest() != shuffled.Digest() {
			t.Fatalf("the order changes the digest (%v)", err)
		}
		scrapes = append(scrapes, built)
	}
	read, rest, err := Read(append(Append(nil, scrapes), 7), len(scrapes))
	if err != nil || len(rest) != 1 {
		t.Fatal(err, rest)
	}
	sameBits := func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }
	for i, s := range read {
		series, err := s.List.Check()
		if err != nil || s.List != scrapes[i].List || !slices.EqualFunc(s.Values, scrapes[i].Values, sameBits) || len(Families(series)) != min(len(series), 11) {
			t.Fatalf("scrape %d differs (%v)", i, err)
		}
	}
}

func TestScrapesThatDifferHaveOtherDigests(t *testing.T) {
	seen := map[float64]bool{}
	for _, samples := range [][]Sample{
		{}, {sample(t, 0, "a")}, {sample(t, 1, "a")}, {sample(t, 0, "b")}, {sample(t, 0, "a", Label{"b", "c"})},
		{sample(t, 0, "a"), sample(t, 1, "b")}, {sample(t, 1, "a"), sample(t, 0, "b")},
	} {
		s, _ := New(samples...)
		if seen[s.Digest()] {
			t.Errorf("%v has the digest of another scrape", samples)
		}
		seen[s.Digest()] = true
	}
}

func TestBadSeriesAreRefused(t *testing.T) {
	for want, labels := range map[string][]Label{
		"twice": {{"a", "1"}, {"a", "2"}}, "UTF-8": {{"a", "1\xffb\xff2"}}, "reserved": {{UnseenLabel, "true"}},
		"label names": {{"", "1"}}, "shorten": {{"a", strings.Repeat("x", MaxSeriesBytes)}},
	} {
		if _, err := NewSeries("jobs", labels...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if _, err := New(sample(t, 1, "jobs"), sample(t, 2, "jobs", Label{"a", ""})); err == nil {
		t.Error("a scrape has one series twice")
	}
}

func FuzzRead(f *testing.F) {
	s, _ := New(sample(f, 1.5, "jobs", Label{"account", "atlas"}), sample(f, math.Pi, "load"))
	f.Add(Append(nil, []Scrape{s, {}, s}))
	f.Fuzz(func(t *testing.T, b []byte) {
		scrapes, _, _ := Read(b, 3)
		for _, s := range scrapes {
			if series, err := s.List.Check(); err == nil && len(series) != len(s.Values) {
				t.Errorf("%d series have %d values", len(series), len(s.Values))
			}
		}
	})
}

func TestAProfileGivesTheNarrowestLimits(t *testing.T) {
	inf := math.Inf(1)
	p, err := NewProfile([]Rule{{Pattern: "slurm_.*|up", Except: ".*_info", Min: new(0.0), Max: new(9.0)}, {Metric: "slurm_jobs", Min: new(0.0), TotalMax: new(0.3)}})
	if err != nil {
		t.Fatal(err)
	}
	for metric, want := range map[string]Limits{"slurm_jobs": {0, 9, 0.3, inf}, "up": {0, 9, inf, inf}, "upper": Unlimited, "slurm_info": Unlimited} {
		if got, allowed := p.Limits(metric); got != want || allowed == (want == Unlimited) {
			t.Errorf("%s: got %v and %v", metric, got, allowed)
		}
	}
	jobs, _ := p.Limits("slurm_jobs")
	for want, values := range map[Limits][]float64{jobs: {0.1, 0.2, inf, math.NaN()}, {0, 9, inf, inf}: {0.2, 0.2}, {-inf, 9, inf, inf}: {-2, 2}} {
		if got := jobs.Without(jobs.BrokenBy(values)); got != want {
			t.Errorf("after %v the limits are %v, want %v", values, got, want)
		}
	}
	for _, bad := range []Rule{{}, {Metric: "a", Pattern: "a"}, {Pattern: "a)|(b"}, {Metric: "a", TotalMax: new(1.0)}, {Pattern: strings.Repeat("a{1000}", 20)}} {
		if _, err := NewProfile([]Rule{bad}); err == nil {
			t.Errorf("%+v is taken", bad)
		}
	}
}
