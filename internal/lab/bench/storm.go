package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"runtime"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// feed sends live readings from the reconnection on and, if paced, the backlog.
func (r *run) feed(ctx context.Context) error {
	if len(r.Sites) == 0 {
		return nil
	}
	if r.Agents != nil {
		return r.agentStorm(ctx)
	}
	from, to, reconnect := r.backlog()
	feed := sim.Feed{Sites: r.Sites, From: reconnect, Until: r.Begin.Add(r.Duration), Send: r.deliver}
	if !r.Unpaced {
		feed.OwedFrom, feed.OwedTo = from, to
		r.update(func(rec *Record) { rec.BacklogTook = feed.Until.Sub(feed.From) })
	}
	return r.Federation.Run(ctx, feed)
}

// flush sends an unpaced backlog, with as many writes in flight as there are sites.
func (r *run) flush(ctx context.Context) error {
	if !r.Unpaced || r.Agents != nil || len(r.Sites) == 0 {
		return nil
	}
	from, to, reconnect := r.backlog()
	history := sim.History{From: from, To: to, Sites: r.Sites, Writers: len(r.Sites)}
	// Real sites have processors of their own. Here their writes are made up beforehand, and encoded on half the cores:
	// with hundreds of goroutines busy, the waits that this process measures would be its own.
	encoding := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))
	sent, err := r.Federation.Load(ctx, history, func(ctx context.Context, w *client.Write) error {
		if err := sleep.Until(ctx, reconnect); err != nil {
			return err
		}
		encoding <- struct{}{}
		encoded := sync.OnceFunc(func() { <-encoding })
		defer encoded()
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: func(string) { encoded() }})
		err := sim.ClientSink(r.sources)(ctx, w)
		if err == nil {
			r.record.saved.add(w, to)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("flushing the backlog: %w", err)
	}
	r.update(func(rec *Record) { rec.BacklogReadings, rec.BacklogTook = sent.Readings, time.Since(reconnect) })
	return nil
}

// deliver sends one write of the feed. What goes wrong is recorded, and ends nothing.
func (r *run) deliver(ctx context.Context, d sim.Delivery) error {
	write := func(ctx context.Context) error {
		err := sim.ClientSink(r.sources)(ctx, d.Write)
		if _, backlogEnd, _ := r.backlog(); err == nil && !d.Double {
			r.record.saved.add(d.Write, backlogEnd)
		}
		return err
	}
	at := d.Due.Sub(r.Begin)
	if d.Backlog { // which the archive is free to slow down with 429
		err := write(ctx)
		r.update(func(rec *Record) {
			if err != nil {
				rec.Failures = append(rec.Failures, "backlog of "+d.Site.Name+": "+err.Error())
			} else if !r.Unpaced {
				rec.BacklogReadings += int64(d.Readings())
			}
		})
		return nil
	}
	end, err := Measure(ctx, timeout, write)
	r.update(func(rec *Record) { rec.add(Saved, at, end.Sub(d.Due), d.Site.Name, err) })

	class := Visible
	if d.Site.Rank >= r.Federation.SitesInGrid()*9/10 {
		class = VisibleSmall
	} else if r.liveWrites.Add(1)%probeOneIn != 0 {
		return nil
	}
	if err == nil {
		end, err = r.probe(ctx, &d.Runs[len(d.Runs)-1])
	}
	r.update(func(rec *Record) { rec.add(class, at, end.Sub(d.Due), d.Site.Name, err) })
	return nil
}

// probe asks, once and through another client, for a reading that has just been saved.
func (r *run) probe(ctx context.Context, saved *client.Run) (time.Time, error) {
	t := sim.ReadingTime(saved, 0)
	q := client.Query{Over: "avg", Metric: saved.Metric, Match: fmt.Sprintf("{machine=%q}", saved.Machine), From: t, To: t + 1}
	answer, end, err := query(ctx, r.askers, q, timeout)
	if err == nil && (answer.Stored != 1 || answer.Series[0].Observed[0] != saved.Values[0]) {
		err = wrong(errors.New("a saved reading is not shown by " + q.Values().Encode()))
	}
	return end, err
}
