package relay

import (
	"context"
	"reflect"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// New selectors reach a target with its next scrape. If its sender is cut off, totals would be complete without the new metrics of
// its backlog. So a target that stays silent after a start is declared anew without a scrape, unless somebody else has fed it since.

// outdated is an outlet whose source has other selectors or limits than the relay, and the target that those give.
type outdated struct {
	machine string
	*outlet
	next *spool.Target
}

// noteOutdated takes note of an outlet's source in the spool.
func (r *Relay) noteOutdated(machine string, o *outlet, source *spool.Source) {
	old := source.Target()
	profile := r.selectorsOf(instanceKey{job: o.job, instance: o.instance}).Profile(old.Labels)
	if len(profile) > 0 && !wasScraped(source) && !reflect.DeepEqual(profile, old.Profile) {
		o.isSilent, r.outdated = true, append(r.outdated, outdated{machine, o, spool.NewTarget(old.Labels, profile)})
	}
}

// declareSilent returns once all of those have been heard or declared, or ctx has ended.
func (r *Relay) declareSilent(ctx context.Context) {
	began, pause := r.Now().UnixMilli(), time.Duration(cadence.Hold(int64(r.Interval))+r.settling())*time.Millisecond
	for left := r.outdated; len(left) > 0 && sleep.For(ctx, pause) == nil; {
		if pause = time.Second; r.redefine(ctx, left[0], began) == nil { // the spool logs a lost link
			left, pause = left[1:], 0
		}
	}
}

// redefine makes an outlet's new metrics due from some time on, if it is still silent.
func (r *Relay) redefine(ctx context.Context, o outdated, since int64) error {
	isSilent := func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return o.isSilent
	}
	if !isSilent() {
		return nil
	}
	if hasGone, err := r.Spool.IsFedElsewhere(ctx, o.machine, o.name); hasGone || err != nil || !isSilent() {
		return err
	}
	due := &delivery{key: key{o.machine, targetRule(o.name, o.next)}, downSince: since}
	return (&request{Relay: r, interval: int64(r.Interval), deliveries: []*delivery{due}}).store()
}
