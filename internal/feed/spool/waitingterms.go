package spool

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// Lost terms may lie further back than the spool's token may date. They are then declared so that all their past waits: it is a
// tail under each term's own site and labels, and an admission makes the terms what they were.

// restateAsWaiting gives a machine its lost terms in that way, and tells whether the archive has taken those that have begun. The
// entries would give the terms as they were.
func (d *declarer) restateAsWaiting(ctx context.Context, entries []client.Machine, l loss) (isTaken bool, _ error) {
	n := slices.IndexFunc(entries, func(m client.Machine) bool { return *cmp.Or(m.Since, m.Start) > d.now })
	if n < 0 {
		n = len(entries)
	}
	begun, planned := slices.Clone(entries[:n]), entries[n:]
	if n == 0 {
		return false, nil
	}
	if len(planned) > 0 && *begun[n-1].End == *planned[0].Since { // it must not end if the token may not plan that far
		begun[n-1].End = nil
	}
	err := d.tell(ctx, d.archive, client.Declaration{Machines: d.asWaiting(begun, l), Backdate: true})
	if _, refused := lastingRefusal(err); refused {
		return false, nil
	} else if err != nil || len(planned) == 0 {
		return err == nil, err
	}
	return true, d.tell(ctx, d.archive, client.Declaration{Machines: planned})
}

// asWaiting changes the entries of lost terms that have begun, and returns them with any that must end the term before.
func (d *declarer) asWaiting(entries []client.Machine, l loss) []client.Machine {
	latest, known := d.latest(entries[0].Name)
	soon := time.Now().Add(2*d.lead).UnixMilli() + d.skew
	begun := map[string]bool{}
	for i := range entries {
		m := &entries[i]
		since := *cmp.Or(m.Since, m.Start)
		m.Streams = maps.Clone(m.Streams)
		for metric, s := range m.Streams {
			from := *cmp.Or(s.History, s.Since, s.Start, &since)
			switch {
			case !begun[metric] && len(livesOf(d.known[m.Name], metric)) == 0:
				s.Start, s.History, s.Waiting = new(model.Ceil(soon, int64(s.Period))), nil, new(min(from, *cmp.Or(s.Waiting, &from)))
			case known:
				s.Since, s.Waiting = nil, new(min(from, *cmp.Or(s.Waiting, &from)))
			default:
				s.Start, s.History = nil, nil
			}
			m.Streams[metric], begun[metric] = s, true
		}
		if known { // its streams have started, so the term must have no past slot
			m.Since = new(min(soon, timeOf(m).To-1))
		}
	}
	if !known {
		return entries
	}
	ending := l.amendment(&latest)
	ending.End = cmp.Or(latest.End, ending.End, l.terms[0].Since)
	return append([]client.Machine{ending}, entries...)
}
