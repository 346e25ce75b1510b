package listings

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

const remembered = `[{"name": "n1", "term": 1, "site": "ayr", "start": 10000, "streams": {
	"jobs": {"period": "1s", "interval": "2s", "start": 10000, "max": 64, "summed": {"labels": ["cpu"]}},
	"target/node": {"period": "1s", "start": 10000, "target": {"profile": [{"metric": "heat", "max": 99}]}}},
	"corrections": [{"kind": "doubted", "metric": "jobs", "from": 20000, "to": 30000, "made": 1}]}]`

func TestWhatCountsAsLost(t *testing.T) {
	parse := func(text string) (terms []wire.Machine) {
		if err := json.Unmarshal([]byte(text), &terms); err != nil {
			t.Fatal(err)
		}
		return terms
	}
	for _, c := range []struct {
		changes []string
		horizon int64
		want    string
	}{
		{nil, 0, ""},
		{[]string{"64", "65", "99", "100", `"2s"`, `"1s"`}, 0, ""},
		{[]string{`"doubted"`, `"take_back", "of": "doubted"`, `"made": 1`, `"made": 2`}, 0, ""},
		{[]string{"20000", "25000"}, 25000, ""},
		{[]string{"20000", "25000"}, 0, "the doubt of n1 from 1970-01-01T00:00:20Z"},
		{[]string{"ayr", "troon"}, 0, "the term of n1 from 1970-01-01T00:00:10Z"},
		{[]string{`"2s"`, `"3s"`}, 0, "the interval of jobs of n1"},
		{[]string{`{"labels": ["cpu"]}`, "null"}, 0, "the summed labels of jobs of n1"},
		{[]string{`["cpu"]`, `["mode"]`}, 0, "the summed labels of jobs of n1"},
		{[]string{`["cpu"]`, `["cpu", "mode"]`}, 0, ""},
		{[]string{"heat", "cold"}, 0, "the profile of target/node of n1"},
		{[]string{"99", "98"}, 0, "the limits of target/node of n1"},
	} {
		now := parse(strings.NewReplacer(c.changes...).Replace(remembered))
		lost := Lost(parse(remembered), [][]wire.Machine{now}, Known{From: func(string) int64 { return c.horizon }, To: 90000})
		if got := strings.Join(lost, ", "); got != c.want {
			t.Errorf("after %q, got %q, want %q", c.changes, got, c.want)
		}
	}
}

func TestARevivalIsNotTheTermThatEndedBeforeIt(t *testing.T) {
	retired := wire.Machine{Name: "n1", Term: 1, Site: "ayr", End: new(int64(20000))}
	revived := wire.Machine{Name: "n1", Term: 2, Site: "ayr", Since: new(int64(30000))}
	was, known := []wire.Machine{retired, revived}, Known{From: func(string) int64 { return 0 }, To: 90000}
	if lost := Lost(was, [][]wire.Machine{{retired}}, known); len(lost) != 1 {
		t.Errorf("without the revival, got %q", lost)
	}
	if lost := Lost(was, [][]wire.Machine{was}, known); len(lost) != 0 {
		t.Errorf("with it, got %q", lost)
	}
}

func TestALostRetirementOrTakeBackCounts(t *testing.T) {
	jobs := wire.Stream{Period: wire.Second, Start: new(int64(10000))}
	running := wire.Machine{Name: "n1", Term: 1, Site: "ayr", Streams: map[string]wire.Stream{"jobs": jobs}}
	retired, planned, ended, trusted := running, running, running, running
	retired.End, planned.End, jobs.End = new(int64(20000)), new(int64(99000)), new(int64(20000))
	ended.Streams = map[string]wire.Stream{"jobs": jobs}
	trusted.Corrections = []wire.Correction{{Kind: wire.TakenBack, Of: wire.Retracted, Metric: "jobs", From: 10000, To: 20000, Made: 1}}
	for want, was := range map[string]wire.Machine{
		"the retirement of n1": retired, "": planned, "the retirement of jobs of n1": ended, "the take-back of n1 from 1970-01-01T00:00:10Z": trusted,
	} {
		lost := Lost([]wire.Machine{was}, [][]wire.Machine{{running}}, Known{From: func(string) int64 { return 0 }, To: 90000})
		if got := strings.Join(lost, ", "); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAnExpiredMachinesVoidIsNotAskedOfItsNamesake(t *testing.T) {
	expired := wire.Machine{Name: "n1", Term: 1, Site: "ayr", End: new(int64(20000)), Corrections: []wire.Correction{{Kind: wire.Voided, To: wire.MaxTime}}}
	namesake := wire.Machine{Name: "n1", Term: 1, Site: "ayr", Start: new(int64(50000))}
	if lost := Lost([]wire.Machine{expired}, [][]wire.Machine{{namesake}}, Known{From: func(string) int64 { return 30000 }, To: 25000}); len(lost) > 0 {
		t.Errorf("got %q", lost)
	}
}
