package spool

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/wire"
)

// Time that cannot be declared as it was is declared as waiting. The spool then admits as much of that time as its token may
// date, just as lacuna machines admit would. Only the rest waits for an administrator.

// admit admits the waiting time of the copies' machines, and lists them again if that has changed anything.
func (d *declarer) admit(ctx context.Context) error {
	var waiting []client.Machine
	for _, name := range slices.Sorted(maps.Keys(d.known)) {
		isDouble := slices.ContainsFunc(d.known[name], func(m client.Machine) bool { return m.Labels[wire.MaybeDouble] != "" })
		if d.backdating > 0 && !isDouble && !d.unadmitted[name] {
			waiting = append(waiting, d.known[name]...)
		}
	}
	margin := min(d.backdating/10, time.Minute.Milliseconds()) // for the time until the archive judges the request
	entries := listings.AdmissionsSince(waiting, max(d.now-d.backdating+margin, d.expired))
	if len(entries) == 0 {
		return nil
	}
	if err := d.submitAdmissions(ctx, entries); err != nil {
		return err
	}
	return d.list(ctx)
}

// submitAdmissions halves a request that is refused, so that one machine does not keep the others out.
func (d *declarer) submitAdmissions(ctx context.Context, entries []client.Machine) error {
	err := d.tell(ctx, d.archive, client.Declaration{Machines: entries, Backdate: true})
	if _, refused := lastingRefusal(err); !refused {
		return err
	}
	first, second := listings.Halve(entries)
	if len(first) == 0 {
		d.unadmitted[entries[0].Name] = true
		d.warnEarly.Do(func() {
			d.cfg.Log.Warn("readings wait in the spool until an administrator runs lacuna machines admit", "machine", entries[0].Name, "error", err)
		})
		return nil
	}
	if err := d.submitAdmissions(ctx, first); err != nil {
		return err
	}
	return d.submitAdmissions(ctx, second)
}
