package backup

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

func TestDoubtFollowsRestoredFactsIntoALaterTermAndNoFurther(t *testing.T) {
	start := model.Floor(time.Now().UnixMilli(), model.Day) - 3*model.Day
	hour := func(n int64) *int64 { return new(start + n*model.Hour) }
	old, c := nodetest.Start(t, 3).Client(), nodetest.Start(t, 3).Client()
	jobs := client.Stream{Period: client.Hour, Hold: 24 * client.Hour}
	declare(t, old, client.Machine{Name: "m", Site: "ayr", Start: hour(0), Streams: map[string]client.Stream{"jobs": jobs}})
	declare(t, old, client.Machine{Name: "m", Term: 2, Since: hour(1), Streams: map[string]client.Stream{"jobs": {Hold: client.Hour}}})
	restore(t, c, backUp(t, old))
	run := client.Run{Machine: "m", Metric: "jobs", Epoch: *hour(1), Seq: 1, Time: *hour(1), Step: 4 * client.Hour, Values: []float64{8, 8, 8, 8}}
	write(t, old, client.Write{Runs: []client.Run{run}})

	declare(t, c, client.Machine{Name: "m", Term: 3, Since: hour(4), Streams: map[string]client.Stream{"jobs": {RequireHold: new(true)}}})
	restore(t, c, backUp(t, old))
	run.Epoch, run.Time, run.Hold = *hour(14), *hour(14), client.Hour
	write(t, c, client.Write{Runs: []client.Run{run}})
	for from, complete := range map[int64]bool{5: false, 14: true} {
		a, err := c.Query(t.Context(), client.Query{Metric: "jobs", From: *hour(from), To: *hour(from + 8)})
		check(t, err)
		if a.Complete != complete {
			t.Errorf("from hour %d: got %+v", from, a)
		}
	}
}
