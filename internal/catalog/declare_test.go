package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// now is 7 seconds into a slot of 30.
const now = 1798761607000

func founded(zones ...string) *Catalog {
	var nodes []placement.Node
	for i, zone := range zones {
		nodes = append(nodes, placement.Node{Name: fmt.Sprintf("n%02d", i), Addr: "host:1", Zone: zone})
	}
	return Empty().In(placement.Found("test", nodes, ""))
}

func declare(t testing.TB, s *Catalog, d *wire.Declaration) (*Catalog, error) {
	draft := s.Draft(now)
	if err := Validate(d); err != nil {
		return s, err
	}
	if err := draft.Declare(d); err != nil {
		return s, err
	}
	change := draft.Change()
	for _, m := range change.Machines { // a record gives them no room to spare
		m.Streams = append(make([]Stream, 0, len(m.Streams)), m.Streams...)
	}
	return s.Apply(change), nil
}

func declareJSON(t testing.TB, s *Catalog, text string) (*Catalog, error) {
	var d wire.Declaration
	if err := json.Unmarshal([]byte(text), &d); err != nil {
		t.Fatal(err)
	}
	return declare(t, s, &d)
}

const first = `{"machines": [{"name": "a", "site": "ayr", "labels": {"gpu": "a100"}, "streams": {"jobs": {"period": "30s", "min": 0, "max": 64}}}]}`

func TestDeclaringAgain(t *testing.T) {
	base, err := declareJSON(t, founded("", "", ""), first)
	if err != nil {
		t.Fatal(err)
	}
	source, _ := base.Source("a", "jobs")
	if want := (Stream{Metric: 1, Period: 30000, Start: 1798761630000, FirstEpoch: 1798761630000, End: NoEnd, Max: 64}); *source.Stream != want {
		t.Fatalf("got %+v, want %+v", *source.Stream, want)
	}
	const same, changed = "the same version", "a new version"
	const b = `"name": "b", "site": "ayr", `
	const load = `"streams": {"load": {"period": "30s"}}`
	for entry, want := range map[string]string{
		`"name": "a"`: same,
		`"name": "a", "site": "ayr", "labels": {"gpu": "a100"}`:          same,
		`"name": "a", "start": 1798761631000`:                            same,
		`"name": "a", "streams": {"jobs": {"min": 0}}`:                   same,
		`"name": "a", "streams": {"jobs": {"max": 65}}`:                  changed,
		`"name": "a", "streams": {"jobs": {"min": "-Infinity"}}`:         changed,
		`"name": "a", ` + load:                                           changed,
		`"name": "a", "end": 1798761607000`:                              changed,
		b + `"start": 1798761630000, ` + load:                            changed,
		`"name": "a", "streams": {"jobs": {"max": 63}}`:                  wire.CodeConflict,
		`"name": "a", "streams": {"jobs": {"period": "1m"}}`:             wire.CodeConflict,
		`"name": "a", "streams": {"jobs": {"start": 1798761660000}}`:     wire.CodeConflict,
		`"name": "a", "site": "troon"`:                                   wire.CodeConflict,
		`"name": "a", "labels": {"gpu": "h100"}`:                         wire.CodeConflict,
		`"name": "a", "start": 1798761660000`:                            wire.CodeConflict,
		`"name": "a", "streams": {"jobs": {"history": 1798000000000}}`:   wire.CodeBackdated,
		`"name": "a", "streams": {"load": {"period": "1s", "start": 0}}`: wire.CodeBackdated,
		b + `"start": 1798761620000, ` + load:                            wire.CodeBackdated, // its slot has begun
		`"name": "a", "end": 1798000000000`:                              wire.CodeInvalid,
		`"name": "a", "streams": {"load": {}}`:                           wire.CodeInvalid,
		`"name": "a", "streams": {"jobs": {"min": "NaN"}}`:               wire.CodeInvalid,
		`"name": "a", "streams": {"jobs": {"min": 2, "max": 1}}`:         wire.CodeInvalid,
		`"name": "a"}, {"name": "a"`:                                     wire.CodeInvalid,
		`"name": "b", "end": 1798761660000`:                              wire.CodeInvalid,
		`"name": "b\n", "site": "ayr", ` + load:                          wire.CodeInvalid,
		b + `"start": 1798761630, ` + load:                               wire.CodeInvalid,
		b + `"labels": {"site": "x"}, ` + load:                           wire.CodeInvalid,
		b + `"labels": {"a,b": "x"}, ` + load:                            wire.CodeInvalid,
	} {
		s, err := declareJSON(t, base, `{"machines": [{`+entry+`}]}`)
		got := map[bool]string{true: same, false: changed}[s.Version == base.Version]
		if e, ok := errors.AsType[*wire.Error](err); ok {
			got = e.Code
		}
		if got != want {
			t.Errorf("{%s}: got %s (%v), want %s", entry, got, err, want)
		}
	}
	if after, _ := base.Source("a", "jobs"); *after.Stream != *source.Stream || after.Max != 64 || len(base.Metrics()) != 1 {
		t.Error("an old snapshot changed")
	}
}

func TestRefusedDeclarationLeavesNothingInTheDraft(t *testing.T) {
	draft := founded("", "", "").Draft(now)
	err := draft.Declare(&wire.Declaration{Machines: []wire.Machine{
		{Name: "good", Site: "ayr", Streams: map[string]wire.Stream{"load": {Period: 1}}},
		{Name: "bad"},
	}})
	if c := draft.Change(); err == nil || c.Version != 0 || len(draft.newMetrics) > 0 {
		t.Fatalf("error %v, change %+v", err, c)
	}
}

func TestAnEndBeforeAllStreamsNamesTheEarliestOfTheirStarts(t *testing.T) {
	s, err := declareJSON(t, founded("", "", ""), `{"backdate": true, "machines": [{"name": "a", "site": "ayr", "start": 1798000020000,
		"streams": {"jobs": {"period": "1m", "start": 1798600020000}, "load": {"period": "1m", "start": 1798500000000}}}]}`)
	if err != nil {
		t.Fatal(err)
	}
	_, err = declareJSON(t, s, `{"machines": [{"name": "a", "end": 1798400040000}]}`)
	if err == nil || !strings.Contains(err.Error(), "before its start 1798500000000") {
		t.Errorf("got %v", err)
	}
}

func TestHistoryRetirementAndExpiry(t *testing.T) {
	s, _ := declareJSON(t, founded("", "", ""), first)
	s, err := declareJSON(t, s, `{"backdate": true, "machines": [{"name": "a", "streams": {"jobs": {"history": 1798000001000}, "load": {"period": "1m"}}}]}`)
	jobs, _ := s.Source("a", "jobs")
	if err != nil || jobs.Start != 1797999990000 || jobs.FirstEpoch != 1798761630000 {
		t.Fatalf("%+v, %v", jobs.Stream, err)
	}
	retire := &wire.Declaration{Machines: []wire.Machine{{Name: "a", End: new(int64(1798761661000))}}}
	draft := s.Draft(now)
	if err := draft.Declare(retire); err != nil {
		t.Fatal(err)
	}
	if ends := s.EndFacts(draft.Changed(), 1); len(ends) != 2 || ends[0].Time != 1798761690000 || ends[1].Time != 1798761720000 || ends[0].Validate() != nil {
		t.Fatalf("ends %+v", ends)
	}
	s = s.Apply(draft.Change())
	if again, err := declare(t, s, &wire.Declaration{Machines: s.Listing(nil).Machines}); err != nil || again.Version != s.Version {
		t.Errorf("declaring the listing: %v", err)
	}
	if _, err := declareJSON(t, s, `{"machines": [{"name": "a", "end": 1798769999000}]}`); !wire.HasCode(err, wire.CodeConflict) {
		t.Errorf("another end on a retired machine: %v", err)
	}
	disk := wire.Machine{Name: "a", Streams: map[string]wire.Stream{"disk": {Period: wire.Second}}}
	if err := s.Draft(1798761661000).Declare(&wire.Declaration{Machines: []wire.Machine{disk}}); !wire.HasCode(err, wire.CodeConflict) {
		t.Errorf("a new stream once the end has come: %v", err)
	}
	today := model.Floor(now, model.Day)
	if s = s.Apply(s.Expire(today)); s.Machine("a") == nil || s.Expire(today) != nil {
		t.Fatal("the machine left before its data")
	}
	if s = s.Apply(s.Expire(today + model.Day)); s.Machine("a") != nil || s.MachineByID(1) != nil || s.Select("jobs", nil) != nil {
		t.Fatal("the machine outlived its data")
	}
	if s, _ = declareJSON(t, s, first); s.Machine("a").ID != 2 {
		t.Errorf("id %d was used again", s.Machine("a").ID)
	}
}

func FuzzDeclare(f *testing.F) {
	f.Add(first)
	f.Add(`{"backdate": true, "machines": [{"name": "a", "end": 1798761661000, "streams": {"x": {"period": "7s", "start": 5, "history": 1}}}]}`)
	base, _ := declareJSON(f, founded("", "", ""), first)
	f.Fuzz(func(t *testing.T, text string) {
		var d wire.Declaration
		if json.NewDecoder(strings.NewReader(text)).Decode(&d) != nil {
			return
		}
		s, err := declare(t, base, &d)
		if err != nil {
			return
		}
		for m := range s.Machines() {
			for _, st := range m.Streams {
				if st.Start%st.Period != 0 || st.Start > st.FirstEpoch || st.End < st.Start || !(st.Min <= st.Max) || math.IsInf(st.Min, 1) {
					t.Fatalf("%+v", st)
				}
			}
		}
		for _, again := range []*wire.Declaration{&d, {Machines: s.Listing(nil).Machines}} {
			if next, err := declare(t, s, again); err != nil || next.Version != s.Version {
				t.Fatalf("declaring again: %v", err)
			}
		}
	})
}
