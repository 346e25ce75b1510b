package ingest

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestAWriteWithoutAHoldIsSavedForSeveralStreamsAndTerms(t *testing.T) {
	s := founded(t)
	s.Features = inventory.CheckedFeatures
	both := func(hold wire.Duration) map[string]wire.Stream {
		return map[string]wire.Stream{"jobs": {Period: wire.Minute, Hold: hold}, "load": {Period: wire.Minute, Hold: hold}}
	}
	s = declared(t, s, wire.Machine{Name: "b", Site: "ayr", Start: minute(0), Streams: both(wire.Hour)})
	s = declared(t, s, wire.Machine{Name: "b", Term: 2, Since: minute(5), Streams: both(wire.Minute)})
	s = declared(t, s, wire.Machine{Name: "b", Term: 3, Since: minute(10), Labels: map[string]string{"rack": "7"}})
	var w wire.Write
	for metric := range both(0) {
		w.Runs = append(w.Runs, wire.Run{Machine: "b", Metric: metric, Seq: 1, Time: *minute(6), Step: 6 * wire.Minute, Values: []float64{8, 8}})
	}
	written := writeThrough(t, s, s, true, &w)
	if len(written.facts) != 4 || written.Err() != nil {
		t.Errorf("got %+v", written)
	}
	for _, term := range written.inventory.Terms("b")[1:] {
		for _, stream := range term.Streams {
			if stream.Doubted() == nil {
				t.Errorf("term %d: got %+v", term.Term(), stream)
			}
		}
	}
}
