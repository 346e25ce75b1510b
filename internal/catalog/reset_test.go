package catalog

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestAResetKeepsWhatIsPlannedAndCanBeDeclaredAgain(t *testing.T) {
	at := func(hours int64) *int64 { return new(model.Floor(now, model.Hour) + hours*model.Hour) }
	minutely := wire.Stream{Period: wire.Minute, Hold: wire.Minute}
	late, ended, ending := minutely, minutely, minutely
	late.Start, ended.End, ending.End = at(20), at(-9), at(5)
	s, err := declare(t, founded("a", "b", "c"), &wire.Declaration{Backdate: true, Machines: []wire.Machine{
		{
			Name: "m", Term: 1, Site: "ayr", Start: at(-10), Streams: map[string]wire.Stream{"a": minutely, "ended": ended, "ending": ending, "late": late},
			Retracted: map[string][]wire.Span{"a": {{From: *at(-6), To: *at(-2)}}},
		},
		{Name: "m", Term: 2, Since: at(30), Site: "troon"},
	}})
	if err != nil {
		t.Fatal(err)
	}
	first, planned := s.Terms("m")[0], s.Terms("m")[1]
	a, _ := s.MetricID("a")
	ends, _ := s.MetricID("ending")
	change, err := s.Reset("m", now, map[model.SourceID]Extent{
		model.NewSourceID(a, first.ID):    {Kept: *at(-8), Ahead: true, Claims: true},
		model.NewSourceID(ends, first.ID): {Kept: *at(-4)},
	}, Author{})
	if err != nil {
		t.Fatal(err)
	}
	s = s.Apply(change)
	terms := s.Listing(nil).Machines
	if len(terms) != 3 || s.Terms("m")[0].ID != first.ID || s.Machine("m").ID != planned.ID || s.Machine("m").Term() != 3 {
		t.Fatalf("the terms are %+v", terms)
	}
	if next := terms[1]; model.Ceil(*next.Since, 60_000) != *at(-4) || *next.End != *at(30) || len(next.Streams) != 3 ||
		*next.Streams["ending"].End != *at(5) || *next.Streams["late"].Start > now+60_000 {
		t.Errorf("the new term is %+v", next)
	}
	for i, want := range []wire.Span{{From: *at(-8), To: *at(-4)}, {From: *at(-4), To: *at(-2)}} {
		if got := terms[i].Retracted["a"]; len(got) != 1 || got[0] != want || len(terms[i].Retracted) != 1 {
			t.Errorf("term %d has retracted %v", i+1, terms[i].Retracted)
		}
	}
	if again, err := s.Reset("m", now, nil, Author{}); again != nil || err != nil {
		t.Errorf("with nothing ahead, got %+v, %v", again, err)
	}
	for _, into := range []*Catalog{s, founded("a", "b", "c")} {
		restored, err := declare(t, into, &wire.Declaration{Backdate: true, Machines: terms})
		if err != nil || !reflect.DeepEqual(restored.Listing(nil).Machines, terms) {
			t.Errorf("declared again, the terms differ: %v", err)
		}
	}
}

func TestTheListingAfterAnyResetCanBeDeclared(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	offsets := []int64{-model.Hour, -600_000, -61_000, -2000, 0, 1, 2000, 4000, 20_000, 120_000, model.Hour}
	periods := []wire.Duration{wire.Second, wire.Minute, 5 * wire.Minute}
	sometimes := func() *int64 {
		if random.IntN(2) == 0 {
			return nil
		}
		return new(now + offsets[random.IntN(len(offsets))])
	}
	empty, cuts := founded("a", "b", "c"), 0
	for range 600 {
		machines := []wire.Machine{{Name: "m", Term: 1, Site: "ayr", Start: sometimes(), End: sometimes(), Streams: map[string]wire.Stream{}}}
		for _, metric := range []string{"a", "b", "c"}[random.IntN(3):] {
			machines[0].Streams[metric] = wire.Stream{Period: periods[random.IntN(len(periods))], Start: sometimes(), End: sometimes()}
		}
		if since := sometimes(); since != nil {
			machines = append(machines, wire.Machine{Name: "m", Term: 2, Since: since})
		}
		s, err := declare(t, empty, &wire.Declaration{Backdate: true, Machines: machines})
		if err != nil {
			continue
		}
		for range 2 {
			extents := map[model.SourceID]Extent{}
			for _, source := range s.Unended("m", now) {
				soon, ahead := model.Ceil(now+wire.SoonAfter, source.Period), random.IntN(2) == 0
				kept := min(model.Floor(now+offsets[random.IntN(len(offsets))], source.Period), soon, source.End)
				if kept <= source.Start {
					kept = 0
				}
				extents[source.ID] = Extent{Kept: kept, Ahead: ahead && source.End > max(soon, source.Start), Claims: ahead}
			}
			change, err := s.Reset("m", now, extents, Author{})
			if err != nil {
				t.Fatal(err)
			} else if change == nil {
				continue
			}
			before := s.Listing(nil).Machines
			s = s.Apply(change)
			terms := s.Listing(nil).Machines
			cuts += len(terms) - len(before)
			if _, err := declare(t, empty, &wire.Declaration{Backdate: true, Machines: terms}); err != nil {
				shown, _ := json.Marshal([][]wire.Machine{before, terms})
				t.Fatalf("%v\nat %d, before and after: %s", err, now, shown)
			}
		}
	}
	if cuts < 30 {
		t.Errorf("only %d terms were cut", cuts)
	}
}

func TestAStreamWhoseSenderHasNotSeenAResetGoesOnAfterIt(t *testing.T) {
	s := withPast(t, founded("a", "b", "c"))
	m, seen := s.Machine("m"), s.Version
	change, err := s.Reset("m", now, map[model.SourceID]Extent{model.NewSourceID(m.Streams[0].Metric, m.ID): {Kept: slots(0, 20).To, Ahead: true}}, Author{})
	if err != nil {
		t.Fatal(err)
	}
	added := wire.Machine{Name: "m", Term: 1, Streams: map[string]wire.Stream{"b": {Period: wire.Second, Start: new(slots(0, 10).To)}}}
	if s, err = declare(t, s.Apply(change), &wire.Declaration{Backdate: true, Seen: seen, Machines: []wire.Machine{added}}); err != nil {
		t.Fatal(err)
	}
	if latest := s.Describe(s.Machine("m")); latest.Term != 2 || latest.Streams["b"].Period == 0 {
		t.Errorf("the latest term is %+v", latest)
	}
}
