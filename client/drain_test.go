package client

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

// stormy returns a rig whose node, once it is told to, gives 429 to every write that begins with an old fact.
func stormy(t *testing.T) (rig, *atomic.Bool) {
	r, storm := newRig(t, ProducerConfig{}), new(atomic.Bool)
	r.node.serve = func(w http.ResponseWriter, req *http.Request) {
		held := false
		save := saving(func(write *Write) []Refusal {
			first := &Write{Runs: write.Runs[:min(1, len(write.Runs))]}
			if len(write.Runs) == 0 {
				first.Marks = write.Marks[:1]
			}
			if held = storm.Load() && hasOlder(first, time.Now().Add(-2*time.Minute)); held {
				refusing(http.StatusTooManyRequests, CodeOverloaded, "1")(w, req)
				return nil
			}
			return r.save(write)
		})
		save(w, req)
	}
	storm.Store(true)
	return r, storm
}

func TestALiveBatchThatGrewOldHoldsUpNoFreshReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, storm := stormy(t)
		r.outage(t, 20)
		pass(t.Context(), time.Minute)
		if r.producer.Stats().Saved == 0 {
			t.Error("no reading is saved a minute after the link is back")
		}
		storm.Store(false)
		if err := r.producer.Flush(t.Context()); err != nil || r.producer.Stats() != (ProducerStats{Saved: 20}) {
			t.Errorf("%+v, %v", r.producer.Stats(), err)
		}
	})
}

func TestAnOldSourceDoesNotLeadALiveBatch(t *testing.T) {
	now := time.Now().UnixMilli()
	o, old, marked, fresh := outbox{limit: 10}, &Source{machine: "old"}, &Source{machine: "marked"}, &Source{machine: "fresh"}
	o.addReading(old, reading{seq: 1, time: now - int64(Hour)})
	o.addMark(marked, Mark{Machine: "marked", Through: now - int64(Hour)})
	o.addReading(fresh, reading{seq: 1, time: now + int64(Minute)})
	live, backlog := o.lend(Live), o.lend(Backlog)
	if !slices.Equal(live.runSources, []*Source{fresh}) || len(live.Marks) > 0 ||
		backlog == nil || !slices.Equal(backlog.runSources, []*Source{old}) || len(backlog.Marks) != 1 {
		t.Errorf("live has %+v, and backlog %+v", live, backlog)
	}
}

func TestAReturnedBatchOpensNoSecondConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, ProducerConfig{})
		var backlogs atomic.Int32
		r.node.serve = func(w http.ResponseWriter, req *http.Request) {
			if backlogs.Add(1) > 1 {
				t.Error("two requests are on their way")
			}
			defer backlogs.Add(-1)
			pass(req.Context(), time.Second)
			refusing(http.StatusServiceUnavailable, CodeUnavailable, "1")(w, req)
		}
		for range 20 {
			pass(t.Context(), 30*time.Second)
			if err := r.Record(time.Now(), 1); err != nil {
				t.Fatal(err)
			}
		}
		r.node.set(func() { r.node.serve = saving(r.save) })
		pass(t.Context(), time.Minute)
	})
}

func TestAReturnIsOneLiveWriteAndThenOneBacklogWhenToldTo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, ProducerConfig{})
		r.node.dead, r.node.serve = true, func(w http.ResponseWriter, req *http.Request) {
			if req.Header.Get(wire.BacklogHeader) != "" {
				w.Header().Set(wire.BacklogAfterHeader, "7000")
			}
			saving(r.save)(w, req)
		}
		for range 240 {
			pass(t.Context(), 30*time.Second)
			if err := r.Record(time.Now(), 1); err != nil {
				t.Fatal(err)
			}
		}
		pass(t.Context(), 5*time.Second)
		r.node.set(func() { r.node.dead = false })
		pass(t.Context(), 7*time.Second)
		r.expect(t, "epoch 30: 239-240 at 7170")
		pass(t.Context(), 3*time.Second)
		r.expect(t, "epoch 30: 1-238 at 30")
	})
}

func TestLiveWritesThatAreAlwaysSlowLeaveTheBacklogATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, ProducerConfig{})
		r.node.dead, r.node.distance = true, 2*time.Second
		quick := must(r.producer.Source("n1", "jobs", Second))
		for i := range 200 {
			pass(t.Context(), time.Second)
			r.node.set(func() { r.node.dead = i < 150 })
			if err := quick.Record(time.Now(), 1); err != nil {
				t.Fatal(err)
			}
		}
		if stats := r.producer.Stats(); stats.Waiting > 5 {
			t.Errorf("%+v", stats)
		}
	})
}
