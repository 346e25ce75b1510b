package relay

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// A silent target stays a tail until somebody retires it. But where another outlet has its job and instance, the relay does so
// itself in two cases: its sender has given it up with a stale marker while the other goes on, or the flags now make the two twins.

// maxRefusals is how often an end is tried against the archive's word.
const maxRefusals = 30

// ending is an outlet that is to be retired at some time.
type ending struct {
	machine string
	*outlet
	at int64
	// refusals counts the times that the archive has refused that. A term may just have begun.
	refusals int
}

// noteGone notes the stale marker of a report, if it is the up of a view.
func (of *instance) noteGone(report scrape.Series, t int64) {
	for _, v := range of.views {
		if report.Metric() == selection.Up && slices.Equal(v.own, labelsOf(report)) {
			v.gone = max(v.gone, t)
		}
	}
}

// endMovedTargets retires the outlets whose exporter a view's sender has taken over, if all their senders have given them up.
func (a *assembly) endMovedTargets(v *view) {
	for _, o := range a.outlets[v.machine] {
		if o == v.outlet || o.isEnding || o.job != a.of.job || o.instance != a.of.instance {
			continue
		}
		views := a.viewsAs(a.of, o.identity)
		goesOn := func(w *view) bool { return w.gone <= w.last || w.gone > a.time }
		if len(views) > 0 && !slices.ContainsFunc(views, goesOn) && !a.isDistinctFrom(a.of, v, o) {
			a.end(v.machine, o, slices.MaxFunc(views, func(a, b *view) int { return cmp.Compare(a.gone, b.gone) }).gone)
		}
	}
}

// joinTwinOutlets takes the labels that now mark a pair off the outlets of a spool. Of those that are then alike, the latest goes on.
func (r *Relay) joinTwinOutlets() {
	for machine, outlets := range r.outlets {
		for _, o := range outlets {
			if identity := r.identityOfUp(o.labels); identity != identityOf(o.labels) {
				o.identity = identity
			}
		}
		for _, o := range outlets {
			isLater := func(other *outlet) bool {
				return other != o && !other.isEnding && other.identity == o.identity && other.last >= o.last
			}
			if o.identity != identityOf(o.labels) && slices.ContainsFunc(outlets, isLater) {
				o.identity = ""
				r.end(machine, o, o.last+one(o.last != 0)*int64(r.Interval))
			}
		}
	}
}

func (r *Relay) end(machine string, o *outlet, at int64) {
	o.isEnding, r.endings = true, append(r.endings, ending{machine, o, at, 0})
}

// keepEnding has the archive retire the outlets that have ended, until ctx ends.
func (r *Relay) keepEnding(ctx context.Context) {
	for sleep.For(ctx, time.Second) == nil {
		r.retireEndings(ctx)
	}
}

func (r *Relay) retireEndings(ctx context.Context) {
	r.mu.Lock()
	due := slices.DeleteFunc(r.endings, func(e ending) bool { return !e.isEnding })
	r.endings = nil
	r.mu.Unlock()
	if len(due) == 0 {
		return
	}
	sources := map[name][]string{}
	r.Spool.Each(func(machine string, source *spool.Source) {
		job, report, _ := strings.Cut(strings.TrimPrefix(source.Metric, wire.TargetPrefix), "/")
		if target := source.Target(); target != nil && !target.Aside && (report == "" || selection.IsReport(report)) {
			sources[name{machine, wire.TargetPrefix + job}] = append(sources[name{machine, wire.TargetPrefix + job}], source.Metric)
		}
	})
	for _, e := range due {
		var err error
		for _, metric := range sources[name{e.machine, e.name}] {
			err = errors.Join(err, r.Spool.End(ctx, e.machine, metric, e.at))
		}
		var refusal *client.Error
		e.refusals += int(one(errors.As(err, &refusal) && refusal.Code != client.CodeUnavailable))
		if e.refusals == maxRefusals {
			r.warn("end", "a target has ended, and stays a tail until you retire it", "machine", e.machine, "target", e.name, "error", err)
		} else if err != nil {
			r.mu.Lock()
			r.endings = append(r.endings, e)
			r.mu.Unlock()
		}
	}
}
