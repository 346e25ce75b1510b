package store_test

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

func TestAPullBringsExpiredValuesThatAreStillNeeded(t *testing.T) {
	const horizon, limit = origin + 2*model.Day, 64
	reading := func(id model.SourceID, hour int64, value float64) model.Fact {
		return model.Fact{Source: id, Period: model.Hour, Step: model.Hour, Epoch: origin, Seq: hour + 1,
			Time: origin + hour*model.Hour, Values: []float64{value}}
	}
	withinLimits := func(_ model.SourceID, least, greatest float64) store.Forgettable {
		if least < 0 || greatest > limit {
			return store.ForgetNothing
		}
		return store.ForgetValues
	}
	for _, flushed := range []bool{false, true} {
		giver, absent := newReplica(t), newReplica(t)
		late := map[model.SourceID]float64{1: 1000, 2: -5, 3: 9}
		for id, value := range late {
			both := []model.Fact{reading(id, 0, 8), reading(id, 2, 8), reading(id, 60, 8)}
			absent.Apply(both)
			giver.Apply(append(both, reading(id, 1, value)))
		}
		for _, r := range []*replica{giver, absent} {
			if flushed {
				must(t, r.Flush())
			}
			must(t, r.Expire(horizon, withinLimits))
		}
		p := absent.NewPull()
		for request := p.Request(); request != nil; request = p.Request() {
			reply, err := giver.GiveGuarded(request, withinLimits)
			must(t, err)
			facts, err := p.Take(reply)
			must(t, err)
			absent.Apply(facts)
		}
		must(t, absent.Flush())
		var got [3][2]float64
		absent.Extremes([]model.SourceID{1, 2, 3}, func(i int, least, greatest float64) { got[i] = [2]float64{least, greatest} })
		if want := [3][2]float64{{8, 1000}, {-5, 8}, {8, 8}}; got != want {
			t.Errorf("flushed %v: the extremes are %v, want %v", flushed, got, want)
		}
	}
}

func TestALiftOutlivesItsDay(t *testing.T) {
	const horizon = origin + 2*model.Day
	keep := func(model.SourceID, float64, float64) store.Forgettable { return store.ForgetValues }
	first := model.Fact{Source: 1, Period: model.Hour, Step: model.Hour, Epoch: origin, Seq: 1, Time: origin, Values: []float64{8}}
	end := model.Fact{Source: 1, Kind: model.End, Period: model.Hour, Step: model.Hour, Seq: 2, Time: origin + model.Hour}
	back := first
	back.Seq, back.Time = 2, horizon+model.Day
	lifted, behind, early := newReplica(t), newReplica(t), newReplica(t)
	expire := func(r *replica, facts ...model.Fact) {
		r.Apply(facts)
		must(t, r.Flush())
		must(t, r.Expire(horizon, keep))
		r.Close()
		r.open()
	}
	expire(lifted, first, end, end.Lift())
	behind.Apply([]model.Fact{first, end})
	behind.pull(lifted)
	expire(behind)
	expire(early, first, end)
	early.Apply([]model.Fact{end.Lift()})
	for name, r := range map[string]*replica{"missed the lift": behind, "expired before the lift": early} {
		_, err := r.Check(&back)
		must(t, err)
		r.Apply([]model.Fact{back})
		if lifted.Apply([]model.Fact{back}); r.Digest() != lifted.Digest() {
			t.Errorf("the replica that %s has forgotten the reading before the pause", name)
		}
	}
}
