package spool

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// settleAtOnce is the most sources that are declared or proved in one request.
const settleAtOnce = 50_000

// settle declares sources and proves their claims, until ctx ends.
func (s *Spool) settle(ctx context.Context, archive *client.Client) error {
	for {
		undeclared, unproved, changed := s.unsettledSources()
		var err error
		if len(undeclared) > 0 {
			err = s.declare(ctx, archive, undeclared)
		}
		if len(unproved) > 0 {
			err = errors.Join(err, s.prove(ctx, archive, unproved))
		}
		if err != nil && ctx.Err() == nil {
			s.linkTrouble(err)
			changed = nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-changed:
		case <-time.After(time.Second):
		}
	}
}

// awaitHistory asks, ever more rarely, whether the sources that keep early readings now begin earlier.
func (s *Spool) awaitHistory(ctx context.Context, archive *client.Client) error {
	for pause := time.Second; sleep.For(ctx, pause) == nil; pause = min(2*pause, 5*time.Minute) {
		var early []Source
		s.mu.Lock()
		for _, source := range s.sources {
			if source.keepsEarly() {
				early = append(early, *source)
			}
		}
		s.mu.Unlock()
		for some := range slices.Chunk(early, settleAtOnce) {
			if err := s.declare(ctx, archive, some); err != nil && ctx.Err() == nil {
				s.linkTrouble(err)
			}
		}
	}
	return ctx.Err()
}

// unsettledSources returns copies of the sources that wait for a declaration or a proof.
func (s *Spool) unsettledSources() (undeclared, unproved []Source, changed <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for source := range s.unsettled {
		switch {
		case source.first == 0, source.Start != 0 && len(source.claims) == 0:
			delete(s.unsettled, source)
		case !source.due() || len(undeclared)+len(unproved) == settleAtOnce:
		case source.Start == 0:
			undeclared = append(undeclared, *source)
		default:
			unproved = append(unproved, *source)
		}
	}
	return undeclared, unproved, s.changed
}

// prove offers the archive each source's oldest claim, as a mark. The mark conflicts with any
// reading that was saved under a number that the spool has forgotten.
func (s *Spool) prove(ctx context.Context, archive *client.Client, sources []Source) error {
	var write client.Write
	for i := range sources {
		claim := sources[i].claims[0]
		write.Marks = append(write.Marks, sources[i].mark(entry{epoch: claim.epoch, seq: claim.seq, time: claim.through, value: math.NaN()}))
	}
	result, err := archive.Write(ctx, &write)
	if err != nil {
		return err
	}
	refused := map[uint64]client.Refusal{}
	for _, refusal := range result.Refused {
		refused[sources[*refusal.Mark].id] = refusal
	}
	return s.change(sources, func(source *Source) {
		refusal, isRefused := refused[source.id]
		if isRefused && !final(refusal.Code) {
			source.retry = time.Now().Add(retryAfter)
			s.linkTrouble(client.WriteResult{Refused: []client.Refusal{refusal}}.Err())
			return
		}
		if isRefused {
			s.cfg.Log.Warn("the archive contradicts the spool's numbering, so a new epoch begins",
				"machine", source.Machine, "metric", source.Metric, "reason", refusal.Message)
			source.shifts = append(slices.Clip(source.shifts), source.claims[0])
		}
		source.claims = source.claims[1:]
	})
}

// change alters the originals of some sources, durably or not at all, and has the backlog looked
// through for entries that no longer need to wait.
func (s *Spool) change(copies []Source, alter func(*Source)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	sources := make([]*Source, len(copies))
	for i := range copies {
		sources[i] = s.sources[copies[i].id]
		copies[i] = *sources[i]
		alter(sources[i])
	}
	s.sweptTo = 0
	err := s.commit(sources, func(*batches) error { return nil })
	if err != nil {
		for _, before := range copies {
			*s.sources[before.id] = before
		}
	}
	return err
}
