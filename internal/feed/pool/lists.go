package pool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/lacuna-archive/lacuna/internal/feed/sender"
)

const (
	// warmUp is how long a sender that has started may take to list all its targets. Prometheus lists none for 5 seconds.
	warmUp = 15 * time.Second
	// After a failed search for targets, a list that stays the same is stale for staleFor. That is how often Prometheus reads its files anyway.
	staleFor = 5*time.Minute + warmUp
	// mostSkew is how far the Date of a list may be off.
	mostSkew = 30 * time.Second
)

// list follows one sender's lists of targets.
type list struct {
	*sender.Reader
	// state is the last that was used, and failures the number of readings that had failed by then.
	state    *sender.State
	failures int64
	members  map[string]Listing
	// warm is the start of the process that is known to be past its warmUp.
	warm time.Time
	// staleUntil ends the doubt after a failed search.
	staleUntil time.Time
}

// FromSenders returns the source of a pool whose roster is the union of some senders' lists. machineOf names a target's machine, or returns "".
func FromSenders(p *Pool, senders []*sender.Reader, machineOf func(labels map[string]string) string) Source {
	var lists []*list
	for _, s := range senders {
		lists = append(lists, &list{Reader: s, failures: s.Failures()})
	}
	return func(context.Context) (Roster, error) {
		var err error
		isNew := true
		for _, l := range lists {
			if failures := l.Failures(); failures != l.failures {
				l.failures, l.state, err = failures, l.Latest(), fmt.Errorf("%s cannot be read", l)
			}
			isNew = isNew && l.Latest() != l.state
		}
		if err != nil || !isNew {
			return Roster{}, cmp.Or(err, ErrUnchanged)
		}
		all := Roster{Members: map[string]Listing{}}
		for _, l := range lists {
			if why := l.next(p, machineOf); why != nil {
				err = errors.Join(err, fmt.Errorf("%s %w", l, why))
			}
			from, to := bracket(l.state.Listed)
			all.From, all.To = min(cmp.Or(all.From, from), from), max(all.To, to)
			all.Took = max(all.Took, l.state.Listed.Answered.Sub(l.state.Clock.Asked).Milliseconds())
			for name, listing := range l.members {
				other := all.Members[name]
				all.Members[name] = Listing{max(listing.Targets, other.Targets), earlier(listing.Scraped, other.Scraped)}
			}
		}
		return all, err
	}
}

// earlier returns the earlier of two times, of which zero is none.
func earlier(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// bracket returns the earliest and the latest time of a reply, by both clocks.
func bracket(c sender.Clock) (from, to int64) {
	from, to = c.Asked.UnixMilli(), c.Answered.UnixMilli()
	if c.Date.IsZero() {
		return from, to
	}
	behind, ahead := from-c.Date.Add(time.Second).UnixMilli(), c.Date.UnixMilli()-to
	if behind > 0 {
		from -= behind + 1000
	}
	if ahead > 0 {
		to += ahead + 1000
	}
	return from, to
}

// next takes up the sender's latest list, and says why that is no roster.
func (l *list) next(p *Pool, machineOf func(map[string]string) string) (why error) {
	before, state, members := l.state, l.Latest(), map[string]Listing{}
	for _, target := range state.Targets {
		if !p.Has(func(name string) string { return target.Labels[name] }) {
			continue
		}
		name := machineOf(target.Labels)
		if name == "" {
			why = errors.New("lists a target of the pool that names no machine: see --machine-label")
		}
		members[name] = Listing{members[name].Targets + 1, earlier(members[name].Scraped, target.Scraped)}
	}
	hasChanged := l.members != nil && !maps.EqualFunc(members, l.members, func(Listing, Listing) bool { return true })
	l.state, l.members = state, members

	now, d := cmp.Or(state.Listed.Date, state.Listed.Asked), state.Discovery
	isSameProcess := before != nil && before.Discovery.Started.Sub(d.Started).Abs() < time.Second
	switch {
	case isSameProcess && d.Failures > before.Discovery.Failures,
		!isSameProcess && d.Failures > 0 && (len(members) == 0 || now.Sub(d.Started) < staleFor):
		l.staleUntil = now.Add(staleFor)
	case hasChanged:
		l.staleUntil = time.Time{}
	}
	if now.Sub(d.Started) >= warmUp && now.Sub(d.Loaded) >= warmUp {
		l.warm = d.Started
	}
	switch {
	case now.Sub(state.Listed.Asked).Abs() > mostSkew:
		return fmt.Errorf("gives a list of %v: correct its clock, or take away the cache before it", now)
	case l.warm.Sub(d.Started).Abs() >= time.Second:
		return errors.New("has just started, and may not list all its targets yet")
	case d.IsBroken || now.Before(l.staleUntil):
		return errors.New("has failed to discover targets, so its list may be stale: see its log")
	case d.Started.IsZero() && len(state.Targets) == 0:
		return errors.New("lists no target, and has no /metrics to show that this is right")
	}
	return why
}
