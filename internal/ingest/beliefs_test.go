package ingest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestAFactClaimsNoPauseThatItsProducerDidNotMean(t *testing.T) {
	first := founded(t)
	first.Features = placement.ToldFeatures
	shorter := wire.Machine{
		Name: "a", Term: 2, Since: minute(5), Streams: map[string]wire.Stream{"load": {Period: 30 * wire.Second, Hold: 30 * wire.Second}},
	}
	cut := declared(t, first, shorter)
	relabelled := declared(t, cut, wire.Machine{Name: "a", Term: 3, Since: minute(10), Labels: map[string]string{"rack": "7"}})
	// run has three readings a minute apart, from the fourth on.
	run := func(archive string, epoch, from int64, term int, hold wire.Duration) *wire.Write {
		return &wire.Write{Archive: archive, Runs: []wire.Run{{
			Machine: "a", Metric: "load", Epoch: *minute(epoch), Seq: 4, Time: *minute(from), Step: wire.Minute,
			Values: make([]float64, 3), Belief: wire.Belief{Term: term, Hold: hold},
		}}}
	}
	mark := func(belief wire.Belief) *wire.Write {
		return &wire.Write{Marks: []wire.Mark{{Machine: "a", Metric: "load", Seq: 4, Through: *minute(8), Belief: belief}}}
	}
	for name, c := range map[string]struct {
		old, fresh *inventory.Snapshot
		write      *wire.Write
		want       string // each fact's term, epoch, number and length
	}{
		"all holds":                       {first, first, run("test", 0, 4, 1, wire.Minute), "1:0:4+3"},
		"another archive":                 {first, first, run("lost", 0, 4, 1, wire.Minute), "outdated"},
		"a term that the archive lacks":   {first, first, run("", 0, 4, 2, 0), "outdated"},
		"a term that the node has missed": {first, cut, run("", 0, 6, 2, 30*wire.Second), "2:0:4+3"},
		"a term that the producer missed": {cut, cut, run("", 0, 3, 1, 0), "outdated"},
		"a longer hold":                   {cut, cut, run("", 0, 4, 0, wire.Minute), "1:0:4+1 outdated 30s"},
		"the same, in a mark":             {cut, cut, mark(wire.Belief{Hold: wire.Minute}), "outdated 30s"},
		"no belief, over the seam":        {cut, cut, run("", 0, 4, 0, 0), "1:0:4+1 2:0:5+2"},
		"no belief, a term later":         {relabelled, relabelled, run("", 0, 11, 0, 0), "3:0:4+3"},
		"no belief, in a new epoch":       {relabelled, relabelled, run("", 5, 11, 0, 0), "3:5:4+3"},
		"no belief, in a mark":            {cut, cut, mark(wire.Belief{}), "2:-2880:4+0"},
		"a pause that is meant":           {cut, cut, mark(wire.AnyHold), "2:-2880:4+0"},
	} {
		written := writeThrough(t, c.old, c.fresh, true, c.write)
		var got []string
		for _, f := range written.facts {
			term := c.fresh.MachineByID(f.Source.Machine()).Term()
			got = append(got, fmt.Sprintf("%d:%d:%d+%d", term, (f.Epoch-midnight)/60_000, f.Seq, f.Len()))
		}
		if written.inventory != c.fresh {
			t.Errorf("%s: the write has changed the inventory", name)
		}
		for _, refusal := range written.Refused {
			if got = append(got, refusal.Code); refusal.Hold != 0 && refusal.Since == *shorter.Since {
				got = append(got, refusal.Hold.String())
			}
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %q, want %s", name, got, c.want)
		}
	}
}

func TestBeliefsAreReadFromJSON(t *testing.T) {
	w, err := decodeJSON([]byte(`{"archive": "x", "marks": [{"machine": "a", "metric": "b", "seq": 1, "through": 1, "term": 3}],
		"runs": [{"machine": "a", "metric": "b", "seq": 1, "time": 1, "step": "1s", "values": [1], "term": 2, "hold": "1m"}]}`))
	if err != nil || w.Archive != "x" || w.Runs[0].Belief != (wire.Belief{Term: 2, Hold: wire.Minute}) || w.Marks[0].Term != 3 {
		t.Errorf("got %+v, %v", w, err)
	}
}
