package backup

import (
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// Term 2 begins with a hole, which ends at a mark of an epoch from term 1. Nothing later is of that epoch.
func TestLateReadingsCloseARestoredHoleAtASeamAsTheyWouldHave(t *testing.T) {
	t.Parallel()
	old, c := nodetest.Start(t, 3).Client(), nodetest.Start(t, 3).Client()
	run := func(machine string, epoch, seq, minute int64, n int) client.Run {
		return client.Run{Machine: machine, Metric: "jobs", Epoch: *minuteAt(epoch), Seq: seq, Time: *minuteAt(minute), Values: make([]float64, n)}
	}
	var late client.Write
	for _, taken := range []int64{90, 95} {
		for _, then := range []string{"pause", "epoch", "end", "pause-and-end"} {
			name := fmt.Sprint(then, taken)
			mark := func(through int64) client.Mark {
				return client.Mark{Machine: name, Metric: "jobs", Epoch: t0, Seq: taken, Through: *minuteAt(through)}
			}
			jobs := client.Stream{Period: client.Minute, Hold: client.Minute}
			declare(t, old, client.Machine{Name: name, Site: "ayr", Start: minuteAt(0), Streams: map[string]client.Stream{"jobs": jobs}})
			declare(t, old, client.Machine{Name: name, Term: 2, Since: minuteAt(60), Labels: map[string]string{"rack": "7"}})
			w := client.Write{Runs: []client.Run{run(name, 0, 1, 0, 60)}, Marks: []client.Mark{mark(120)}}
			switch then {
			case "pause":
				w.Runs, w.Marks = append(w.Runs, run(name, 180, 1, 180, 60)), append(w.Marks, mark(180))
			case "epoch":
				w.Runs = append(w.Runs, run(name, 120, 1, 120, 120))
			case "end":
				declare(t, old, client.Machine{Name: name, End: minuteAt(120)})
			default:
				declare(t, old, client.Machine{Name: name, End: minuteAt(180)})
				w.Marks = append(w.Marks, mark(180))
			}
			write(t, old, w)
			late.Runs = append(late.Runs, run(name, 0, 61, 60, 30))
		}
	}
	file := backUp(t, old)
	restore(t, c, file)
	restore(t, c, file)
	restore(t, old, backUp(t, c))
	write(t, old, late)
	write(t, c, late)
	for i, r := range late.Runs {
		want, got := levelOf(t, old, r.Machine, 0, 240), levelOf(t, c, r.Machine, 0, 240)
		if got.Counts != want.Counts || got.Complete != (i < 4) {
			t.Errorf("%s: got %+v, want %+v", r.Machine, got.Counts, want.Counts)
		}
	}
}
