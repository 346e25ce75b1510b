package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// substituted returns a machine with the stream a, which ends after 40 seconds, a target with b and c, and four substitutes.
func substituted(t *testing.T) (v *voiding, substitutes []string) {
	cluster := placement.Found("id", []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, "")
	cluster.Features = placement.DatedFeatures
	v = &voiding{Catalog: Empty().In(cluster), t: t}
	source := func(aside bool, metrics ...string) wire.Stream {
		s := wire.Stream{Period: 1000, Hold: 3000}
		for _, metric := range metrics {
			if s.Target == nil {
				s.Target = &wire.Target{Aside: aside}
			}
			s.Target.Profile = append(s.Target.Profile, wire.Rule{Metric: metric})
		}
		return s
	}
	ended := source(false)
	ended.End = new(int64(voidingStart + 40_000))
	streams := map[string]wire.Stream{"a": ended, "target/x": source(false, "b", "c")}
	for i, s := range []struct {
		wire.Substitute
		metrics []string
	}{
		{wire.Substitute{For: "b"}, nil},
		{wire.Substitute{For: "target/x"}, []string{"b"}},
		{wire.Substitute{For: "target/x"}, []string{"a", "b", "c"}},
		{wire.Substitute{For: "target/x", Streams: []string{"a"}}, []string{"a", "c"}},
	} {
		substitutes = append(substitutes, s.Name(uint64(i)<<32))
		streams[substitutes[i]] = source(true, s.metrics...)
	}
	v.take(wire.Declaration{Machines: []wire.Machine{{Name: "m", Site: "ayr", Start: new(int64(voidingStart)), Streams: streams}}})
	return v, substitutes
}

func (v *voiding) takeIn(name string, fromSecond, toSecond int64) {
	v.take(wire.Correcting([]wire.Correction{
		{Kind: wire.TakenIn, Machine: "m", Metric: name, From: voidingStart + 1000*fromSecond, To: voidingStart + 1000*toSecond},
	}))
}

// giversOf returns the sources that questions have for a metric.
func giversOf(s *Catalog, metric string) (sources []Source) {
	for _, selected := range slices.Concat(s.Select(metric, nil), s.SelectTargets(metric, nil)) {
		sources = append(sources, selected.Sources...)
	}
	return sources
}

func TestWhateverIsTakenInAMetricHasOneSourceAtATime(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		v, substitutes := substituted(t)
		for range 5 {
			from := 5 * rng.Int64N(12)
			v.takeIn(substitutes[rng.IntN(len(substitutes))], from, from+5+5*rng.Int64N(4))
		}
		for _, metric := range []string{"a", "b", "c"} {
			for at := int64(voidingStart); at < voidingStart+80_000; at += 1000 {
				count := func(s *Catalog) int {
					return len(slices.DeleteFunc(giversOf(s, metric), func(source Source) bool { return !source.counts().Contains(at) }))
				}
				if n := count(v.Counted()); n > 1 || n < count(v.Catalog) {
					t.Fatalf("seed %d: %s has %d sources after %d ms, under %v", seed, metric, n, at-voidingStart, v.Corrections("m"))
				}
			}
		}
	}
}

func TestAMetricThatOnlyASubstituteHasIsUnknownWhereThatBreaksOff(t *testing.T) {
	v, _ := substituted(t)
	name := wire.Substitute{For: "new"}.Name(0)
	v.take(wire.Declaration{Backdate: true, Machines: []wire.Machine{{Name: "m", Site: "ayr", Streams: map[string]wire.Stream{
		name: {Period: 1000, Hold: 3000, Start: new(int64(voidingStart))},
	}}}})
	v.takeIn(name, 10, 20)
	v.takeIn(name, 21, 30)
	for second, want := range map[int64]int{9: 0, 19: 1, 20: 1, 21: 1, 22: 1, 31: 1, 32: 0} {
		isAbsent := func(s Source) bool { return !s.counts().Contains(voidingStart + 1000*second) }
		if n := len(slices.DeleteFunc(giversOf(v.Counted(), "new"), isAbsent)); n != want {
			t.Errorf("%d sources after %d seconds, want %d", n, second, want)
		}
	}
}

func TestALongHoleInTheSubstituteOfANewSumIsAHole(t *testing.T) {
	from := func(second int64) wire.Stream {
		return wire.Stream{Period: 1000, Hold: 3000, Start: new(voidingStart + 1000*second)}
	}
	name := wire.Substitute{For: "new"}.Name(0)
	for story, c := range map[string]struct {
		streams map[string]wire.Stream
		until   int64
	}{
		"the sum was dropped": {map[string]wire.Stream{name: from(0)}, 42},
		"the sum gets a term": {map[string]wire.Stream{name: from(0), "new": from(60)}, 80},
	} {
		v, _ := substituted(t)
		v.take(wire.Declaration{Backdate: true, Machines: []wire.Machine{{Name: "m", Site: "ayr", Streams: c.streams}}})
		v.takeIn(name, 10, 20)
		v.takeIn(name, 30, 40)
		for second := range int64(80) {
			isAbsent := func(s Source) bool { return !s.counts().Contains(voidingStart + 1000*second) }
			n := len(slices.DeleteFunc(giversOf(v.Counted(), "new"), isAbsent))
			if n > 1 || (n == 1) != (10 <= second && second < c.until) {
				t.Errorf("%s: %d sources after %d seconds", story, n, second)
			}
		}
	}
}

func TestTheHoleOfASubstituteEndsWithAStreamThatWasDropped(t *testing.T) {
	v, _ := substituted(t)
	name := wire.Substitute{For: "a"}.Name(0)
	v.take(wire.Declaration{Backdate: true, Machines: []wire.Machine{{Name: "m", Site: "ayr", Streams: map[string]wire.Stream{
		name: {Period: 1000, Hold: 3000, Start: new(int64(voidingStart))},
	}}}})
	v.takeIn(name, 10, 20)
	v.takeIn(name, 30, 40)
	v.takeIn(name, 70, 75)
	if slices.ContainsFunc(giversOf(v.Counted(), "a"), func(s Source) bool { return s.counts().Contains(voidingStart + 55_000) }) {
		t.Error("a source stands for the time after the stream's end")
	}
}

func TestOneSubstituteDoesNotCutAnother(t *testing.T) {
	v, substitutes := substituted(t)
	v.takeIn(substitutes[0], 10, 30)
	v.takeIn(substitutes[3], 15, 20)
	if parts := slices.DeleteFunc(giversOf(v.Counted(), "b"), func(s Source) bool { return s.Target != nil }); len(parts) != 1 {
		t.Errorf("the stream's substitute has %d parts", len(parts))
	}
}

func TestATakeInIsNamedForTheOtherMetricsOfASourceThatItCuts(t *testing.T) {
	v, substitutes := substituted(t)
	v.takeIn(substitutes[1], 10, 20)
	names, err := ParseMatchers(`{metric="c"}`)
	if err != nil {
		t.Fatal(err)
	}
	if named := v.Touching(names, nil, model.Span{From: voidingStart, To: voidingStart + 30_000}); len(named) != 1 {
		t.Errorf("the answer names %v", named)
	}
}

// copiedTarget has the metric b for the first 40 seconds.
func copiedTarget(labels map[string]string) wire.Stream {
	target := &wire.Target{Labels: labels, Profile: []wire.Rule{{Metric: "b"}}}
	return wire.Stream{Period: 1000, Start: new(int64(voidingStart)), End: new(int64(voidingStart + 40_000)), Target: target}
}

func TestASubstituteYieldsToACopyWithItsLabels(t *testing.T) {
	v, _ := substituted(t)
	name, rack := wire.Substitute{For: "target/x"}.Name(9<<32), map[string]string{"rack": "r1"}
	aside := copiedTarget(rack)
	aside.Target.Aside = true
	v.take(wire.Declaration{Machines: []wire.Machine{{Name: "m", Streams: map[string]wire.Stream{name: aside, "target/x@2026-01-01": copiedTarget(rack)}}}})
	v.takeIn(name, 10, 30)
	givers := slices.DeleteFunc(giversOf(v.Counted(), "b"), func(s Source) bool {
		return !s.counts().Contains(voidingStart+20_000) || s.FixedLabel("rack") != "r1"
	})
	if len(givers) != 1 {
		t.Errorf("b has %d sources with that label", len(givers))
	}
}

func TestNoSubstituteIsTakenInWhereAHistoryUnderAnotherNameCounts(t *testing.T) {
	v, substitutes := substituted(t)
	v.take(wire.Declaration{Machines: []wire.Machine{{
		Name: "m@2026", Site: "ayr", Labels: map[string]string{wire.HistoryOf: "m"}, Streams: map[string]wire.Stream{"target/x": copiedTarget(nil)},
	}}})
	entries, err := v.PlanTakeIn(v.Machine("m"), 0, func(metric string, in model.Span) (Stored, error) {
		if metric != substitutes[1] {
			return Stored{Holes: []model.Span{in}}, nil
		}
		return Stored{Times: []int64{voidingStart + 10_000, voidingStart + 50_000}}, nil
	})
	if err != nil || len(entries) != 1 || entries[0].From != voidingStart+50_000 {
		t.Errorf("got %v, %v", entries, err)
	}
}

func TestATakeInGoesOnToTheNextReadingOfARivalThatHasCaughtUp(t *testing.T) {
	seconds := func(all ...int64) (times []int64) {
		for _, second := range all {
			times = append(times, voidingStart+1000*second)
		}
		return times
	}
	at := func(from, to int64) []model.Span {
		return []model.Span{{From: voidingStart + 1000*from, To: voidingStart + 1000*to}}
	}
	own := Stored{Times: seconds(10, 12, 14, 16, 18, 20)}
	for name, c := range map[string]struct {
		rival Stored
		want  []model.Span
	}{
		"a pause":            {own, at(10, 14)},
		"no pause":           {Stored{Times: seconds(10, 12, 13, 14)}, nil},
		"no next reading":    {Stored{Times: seconds(10, 12)}, nil},
		"more than the hold": {Stored{Times: seconds(10, 12, 20)}, nil},
		"a retracted pause":  {Stored{Times: own.Times, Retracted: at(13, 14)}, nil},
	} {
		v, substitutes := substituted(t)
		v.takeIn(substitutes[0], 10, 13)
		plan := func() (spans []model.Span) {
			entries, err := v.PlanTakeIn(v.Machine("m"), 0, func(metric string, _ model.Span) (Stored, error) {
				return map[string]Stored{substitutes[0]: own, "target/x": c.rival}[metric], nil
			})
			if err != nil {
				t.Fatal(err)
			}
			for _, entry := range entries {
				spans = append(spans, model.Span{From: entry.From, To: entry.To})
			}
			v.take(wire.Correcting(entries))
			return spans
		}
		if got := plan(); !slices.Equal(got, c.want) {
			t.Errorf("%s: it takes in %v, want %v", name, got, c.want)
		}
		if again := plan(); again != nil {
			t.Errorf("%s: it then takes in %v", name, again)
		}
	}
}
