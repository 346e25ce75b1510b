package replica

import (
	"sync"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/model"
)

func TestRoundsAreKeptApartAndALoneOneDoesNotWait(t *testing.T) {
	var rounds timetable
	start := time.Now()
	for _, step := range []struct {
		at, wait time.Duration
		booked   bool
	}{
		{0, 0, true},
		{1, roundsApart - 1, true},
		{roundsApart - 1, 0, false},
		{roundsApart, roundsApart, true}, // that round may have left
		{4 * roundsApart, 0, true},
	} {
		if wait, booked := rounds.book(start.Add(step.at)); wait != step.wait || booked != step.booked {
			t.Errorf("at %v: a wait of %v, booked: %v", step.at, wait, booked)
		}
	}
}

func TestWideBarriersThatCrowdEachOtherSeeEveryAcknowledgedWrite(t *testing.T) {
	c := newTrio(t, 2)
	var askers sync.WaitGroup
	for machine := range 8 {
		askers.Go(func() {
			for seq := range int64(20) {
				fact := run(machine, seq+1, 1)
				c.save(1, fact)
				reader, err := c.nodes[0].WideBarrier(t.Context(), []int{0, 1})[0].Read([]model.SourceID{fact.Source}, model.Always)
				if err != nil {
					t.Error(err)
					return
				}
				if n, err := reader.Count(0, model.Always); n != seq+1 {
					t.Errorf("machine %d shows %d readings of %d: %v", machine, n, seq+1, err)
				}
				reader.Close()
			}
		})
	}
	askers.Wait()
}
