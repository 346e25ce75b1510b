package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

func TestAWriteIsCostedByTheDaysThatItTouches(t *testing.T) {
	g := newGuarded(t, littleMemory)
	const machines, days = 100, 1000
	start := g.yesterday - days*model.Day
	var declared []client.Machine
	var w client.Write
	for i := range machines {
		m := jobsAt(fmt.Sprint("m", i), "ayr", client.Stream{Period: client.Hour})
		m.Start = &start
		declared = append(declared, m)
		w.Runs = append(w.Runs, client.Run{Machine: m.Name, Metric: "jobs", Seq: 1, Time: start, Step: client.Day, Values: slices.Repeat([]float64{8}, days)})
	}
	g.declare(g.admin, true, declared...)
	if err := g.admin.Call(t.Context(), http.MethodPost, "/v1/write", nil, w, nil); !client.HasCode(err, client.CodeTooLarge) {
		t.Errorf("one request: %v", err)
	}
	if result, err := g.admin.Write(t.Context(), &w); err != nil || result.Saved != machines*days {
		t.Errorf("in the client's parts: got %+v, %v", result, err)
	}
}
