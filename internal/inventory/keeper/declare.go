package keeper

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// maxDeclarations is how many declarations may be under way at a node, and wait at the leader.
	maxDeclarations = 4096
	// batchMachines is the size at which the leader adds no more declarations to a change.
	batchMachines = 20_000
)

var errManyDeclarations = &client.Error{
	Status: http.StatusTooManyRequests, Code: client.CodeOverloaded, RetryAfter: time.Second,
	Message: "too many declarations are waiting; try again, or declare many machines in one request",
}

type declareRequest struct {
	Declaration client.Declaration
	// Ended lists the sources whose End facts are saved.
	Ended []model.SourceID
}

// Declare applies a declaration, whole or not at all, and returns an inventory version that holds
// it and that every later request sees. The caller checks permissions.
func (k *Keeper) Declare(ctx context.Context, d client.Declaration) (uint64, error) {
	if err := inventory.Validate(&d); err != nil {
		return 0, err
	}
	select {
	case k.declarations <- struct{}{}:
		defer func() { <-k.declarations }()
	default:
		return 0, errManyDeclarations
	}
	s, err := k.Refresh(ctx)
	if err != nil {
		return 0, err
	}
	draft := s.Draft(k.now())
	if err := draft.Declare(&d); err != nil {
		return 0, err
	}
	if draft.Empty() { // needs no leader
		ctx, cancel := context.WithTimeout(ctx, spreadTimeout)
		defer cancel()
		return s.Version, k.spread(ctx, s)
	}
	r := &declareRequest{Declaration: d}
	if ends := draft.Ends(); len(ends) > 0 {
		if err := k.saveEnds(ctx, s, ends); err != nil {
			return 0, err
		}
		for _, end := range ends {
			r.Ended = append(r.Ended, end.Source)
		}
		slices.Sort(r.Ended)
	}
	out, err := k.request(ctx, request{Declare: r})
	return out.Version, err
}

// saveEnds lets the ends race with writes on the sources' shards. All are checked before any is
// saved, so a declaration that is refused leaves none behind, unless one loses that race.
func (k *Keeper) saveEnds(ctx context.Context, s *inventory.Snapshot, ends []model.Fact) error {
	// A saved end cannot be taken back, so make sure first that the inventory can follow.
	if _, err := k.request(ctx, request{Declare: new(declareRequest)}); err != nil {
		return err
	}
	for _, step := range []EndsFunc{k.cfg.CheckEnds, k.cfg.SaveEnds} {
		verdicts, err := step(ctx, s, ends)
		if err != nil {
			return err
		}
		for i, verdict := range verdicts {
			if verdict == nil {
				continue
			}
			machine, metric := s.MachineByID(ends[i].Source.Machine()).Name, s.MetricName(ends[i].Source.Metric())
			if errors.As(verdict, new(*model.Conflict)) {
				return client.Errorf(http.StatusConflict, client.CodeConflict,
					"machine %q cannot end at %d, since %q has a saved fact beyond that (%v); give a later end", machine, ends[i].Time, metric, verdict)
			}
			return unavailablef("the end of machine %q was not saved (%v); send the declaration again", machine, verdict)
		}
	}
	return nil
}

// queued is a declaration at the leader.
type queued struct {
	*declareRequest
	done chan struct{}
	out  outcome
	err  error
}

func (q *queued) finish(out outcome, err error) {
	q.out, q.err = out, err
	close(q.done)
}

func (l *leader) declare(ctx context.Context, r *declareRequest) (outcome, error) {
	q := &queued{declareRequest: r, done: make(chan struct{})}
	select {
	case l.queue <- q:
	default:
		return outcome{}, errManyDeclarations
	}
	select {
	case <-q.done:
		return q.out, q.err
	case <-l.lasting.Done():
		return outcome{}, notLeader(l.cfg.Name + " no longer leads")
	case <-ctx.Done():
		return outcome{}, ctx.Err()
	}
}

// declareQueued commits all waiting declarations together, so that their rate is not the disk's.
func (l *leader) declareQueued() {
	for {
		var batch []*queued
		select {
		case <-l.lasting.Done():
			return
		case q := <-l.queue:
			batch = append(batch, q)
		}
		for size := len(batch[0].Declaration.Machines); size < batchMachines && len(l.queue) > 0; {
			q := <-l.queue
			batch, size = append(batch, q), size+len(q.Declaration.Machines)
		}
		batch, s, err := l.commitBatch(batch)
		var out outcome
		if err == nil {
			out, err = outcomeOf(s), l.spread(s)
		}
		for _, q := range batch {
			q.finish(out, err)
		}
	}
}

// commitBatch finishes the declarations that it refuses, and returns the others.
func (l *leader) commitBatch(batch []*queued) ([]*queued, *inventory.Snapshot, error) {
	l.planning.Lock()
	defer l.planning.Unlock()
	s := l.Current()
	if s.Quorums(l.peers.Healthy) < len(s.Shards) {
		// An intent would hold up queries, so open none while it may be unable to spread.
		if err := l.spread(s); err != nil {
			return batch, nil, err
		}
	}
	now := l.now()
	draft, batch := plan(s, now, batch)
	for intent := draft.Intent(); intent != nil; intent = draft.Intent() {
		announcement := s.Next()
		announcement.Intent = intent
		var err error
		if s, err = l.commit(announcement); err != nil {
			return batch, nil, err
		}
		if err := l.spread(s); err != nil {
			_, _ = l.commit(s.Next()) // if this fails, the next leader withdraws the intent
			return batch, nil, err
		}
		// Every query from now on knows of the intent, so starts from now on falsify nothing.
		announced := len(batch)
		now = max(now, l.now())
		if draft, batch = plan(s, now, batch); len(batch) == announced {
			break
		}
		// Without the refused ones, the others may mean something that was not announced.
	}
	var change *inventory.Change
	if !draft.Empty() || s.Intent() != nil {
		change = draft.Change()
	}
	s, err := l.commit(change)
	return batch, s, err
}

// plan drafts a batch. It finishes the declarations that it refuses, and returns the others.
func plan(s *inventory.Snapshot, now int64, batch []*queued) (*inventory.Draft, []*queued) {
	draft := s.Draft(now)
	return draft, slices.DeleteFunc(batch, func(q *queued) bool {
		err := q.checkEnded(s)
		if err == nil {
			err = draft.Declare(&q.Declaration)
		}
		if err != nil {
			q.finish(outcome{}, err)
		}
		return err != nil
	})
}

// checkEnded refuses to retire a source that appeared after the declaration's ends were saved.
func (r *declareRequest) checkEnded(s *inventory.Snapshot) error {
	for _, in := range r.Declaration.Machines {
		m := s.Machine(in.Name)
		if in.End == nil || m == nil || m.End != inventory.NoEnd {
			continue
		}
		for _, stream := range m.Streams {
			if _, ok := slices.BinarySearch(r.Ended, model.NewSourceID(stream.Metric, m.ID)); !ok {
				return unavailablef("machine %q gained a stream while it was being retired; send the declaration again", m.Name)
			}
		}
	}
	return nil
}
