package spool

import (
	"cmp"
	"context"
	"errors"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// errNotSettled says that a source has yet to be declared, or to have its readings saved.
var errNotSettled = errors.New("the source has readings or time that the archive does not have yet")

// End retires a source of which the caller knows that it took nothing from time t on. One that ends before it has begun leaves
// no hole. It returns if it has a reading again. End needs [Spool.Forward] to run.
func (s *Spool) End(ctx context.Context, machine, metric string, t int64) error {
	select {
	case <-s.forwarding:
	case <-ctx.Done():
		return ctx.Err()
	}
	s.mu.Lock()
	source := s.byName[name{machine, metric}]
	if source == nil {
		s.mu.Unlock()
		return nil
	}
	isSettled, listedAs := source.Start != 0 && source.waiting == 0 && !source.outdated, name{source.Machine, source.Metric}
	if isSettled { // or those would bring it back
		source.unsee(func(seen sighting) bool { return seen.To > t })
		s.unsaved[source] = true
	}
	s.mu.Unlock()
	if !isSettled {
		return errNotSettled
	}
	listing, err := s.client.Machines(ctx, client.MatchMachines(listedAs.machine))
	for i := 0; err == nil && i < len(listing.Machines); i++ {
		err = s.endIn(ctx, &listing.Machines[i], listedAs.metric, t)
	}
	return err
}

// endIn ends a source in one term. Where that has an end already, which never moves, the time up to it becomes a pause.
func (s *Spool) endIn(ctx context.Context, term *client.Machine, metric string, t int64) error {
	stream, has := term.Streams[metric]
	if !has || term.Site != s.cfg.Site {
		return nil
	}
	period := int64(stream.Period)
	from := model.Ceil(max(t, *cmp.Or(stream.History, stream.Start), term.SinceOf(stream)), period)
	end := cmp.Or(stream.End, term.End)
	if end == nil {
		entry := client.Machine{Name: term.Name, Term: term.Term, Streams: map[string]client.Stream{metric: {End: &from}}}
		_, err := s.client.Declare(ctx, client.Declaration{Machines: []client.Machine{entry}})
		return err
	}
	if from >= model.Ceil(*end, period) {
		return nil
	}
	result, err := s.client.Write(ctx, &client.Write{Marks: []client.Mark{
		{Machine: term.Name, Metric: metric, Epoch: from, Through: model.Ceil(*end, period), Belief: wire.AnyHold},
	}})
	if err != nil {
		return err
	}
	return result.Err()
}
