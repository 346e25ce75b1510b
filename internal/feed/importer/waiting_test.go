package importer

import (
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestAVoidCoversTheWaitingReadingsOfAStreamThatReturned(t *testing.T) {
	h := &history{t: t, archive: nodetest.Start(t, 3).Client()}
	at := func(slot int64) *int64 { return new(begin + slot*interval) }
	h.change(client.Machine{Site: "ayr", Start: at(0), Streams: map[string]client.Stream{"jobs": {Period: interval, End: at(10)}, "load": {Period: interval}}})
	h.change(client.Machine{Term: 2, Since: at(50), Streams: map[string]client.Stream{"jobs": {Period: interval, Waiting: at(20)}}})
	void, err := h.archive.Void(t.Context(), client.Void{Match: client.MatchMachines(t.Name()), Metric: "jobs", From: *at(20), To: *at(55), Reason: "x"})
	if err != nil || void.Corrections[0].From != *at(20) {
		t.Errorf("got %+v, %v", void, err)
	}
}
