package drive

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// runProducers feeds a site as a program would that uses the Go client's Producer, and is
// restarted now and then. The facts in the record are those that the manual says it makes.
func (r *run) runProducers(running, requests context.Context, s *site) {
	for starts := 0; running.Err() == nil; starts++ {
		if s.machine == nil || starts%4 == 0 {
			r.found(requests, s)
		}
		if s.machine != nil && !r.runProducer(running, requests, s) {
			s.machine = nil
		}
	}
}

// runProducer is one start of the program. It reports whether all went well.
func (r *run) runProducer(running, requests context.Context, s *site) (ok bool) {
	producer := r.failover.NewProducer(client.ProducerConfig{TrustSkips: true})
	defer producer.Close(requests) // Every batch has been flushed, and its fate recorded.
	var sources [len(metrics)]*client.Source
	for range 1 + rand.N(30) {
		if sleep.For(running, rand.N(oneOf(time.Second/4, 2*time.Second))) != nil {
			break
		}
		e := record.Event{Kind: record.Write, Way: record.Producer, Begin: r.log.Now(), Write: &client.Write{}}
		i := rand.N(len(metrics))
		h := &s.histories[i]
		var err error
		if sources[i] == nil {
			if h.next > time.Now().UnixMilli() {
				continue
			}
			if sources[i], err = producer.Source(h.machine, h.metric, client.Duration(h.period)); err == nil {
				h.epoch, h.seq = sources[i].Counter().Epoch, 0
				h.next = h.epoch
			}
		}
		if err == nil {
			err = r.feedSource(sources[i], h, e.Write)
		}
		r.spotlight(s)
		if !r.flush(requests, producer, e, err) {
			return false
		}
	}
	return true
}

// feedSource gives a source readings for the slots that have passed, and adds the facts to w.
func (r *run) feedSource(source *client.Source, h *history, w *client.Write) (err error) {
	now := time.Now().UnixMilli()
	h.skip(max(0, (now-h.next)/h.period-oneOf[int64](1, 3, 3, longestStep)))
	for first := true; first || h.next < now; first = false {
		t := time.UnixMilli(h.next + rand.N(h.period))
		run := client.Run{Machine: h.machine, Metric: h.metric, Epoch: h.epoch, Seq: h.seq + 1, Time: h.next, Values: []float64{h.value()}}
		// A mark ends the batch, since a producer need not send one that later facts supersede.
		switch n := rand.N(30); {
		case n == 0:
			h.seq++
			h.skip(1)
			w.Marks = append(w.Marks, h.mark())
			r.log.Add(&record.Event{Kind: record.Taken, Write: new(runs(run))})
			return errors.Join(err, source.Lose(t))
		case n == 1:
			h.skip(1)
			w.Marks = append(w.Marks, h.mark())
			return errors.Join(err, source.Idle(t.Add(time.Duration(h.period)*time.Millisecond)))
		case n < 15:
			err = errors.Join(err, source.Record(t, run.Values[0]))
		default:
			run.Time = t.UnixMilli()
			err = errors.Join(err, source.RecordExact(t, run.Values[0]))
		}
		h.seq++
		h.skip(1)
		w.Runs = append(w.Runs, run)
	}
	return err
}

// flush records each wait for the producer to deliver e's facts, and reports whether it has.
// If the producer would not take them, trouble says why.
func (r *run) flush(ctx context.Context, producer *client.Producer, e record.Event, trouble error) bool {
	for ; ctx.Err() == nil; e.Begin = r.log.Now() {
		flushing, cancel := context.WithTimeout(ctx, requestTimeout)
		err, try := errors.Join(trouble, producer.Flush(flushing)), e
		if err == nil {
			try.Status, try.Result = http.StatusOK, &client.WriteResult{Saved: int64(len(e.Write.Runs))}
		} else if try.Error = err.Error(); flushing.Err() == nil {
			try.Status = http.StatusUnprocessableEntity
		}
		cancel()
		try.End = r.log.Now()
		if r.log.Add(&try); try.Decided() {
			return err == nil
		}
	}
	return false
}
