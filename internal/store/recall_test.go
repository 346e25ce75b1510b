package store_test

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	today  = origin + model.Day
	future = origin + 365*model.Day
)

// expectToday demands so many readings of machine 0 since today began.
func (r *replica) expectToday(want int64) {
	r.t.Helper()
	span := model.Span{From: today, To: today + model.Day}
	reader, err := r.Read([]model.SourceID{model.NewSourceID(1, 0)}, span)
	must(r.t, err)
	defer reader.Close()
	got, err := reader.Count(0, span)
	if must(r.t, err); got != want {
		r.t.Fatalf("today has %d readings, want %d", got, want)
	}
}

func TestARecallHoldsBeforeAnyHousekeeping(t *testing.T) {
	r := newReplica(t)
	must(t, r.Expire(future, nil))
	r.recallTo = today
	r.add(hours(0, 1, 0, 3))
	r.expectToday(3)
}

func TestAPeerDoesNotBringARecalledHorizonBack(t *testing.T) {
	r, behind := newReplica(t), newReplica(t)
	must(t, behind.Expire(future, nil))
	r.recallTo = today
	r.add(hours(0, 1, 0, 3))
	r.pull(behind)
	r.recallTo = 0 // the clock has reached the recalled horizon
	r.expectToday(3)
}

func TestARecalledHorizonDoesNotCountOnceTheClockReachesIt(t *testing.T) {
	r := newReplica(t)
	must(t, r.Expire(future, nil))
	r.recallTo = today
	r.Recall()
	r.recallTo = 0
	r.add(hours(0, 1, 0, 3))
	r.expectToday(3)
}

func TestAnExpiryThatARecallOvertakesDeletesNothing(t *testing.T) {
	r := newReplica(t)
	r.fill(0, 0, hourly)
	must(t, r.Expire(future, func(model.SourceID, float64, float64) store.Forgettable {
		if r.recallTo == 0 {
			r.recallTo = today
			r.fill(1, 0, 3)
		}
		return store.ForgetValues
	}))
	r.expectToday(3)
}
