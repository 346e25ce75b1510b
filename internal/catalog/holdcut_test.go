package catalog

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestOnlyAHoldThatShortensUnderAProducerIsMarked(t *testing.T) {
	hold := func(hold wire.Duration) map[string]wire.Stream {
		return map[string]wire.Stream{"a": {Period: wire.Second, Hold: hold}}
	}
	first := wire.Machine{Name: "m", Term: 1, Site: "ayr", Start: new(int64(now - model.Day)), Streams: hold(wire.Minute)}
	term := func(since int64, length wire.Duration) []wire.Machine {
		return []wire.Machine{{Name: "m", Term: 2, Since: &since, Streams: hold(length)}}
	}
	whole := term(now-model.Hour, wire.Second)
	whole[0].Site = "ayr"
	for name, c := range map[string]struct {
		features placement.Features
		next     wire.Declaration
		marked   bool
	}{
		"a shorter hold":     {placement.CheckedFeatures, wire.Declaration{Machines: term(now+model.Hour, wire.Second)}, true},
		"a longer one":       {placement.CheckedFeatures, wire.Declaration{Machines: term(now+model.Hour, wire.Hour)}, false},
		"a backdated term":   {placement.CheckedFeatures, wire.Declaration{Machines: term(now-model.Hour, wire.Second), Backdate: true}, true},
		"a listed one":       {placement.CheckedFeatures, wire.Declaration{Machines: whole, Backdate: true}, false},
		"an earlier restore": {placement.CheckedFeatures, wire.Declaration{Machines: whole, Backdate: true, Restored: []wire.Span{{To: now}}}, true},
	} {
		s := founded("a", "b", "c")
		s.cluster.Features = c.features
		s, err := declare(t, s, &wire.Declaration{Backdate: true, Machines: []wire.Machine{first}})
		if err == nil {
			s, err = declare(t, s, &c.next)
		}
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if m := s.Machine("m"); m.Streams[0].FormerHold != int64(one(c.marked))*int64(wire.Minute) || (m.Streams[0].Corrected != nil) != c.marked {
			t.Errorf("%s: got %+v", name, m)
		}
	}
}

func declaredInTurn(t *testing.T, s *Catalog, entries ...wire.Machine) *Catalog {
	t.Helper()
	for _, m := range entries {
		var err error
		if s, err = declare(t, s, &wire.Declaration{Backdate: true, Machines: []wire.Machine{m}}); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

// heldForAMinute returns an inventory with machine m, whose streams are a and b.
func heldForAMinute(t *testing.T) *Catalog {
	s := founded("a", "b", "c")
	s.cluster.Features = placement.CheckedFeatures
	stream := wire.Stream{Period: wire.Second, Hold: wire.Minute, Max: new(wire.Float(64))}
	return declaredInTurn(t, s, wire.Machine{
		Name: "m", Site: "ayr", Start: new(int64(now - model.Day)), Streams: map[string]wire.Stream{"a": stream, "b": stream},
	})
}

func TestAStreamThatReturnsWithAShorterHoldHasItsFormerOne(t *testing.T) {
	s := declaredInTurn(t, heldForAMinute(t),
		wire.Machine{Name: "m", Streams: map[string]wire.Stream{"a": {End: new(int64(now - model.Hour))}}},
		wire.Machine{Name: "m", Term: 2, Streams: map[string]wire.Stream{"a": {Period: wire.Second, Hold: wire.Second}}})
	if got := s.Describe(s.Machine("m")).Streams; got["a"].FormerHold != wire.Minute || got["b"].FormerHold != 0 {
		t.Errorf("got %+v", got)
	}
}

func TestNothingIsTakenBackByAVersionThatIsYetToCome(t *testing.T) {
	s := heldForAMinute(t)
	d := wire.Declaration{Backdate: true, Seen: s.Version + 1, Machines: []wire.Machine{{Name: "m", TakeBack: []string{"a"}}}}
	if _, err := declare(t, s, &d); !wire.HasCode(err, wire.CodeConflict) {
		t.Errorf("got %v", err)
	}
}

func TestAResetKeepsTheOutliersThatAReadingAheadMayHide(t *testing.T) {
	extent := Extent{Kept: now - model.Hour, Ahead: true, Stored: [2]wire.Float{8, 200}, Staying: [2]wire.Float{8, 8}}
	s := heldForAMinute(t)
	source, _ := s.Machine("m").Source(s.Machine("m").Streams[0].Metric)
	seen := *source.Stream
	if seen.remember(8, 200); seen.outliersAfter(extent, seen.Start) != nil {
		t.Error("one that only the reading ahead had stays")
	}
	if seen.outliersAfter(extent, seen.Start+1) == nil {
		t.Error("one that may have expired is lost")
	}
	s = declaredInTurn(t, s, wire.Machine{Name: "m", Streams: map[string]wire.Stream{"a": {Highest: new(wire.Float(200))}}})
	if told, _ := s.Machine("m").Source(source.Metric); told.outliersAfter(extent, told.Start) == nil {
		t.Error("one that was declared is lost")
	}
}

func TestAStreamThatReturnsAtItsEndMayGoOn(t *testing.T) {
	stream, seam := wire.Stream{Period: wire.Second, Hold: wire.Minute}, slots(0, 60).To
	s := declaredInTurn(t, withFeatures(placement.DatedFeatures),
		wire.Machine{Name: "m", Site: "ayr", Start: new(int64(pastStart)), Streams: map[string]wire.Stream{"a": stream, "b": stream}},
		wire.Machine{Name: "m", Streams: map[string]wire.Stream{"a": {End: &seam}}},
		wire.Machine{Name: "m", Term: 2, Since: &seam, Streams: map[string]wire.Stream{"a": stream, "new": stream}})
	for metric, want := range map[string]bool{"a": true, "b": true, "new": false} {
		source, _ := s.Machine("m").Source(s.metricIDs[metric])
		if source.MayGoOn() != want || source.Carried != (metric == "b") {
			t.Errorf("%s may go on: %v, and has carried over: %v", metric, source.MayGoOn(), source.Carried)
		}
	}
}
