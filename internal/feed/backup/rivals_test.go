package backup

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// feed saves hourly readings of 8 in a new epoch, of jobs or of the target that gives them.
func (s story) feed(metric string, from int64, n int) {
	s.Helper()
	run := client.Run{Machine: "n1", Metric: metric, Epoch: model.Floor(from, model.Hour), Seq: 1, Time: from}
	if wire.IsTarget(metric) {
		run.Scrapes = slices.Repeat(client.Scrapes{scrapeOf("jobs", 8)}, n)
	} else {
		run.Values = slices.Repeat([]float64{8}, n)
	}
	write(s.T, s.Client, client.Write{Runs: []client.Run{run}})
}

// withSuccessor has ten hours of readings and a pause until midnight, and a second archive that has only the machine.
func withSuccessor(t *testing.T, test func(f *fragile, next story, metric string)) {
	t.Parallel()
	for _, metric := range []string{"jobs", nodeTarget} {
		t.Run(metric, func(t *testing.T) {
			withFragile(t, func(f *fragile) {
				m := hourly("n1", "ayr", &f.start, 64)
				if wire.IsTarget(metric) {
					m.Streams = scraped(0, "jobs").Streams
				}
				f.declare(m)
				next := inMemory(f.T).restore(backUp(f.T, f.Client))
				f.feed(metric, f.start, 10)
				write(f.T, f.Client, client.Write{Marks: []client.Mark{{Machine: "n1", Metric: metric, Epoch: f.start, Seq: 10, Through: f.start + model.Day}}})
				test(f, next, metric)
			})
		})
	}
}

func TestReadingsBeyondAnotherEpochFillItsTail(t *testing.T) {
	withSuccessor(t, func(f *fragile, next story, metric string) {
		next.feed(metric, f.start+2*model.Hour, 2)
		file := backUp(f.T, f.Client)
		if a := f.jobsOn(next.restore(file, file), 0, "sum"); !a.Complete || a.Stored != 10 {
			f.Errorf("got %+v", a)
		}
	})
}

func TestAReadingWhoseSlotHasAnotherIsSetAside(t *testing.T) {
	withSuccessor(t, func(f *fragile, next story, metric string) {
		next.feed(metric, f.start+5*model.Hour/2, 2)
		shelf, file := newMemory(), backUp(f.T, f.Client)
		f.night(shelf)
		for range 2 {
			restored, err := Restore(f.Context(), next.Client, bytes.NewReader(file), quietly)
			if err != nil || restored.Saved != 8 || restored.SetAside != 2 || restored.Expired != 0 {
				f.Fatalf("got %+v, %v", restored, err)
			}
		}
		vouch(f.T, next.Client)
		aside, err := next.Readings(f.Context(), client.Selection{Metric: wire.AsideOf(metric), From: f.start, To: f.start + model.Day, Scrapes: true})
		check(f, err)
		if run := aside.Sources[0].Runs[1]; aside.Stored != 2 || run.Times[0] != f.start+3*model.Hour || run.Scrapes[0].Values[0] != 8 {
			f.Errorf("set aside %+v", aside)
		}
		if a := f.jobsOn(next, 0, "sum"); !a.Complete || a.Stored != 10 {
			f.Errorf("got %+v", a)
		}
		check(f, CheckReplaces(f.Context(), bytes.NewReader(file), bytes.NewReader(backUp(f.T, next.Client))))
		next.night(shelf)
		next.expectPrune(shelf)
	})
}
