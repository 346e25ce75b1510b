package catalog

import (
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// kinds describes what each term of machine m does with the facts of stream a that state no hold.
func kinds(s *Catalog) string {
	var all []string
	for _, m := range s.Terms("m") {
		switch in := &m.Streams[0]; {
		case !in.HoldShortened():
			all = append(all, "trusts")
		case in.RequiresHold() && len(in.Doubted()) == 0:
			all = append(all, "requires")
		case in.RequiresHold():
			all = append(all, "requires-now")
		case in.Doubts(in.onward(s.Horizon)):
			all = append(all, "doubts")
		default:
			all = append(all, "doubts-now")
		}
	}
	return strings.Join(all, " ")
}

func streamA(s wire.Stream) map[string]wire.Stream { return map[string]wire.Stream{"a": s} }

// paced returns an inventory with machine m, which began a day ago with one stream.
func paced(t *testing.T, features placement.Features, feeder string, period, hold wire.Duration) *Catalog {
	s := founded("a", "b", "c")
	s.cluster.Features = features
	return declaredInTurn(t, s, wire.Machine{
		Name: "m", Site: "ayr", Start: new(int64(now - model.Day)), Feeder: feeder, Streams: streamA(wire.Stream{Period: period, Hold: hold}),
	})
}

func TestATermDecidesAboutItsPausesWhenItBegins(t *testing.T) {
	term := func(n int, hours int64, s wire.Stream) wire.Machine {
		return wire.Machine{Name: "m", Term: n, Since: new(now + hours*model.Hour), Streams: streamA(s)}
	}
	amend := func(s wire.Stream) wire.Machine { return wire.Machine{Name: "m", Streams: streamA(s)} }
	takeBack := func(s wire.Stream) wire.Machine {
		return wire.Machine{Name: "m", TakeBack: []string{"a"}, Unaware: map[string][]wire.Span{"a": {}}, Streams: streamA(s)}
	}
	yes, no := new(true), new(false)
	doubting, requiring := term(2, -9, wire.Stream{Hold: 2 * wire.Minute}), term(2, -9, wire.Stream{Hold: 2 * wire.Minute, RequireHold: yes})
	retired := wire.Machine{Name: "m", End: new(int64(now - 12*model.Hour))}
	for name, c := range map[string]struct {
		entries []wire.Machine
		want    string
	}{
		"by default":                {[]wire.Machine{doubting}, "trusts doubts"},
		"on request":                {[]wire.Machine{requiring}, "trusts requires"},
		"doubt carries over":        {[]wire.Machine{doubting, term(3, -5, wire.Stream{})}, "trusts doubts doubts"},
		"so does the requirement":   {[]wire.Machine{requiring, term(3, -5, wire.Stream{})}, "trusts requires requires"},
		"but not to a shorter hold": {[]wire.Machine{requiring, term(3, -5, wire.Stream{Hold: wire.Minute})}, "trusts requires doubts"},
		"a later term requires":     {[]wire.Machine{doubting, term(3, -5, wire.Stream{RequireHold: yes})}, "trusts doubts requires"},
		"the hold grows again":      {[]wire.Machine{doubting, term(3, -5, wire.Stream{Hold: wire.Hour})}, "trusts doubts trusts"},
		"a late former hold":        {[]wire.Machine{amend(wire.Stream{FormerHold: 2 * wire.Hour})}, "doubts"},
		"a longer one":              {[]wire.Machine{requiring, amend(wire.Stream{FormerHold: 2 * wire.Hour})}, "trusts doubts"},
		"a change of mind":          {[]wire.Machine{requiring, amend(wire.Stream{RequireHold: no})}, "trusts doubts"},
		"none in that direction":    {[]wire.Machine{doubting, amend(wire.Stream{RequireHold: yes})}, wire.CodeConflict},
		"another amendment":         {[]wire.Machine{requiring, amend(wire.Stream{Interval: wire.Minute})}, "trusts requires"},
		"the past is vouched for":   {[]wire.Machine{doubting, takeBack(wire.Stream{})}, "trusts doubts-now"},
		"and the producer too":      {[]wire.Machine{doubting, takeBack(wire.Stream{RequireHold: yes})}, "trusts requires"},
		"the term moves back":       {[]wire.Machine{retired, doubting, term(2, -11, wire.Stream{})}, "trusts doubts"},
		"a hold comes later": {[]wire.Machine{
			term(2, -9, wire.Stream{NoHold: true}), amend(wire.Stream{Hold: wire.Minute}),
		}, "trusts doubts-now"},
	} {
		s, err := paced(t, placement.ToldFeatures, "", wire.Minute, wire.Hour), error(nil)
		for i := 0; i < len(c.entries) && err == nil; i++ {
			s, err = declare(t, s, &wire.Declaration{Backdate: true, Seen: s.Version, Machines: c.entries[i : i+1]})
		}
		if err != nil {
			if !wire.HasCode(err, c.want) {
				t.Errorf("%s: %v", name, err)
			}
			continue
		}
		listed := s.Listing(nil).Machines
		again, err := declare(t, s, &wire.Declaration{Backdate: true, Machines: listed})
		if kinds(s) != c.want || err != nil || again.Version != s.Version {
			t.Errorf("%s: got %s, want %s; declaring the listing gives %v", name, kinds(s), c.want, err)
		}
		if got := kinds(restoredFrom(t, listed)); got != c.want {
			t.Errorf("%s: restored, it is %s", name, got)
		}
	}
}

func restoredFrom(t *testing.T, listed []wire.Machine) *Catalog {
	t.Helper()
	s := founded("a", "b", "c")
	s.cluster.Features = placement.ToldFeatures
	s, err := declare(t, s, &wire.Declaration{Backdate: true, Machines: listed, Restore: &wire.Restore{}})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestOnlyAnAdministratorDoubtsThePastOfATerm(t *testing.T) {
	s := declaredInTurn(t, paced(t, placement.ToldFeatures, "", wire.Minute, wire.Hour), wire.Machine{
		Name: "m", Term: 2, Since: new(int64(now - model.Hour)), Streams: streamA(wire.Stream{Hold: wire.Minute, RequireHold: new(true)}),
	})
	_, err := declare(t, s, &wire.Declaration{Machines: []wire.Machine{{Name: "m", Streams: streamA(wire.Stream{RequireHold: new(false)})}}})
	if !wire.HasCode(err, wire.CodeBackdated) {
		t.Errorf("got %v", err)
	}
}

func TestAResetKeepsWhatATermHasDecided(t *testing.T) {
	for require, want := range map[bool]string{true: "trusts requires requires", false: "trusts doubts doubts"} {
		s := declaredInTurn(t, paced(t, placement.ToldFeatures, "", wire.Minute, wire.Hour), wire.Machine{
			Name: "m", Term: 2, Since: new(int64(now - model.Hour)), Streams: streamA(wire.Stream{Hold: wire.Minute, RequireHold: &require}),
		})
		source, _ := s.Machine("m").Source(s.Machine("m").Streams[0].Metric)
		c, err := s.Reset("m", now, map[model.SourceID]Extent{source.ID: {Kept: model.Floor(now, source.Period), Ahead: true}}, Author{})
		if err != nil {
			t.Fatal(err)
		}
		if got := kinds(s.Apply(c)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// producers has the period and the hold of a stream before and after its pace has changed.
var producers = map[string]struct {
	feeder        string
	before, after [2]wire.Duration
	states        bool
}{
	"an agent":          {"agent", [2]wire.Duration{wire.Minute, wire.Minute}, [2]wire.Duration{10 * wire.Second, 10 * wire.Second}, true},
	"a relay":           {"", [2]wire.Duration{10 * wire.Second, 90 * wire.Second}, [2]wire.Duration{5 * wire.Second, 25 * wire.Second}, true},
	"a quick relay":     {"", [2]wire.Duration{5 * wire.Second, 15 * wire.Second}, [2]wire.Duration{500, 1500}, true},
	"a program":         {wire.ImportFeeder, [2]wire.Duration{wire.Minute, wire.Minute}, [2]wire.Duration{10 * wire.Second, 10 * wire.Second}, false},
	"one with a hold":   {"", [2]wire.Duration{wire.Minute, wire.Hour}, [2]wire.Duration{wire.Minute, 3 * wire.Minute}, false},
	"one beside agents": {"agent", [2]wire.Duration{wire.Minute, wire.Hour}, [2]wire.Duration{wire.Minute, 2 * wire.Minute}, false},
}

func TestEarlierAgentsAndRelaysKeepTheirPauses(t *testing.T) {
	for name, p := range producers {
		s, err := declare(t, paced(t, placement.ToldFeatures, p.feeder, p.before[0], p.before[1]), &wire.Declaration{Machines: []wire.Machine{
			{Name: "m", Term: 2, Since: new(int64(now + 5000)), Streams: streamA(wire.Stream{Period: p.after[0], Hold: p.after[1]})},
		}})
		if err != nil {
			t.Fatal(err)
		}
		if got, want := kinds(s), map[bool]string{true: "trusts requires", false: "trusts doubts"}[p.states]; got != want {
			t.Errorf("%s: got %s, want %s", name, got, want)
		}
	}
}

func TestOpenTermsDoubtFromAnUpgradeOrARestoreOn(t *testing.T) {
	for name, p := range producers {
		for _, writesWithoutHold := range []bool{false, true} {
			s := declaredInTurn(t, paced(t, placement.CheckedFeatures, p.feeder, p.before[0], p.before[1]), wire.Machine{
				Name: "m", Term: 2, Since: new(int64(now - model.Hour)), Streams: streamA(wire.Stream{Period: p.after[0], Hold: p.after[1]}),
			})
			in := &s.Machine("m").Streams[0]
			saved := model.Span{From: in.Start + 600_000, To: in.Start + 1_200_000}
			if writesWithoutHold {
				saved.To += 2 * model.Hour
			}
			in.Corrected = &Corrected{Doubted: []model.Span{saved}}
			want := map[bool]string{true: "trusts requires-now", false: "trusts doubts-now"}
			next := switchedOn(t, s, placement.ToldFeatures, "")
			if got := kinds(next); got != want[p.states && !writesWithoutHold] || !next.Machine("m").Streams[0].Doubts(saved) {
				t.Errorf("%s, %v: upgraded, it is %s, with %v", name, writesWithoutHold, got, next.Machine("m").Streams[0].Doubted())
			}
			listed := s.Listing(nil).Machines
			for _, m := range listed { // as in a backup of that set of features
				stream := m.Streams["a"]
				stream.RequireHold = nil
				m.Streams["a"] = stream
			}
			if got := kinds(restoredFrom(t, listed)); got != want[p.states] {
				t.Errorf("%s, %v: restored, it is %s", name, writesWithoutHold, got)
			}
		}
	}
}

func TestAnUpgradeDoubtsStreamsWhoseEarlierTermHasExpired(t *testing.T) {
	outlived := func(hold wire.Duration, start int64) *Catalog {
		s := founded("a", "b", "c")
		s.cluster.Features = placement.CheckedFeatures
		return declaredInTurn(t, s, wire.Machine{
			Name: "m", Term: 2, Since: new(int64(now - model.Day)), Site: "ayr", Start: &start, Streams: streamA(wire.Stream{Period: wire.Minute, Hold: hold}),
		})
	}
	s := outlived(wire.Minute, now-9*model.Day)
	for told, want := range map[wire.Pauses]string{"": "doubts", wire.TrustPauses: "trusts", wire.DoubtPauses: "doubts"} {
		next := switchedOn(t, s, placement.ToldFeatures, told)
		if got, untold := kinds(next), next.CheckPausesKnown(); got != want || (untold != nil) != (told == "") {
			t.Errorf("told %q: it %s, and warns: %v", told, got, untold)
		}
		if got := kinds(restoredFrom(t, next.Listing(nil).Machines)); got != want {
			t.Errorf("told %q, and restored: it %s", told, got)
		}
		if again, err := declare(t, next, &wire.Declaration{Machines: next.Listing(nil).Machines}); err != nil || again.Version != next.Version {
			t.Errorf("told %q: declaring the listing: %v", told, err)
		}
	}
	for name, s := range map[string]*Catalog{"no hold": outlived(0, now-9*model.Day), "a new stream": outlived(wire.Minute, now-model.Hour)} {
		if next := switchedOn(t, s, placement.ToldFeatures, ""); next.Version != s.Version {
			t.Errorf("%s: the upgrade changes it to %+v", name, next.Machine("m"))
		}
	}
	shorter := wire.Machine{Name: "m", Term: 3, Streams: streamA(wire.Stream{Period: wire.Second, Hold: wire.Second})}
	if got := kinds(switchedOn(t, declaredInTurn(t, s, shorter), placement.ToldFeatures, wire.TrustPauses)); got != "trusts doubts" {
		t.Errorf("with a hold that is known to be shortened, it %s", got)
	}
	known := wire.Machine{Name: "m", Streams: streamA(wire.Stream{FormerHold: wire.Hour})}
	if got := kinds(switchedOn(t, declaredInTurn(t, s, known), placement.ToldFeatures, wire.TrustPauses)); got != "doubts" {
		t.Errorf("with a former hold from the expired term, it %s", got)
	}
	later := wire.Machine{Name: "m", Term: 3, Site: "troon"}
	if got := kinds(switchedOn(t, declaredInTurn(t, s, later, known), placement.ToldFeatures, wire.TrustPauses)); got != "doubts doubts" {
		t.Errorf("with a former hold that was declared for a later term, it %s", got)
	}
	upgraded := s.cluster.Clone()
	upgraded.Features = placement.ToldFeatures
	excepted := declaredInTurn(t, switchedOn(t, s, placement.ToldFeatures, "").In(upgraded), known)
	if got := kinds(switchedOn(t, excepted, placement.ToldFeatures, wire.TrustPauses)); got != "doubts" {
		t.Errorf("with a former hold that was declared before the word, it %s", got)
	}
}
