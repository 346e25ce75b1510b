package promapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file fits a query to the two ends of the archive's time: the oldest day, and the present.

// eachSource visits the sources that a plan selects in this node's inventory.
func (s *server) eachSource(ctx context.Context, asker string, p *plan, visit func(*inventory.Source)) error {
	snapshot := s.inventory.Current()
	machines, err := s.archive.Narrow(ctx, asker, snapshot, p.machines, nil)
	if err != nil {
		return err
	}
	for _, selected := range snapshot.Select(p.metric(), machines) {
		for i := range selected.Sources {
			visit(&selected.Sources[i])
		}
	}
	return nil
}

// after returns the instants without the first n.
func (t instants) after(n int) instants { return instants{t.at(n), t.step, t.count - n} }

// upTo counts the instants at or before a time.
func (t instants) upTo(time int64) int {
	if time < t.first {
		return 0
	}
	return int(min((time-t.first)/t.step+1, int64(t.count)))
}

// skipExpired leaves out the first steps of a dashboard that reaches back beyond retention, or into
// days that a restore left forgotten. If all of it does, the archive refuses it.
func (s *server) skipExpired(ctx context.Context, asker string, p *plan, at instants, answer *reply) (instants, error) {
	snapshot := s.inventory.Current()
	oldest := snapshot.Horizon
	if spans := snapshot.Forgotten(); len(spans) > 0 && !snapshot.NamesKnownMachines(p.machines) {
		oldest = spans[len(spans)-1].To
	}
	if oldest <= 0 {
		return at, nil
	}
	reach, err := s.reach(ctx, asker, p)
	gone := at.upTo(oldest + reach + p.offset + p.window - 2)
	if err != nil || gone == 0 || gone == at.count {
		return at, err
	}
	answer.warn("the first %d steps are left out: their windows begin before %s, the oldest kept day",
		gone, time.UnixMilli(oldest).UTC().Format(time.DateOnly))
	return at.after(gone), nil
}

// keepAfter1970 has no window begin before 1970, where native time does, and changes no result. It
// leaves out the steps whose windows end before any source starts, and shortens the others' window.
func (s *server) keepAfter1970(ctx context.Context, asker string, p *plan, at instants) (instants, error) {
	if from, _ := p.span(at.first); from >= 0 {
		return at, nil
	}
	if _, err := s.inventory.Refresh(ctx); err != nil {
		return at, err
	}
	start := int64(model.Forever)
	err := s.eachSource(ctx, asker, p, func(source *inventory.Source) { start = min(start, source.Start) })
	if err != nil {
		return at, err
	}
	if start == model.Forever {
		return at, wire.Errorf(http.StatusNotFound, wire.CodeNoMatch, "no source matches")
	}
	if s.inventory.Current().Horizon > 0 { // sources that have expired may have started earlier
		start = 0
	}
	at = at.after(at.upTo(start + p.offset - 1))
	from, to := p.span(at.first)
	if at.count == 0 || from >= 0 {
		return at, nil
	}
	if start > 0 && int64(at.count-1)*at.step > start {
		return at, wire.Invalidf(
			"the first windows begin before 1970, and the last long after: shorten the window or the range")
	}
	p.window = to
	return at, nil
}

const (
	// A reading may take as long as its source's interval to arrive, but within these limits. Prometheus's
	// remote write holds samples back for 5 s, and a relay waits for those that come out of order.
	leastDelivery, mostDelivery = int64(5 * wire.Second), int64(30 * wire.Second)
	// longestAwaited is the longest interval that the present waits for. A slower source would make
	// every answer as old as its own last reading.
	longestAwaited = int64(5 * wire.Minute)
	// clockSlack is how far ahead of this node's clock an asker's "now" may be.
	clockSlack = int64(wire.Minute)
)

// interval returns the longest time that a source may take from one reading to the next.
func interval(source *inventory.Source) int64 { return max(source.Period, source.Hold) }

// settled returns the newest instant at which a plan's window holds only readings that are due by
// now. That depends on declarations alone, so a dead machine does not hold it back.
func (s *server) settled(ctx context.Context, asker string, p *plan, now int64) (int64, error) {
	due := now + 1
	err := s.eachSource(ctx, asker, p, func(source *inventory.Source) {
		if wait := interval(source); wait <= longestAwaited && source.End > now-2*longestAwaited {
			delivery := min(max(wait, leastDelivery), mostDelivery)
			due = min(due, model.Floor(now-delivery-(wait-source.Period), source.Period))
		}
	})
	return due - 1 + p.offset, err
}

// askSettled is ask for a plan that may reach the present. There, readings that are not yet due leave a
// healthy site with a lower bound near zero, which would fire every "below" alert. So unless those
// points are certain anyway, an instant is moved back until it is settled, and a range ends there.
func (s *server) askSettled(
	ctx context.Context, asker string, p *plan, at instants, instant bool, answer *reply,
) (*wire.Answer, instants, error) {
	native, err := s.ask(ctx, asker, p, at)
	now, last := time.Now().UnixMilli(), at.at(at.count-1)-p.offset
	if err != nil || last < now-longestAwaited-mostDelivery || at.first-p.offset > now+clockSlack {
		return native, at, err
	}
	settled, err := s.settled(ctx, asker, p, now)
	keep := at.upTo(settled)
	uncertain := func(cells wire.Series) bool { return !allCertain(&cells, keep, at.count) }
	if err != nil || !slices.ContainsFunc(native.Series, uncertain) {
		return native, at, err
	}
	when := time.UnixMilli(settled).UTC().Format(time.RFC3339Nano)
	switch {
	case instant:
		answer.inform("later readings are not all due yet, so this is the answer for %s", when)
		at.first = settled
		native, err = s.ask(ctx, asker, p, at)
	case keep > 0:
		answer.inform("the last %d steps are left out: readings after %s are not all due yet", at.count-keep, when)
		at.count = keep
	}
	return native, at, err
}
