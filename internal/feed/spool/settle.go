package spool

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// settleAtOnce is the most sources that are declared or proved in one request.
const settleAtOnce = 50_000

// chores holds copies of the sources that need a word with the archive.
type chores struct{ undeclared, unproved, disputed []Source }

// settle does those chores, until ctx ends.
func (s *Spool) settle(ctx context.Context, archive *client.Client) error {
	var mendedAt time.Time
	for learned := false; ; {
		var err error
		if time.Since(mendedAt) >= time.Second {
			err, mendedAt = s.mendClock(ctx, archive), time.Now()
		}
		if !learned {
			unlearned := s.learnListings(ctx, archive)
			err, learned = errors.Join(err, unlearned), unlearned == nil
		}
		due, changed := s.chores()
		err = errors.Join(err, s.settleStandIns(ctx, archive), s.settleSpares(ctx, archive), s.giveUp(ctx, archive))
		if len(due.disputed) > 0 {
			err = errors.Join(err, s.notice(ctx, archive, due.disputed))
		}
		if len(due.undeclared) > 0 {
			err = errors.Join(err, s.declare(ctx, archive, due.undeclared))
		}
		err = errors.Join(err, s.tellRefused(ctx, archive))
		if untold := s.tellFeeder(ctx, archive); untold != nil {
			err = errors.Join(err, untold)
		} else if len(due.unproved) > 0 {
			err = errors.Join(err, s.prove(ctx, archive, due.unproved))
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

// redeclare has a source's declaration compared with the archive's again.
func (s *Spool) redeclare(source *Source) {
	if !source.outdated {
		source.outdated, s.unsettled[source] = true, true
		s.wake()
	}
}

func (s *Spool) chores() (due chores, changed <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.enterArchive()
	var undeclared, unproved, disputed []*Source
	for source := range s.unsettled {
		var list *[]*Source
		switch {
		case source.hasArrived() && source.reach() > s.horizon:
			list = &undeclared
		case source.reach() <= s.horizon:
			source.outdated, source.retracted, source.seen, source.spells, source.placings = false, nil, nil, nil, nil
		case source.first == 0 && source.waiting+len(source.retracted) == 0 && !source.isUnconfirmed() && !source.unlisted:
			source.outdated = false
		case source.Start == 0,
			source.outdated,
			source.heldFrom != 0,
			len(source.spells)+len(source.placings) > 0 && !time.Now().Before(source.respellAt),
			source.isUnconfirmed() && time.Now().After(source.confirmAt),
			source.wantsTerm && time.Now().After(source.askAgain) && len(source.spells) == 0:
			list = &undeclared
		case source.disputed != 0 && source.noticed == 0 && source.successor == 0:
			list = &disputed
		case len(source.claims) > 0:
			list = &unproved
		}
		if list == nil && !source.wantsTerm && !source.isUnconfirmed() && len(source.spells)+len(source.placings) == 0 {
			delete(s.unsettled, source)
		} else if list != nil && source.due() && len(*list) < settleAtOnce {
			*list = append(*list, source)
		}
	}
	return chores{copiesOf(undeclared), copiesOf(unproved), copiesOf(disputed)}, s.changed
}

func copiesOf(sources []*Source) []Source {
	copies := make([]Source, len(sources))
	for i, source := range sources {
		copies[i] = *source
	}
	return copies
}

// notice learns the archive's time for some sources that are in dispute.
func (s *Spool) notice(ctx context.Context, archive *client.Client, sources []Source) error {
	now, err := s.askTime(ctx, archive)
	if err != nil {
		return err
	}
	s.change(sources, func(source *Source) {
		if source.disputed != 0 {
			source.noticed = now
		}
	})
	return nil
}

// prove offers the archive each source's oldest claim, as a mark. The mark conflicts with any
// reading that was saved under a number that the spool has forgotten.
func (s *Spool) prove(ctx context.Context, archive *client.Client, sources []Source) error {
	write := client.Write{Archive: s.archive}
	offered := map[uint64]anchor{}
	for i := range sources {
		claim := sources[i].claims[0]
		offered[sources[i].id] = claim
		e := entry{epoch: claim.epoch, seq: claim.seq, time: claim.through, value: math.NaN()}
		write.Marks = append(write.Marks, sources[i].mark(e))
	}
	s.mu.Lock()
	saved := &acknowledged{sent: s.presentOfArchive()}
	s.mu.Unlock()
	result, err := archive.Write(ctx, &write)
	if err != nil {
		return err
	}
	refused := map[uint64]client.Refusal{}
	for _, refusal := range result.Refused {
		refused[sources[*refusal.Mark].id] = refusal
	}
	for i := range sources {
		if _, isRefused := refused[sources[i].id]; !isRefused {
			saved.addMark(&sources[i], &write.Marks[i])
		}
	}
	s.mu.Lock()
	s.keep(saved)
	s.mu.Unlock()
	s.change(sources, func(source *Source) {
		claim := offered[source.id]
		refusal, isRefused := refused[source.id]
		switch {
		case len(source.claims) == 0 || source.claims[0] != claim: // the source was rewound meanwhile
			return
		case isRefused && !final(refusal.Code, claim.through):
			s.postpone(source, refusal.Code)
			s.linkTrouble(client.WriteResult{Refused: []client.Refusal{refusal}}.Err())
			return
		case isRefused:
			s.cfg.Log.Warn("the archive contradicts the spool's numbering, so a new epoch begins",
				"machine", source.Machine, "metric", source.Metric, "reason", refusal.Message)
			source.shifts = append(slices.Clip(source.shifts), claim)
		}
		source.claims = source.claims[1:]
	})
	return nil
}

// change alters the originals of some sources, by what the archive has said. If the disk is too full to store that,
// it stands all the same, since only sending can free the disk. A later start would ask the archive again.
func (s *Spool) change(copies []Source, alter func(*Source)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	freed := false
	for i := range copies {
		source := s.sources[copies[i].id]
		if source == nil { // it was forgotten meanwhile
			continue
		}
		old := *source
		if alter(source); !slices.Equal(encodeSource(&old), encodeSource(source)) {
			s.unsaved[source] = true
			old.seen = source.seen // which holds no entry back
			freed = freed || !slices.Equal(encodeSource(&old), encodeSource(source))
		}
		freed = freed || source.Start != old.Start || source.undecided != old.undecided ||
			source.heldFrom != old.heldFrom || !slices.Equal(source.between, old.between) ||
			source.quickened != old.quickened || source.refused != old.refused || source.awaitsTermFrom != old.awaitsTermFrom ||
			len(source.overQuota) != len(old.overQuota) || !slices.Equal(source.ceded, old.ceded) || source.neverBegins != old.neverBegins
	}
	if err := s.commit(nil, nil); err != nil {
		s.linkTrouble(errors.Join(err, s.breakStamp()))
		clear(s.unsaved) // or they might never fit again
	}
	if freed {
		s.resweep()
	}
}
