package spool

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file serves a caller that knows from rosters when machines are off. Its calls to the archive need [Spool.Forward] to run.

// IsRelayed tells whether a relay has declared a term.
func IsRelayed(term *client.Machine) bool { return term.Feeder == relayFeeder }

// Labels returns [Config.Labels].
func (s *Spool) Labels() map[string]string { return s.cfg.Labels }

// Copy returns a copy of a source, or nil.
func (s *Spool) Copy(machine, metric string) *Source {
	s.mu.Lock()
	defer s.mu.Unlock()
	source := s.byName[name{machine, metric}]
	if source == nil {
		return nil
	}
	return new(*source)
}

// Touch lets a source that [Tx.Peek] has returned be changed, and has the archive asked about it if this process has yet to.
func (tx *Tx) Touch(s *Source) {
	tx.touch(s)
	if s.Start == 0 {
		tx.spool.unsettled[s] = true
	}
}

// IsDeclared tells whether the archive has the source, with all its time and labels so far.
func (s *Source) IsDeclared() bool { return s.Start != 0 && !s.outdated && len(s.spells) == 0 }

// Rest says that a source took nothing in some whole slots, of which it has said nothing else.
func (tx *Tx) Rest(s *Source, slots model.Span) {
	epoch, seq := slots.From, int64(0)
	if slots.From == s.Next && !s.Broken {
		epoch, seq = s.Epoch, s.Seq
	}
	epoch, seq = tx.RestAfter(s, epoch, seq, slots)
	if slots.To > s.Next {
		s.Epoch, s.Seq, s.Next, s.Broken = epoch, seq, slots.To, false
	}
}

// RestAfter is [Tx.Rest] for an epoch that had taken seq readings before the slots. It leaves the counter alone, and returns the numbers at their end.
func (tx *Tx) RestAfter(s *Source, epoch, seq int64, slots model.Span) (int64, int64) {
	tx.Touch(s)
	for _, seam := range tx.Seams(s, slots.From, slots.To-1) {
		if seam > slots.From {
			tx.Put(s, epoch, seq, seam, math.NaN())
		}
		epoch, seq = seam, 0
	}
	tx.Put(s, epoch, seq, slots.To, math.NaN())
	return epoch, seq
}

// Borrow says that a source's marks are true only in an archive that has the machines of other producers too. An archive that has lost
// anything does not get them again.
func (tx *Tx) Borrow(source *Source) {
	if s := tx.spool; !s.isBorrowed(source) {
		s.state.Borrowed = append(slices.Clip(s.state.Borrowed), source.local)
	}
}

func (s *Spool) isBorrowed(source *Source) bool {
	return slices.Contains(s.state.Borrowed, source.local)
}

// dropBorrowed gives up the unsent marks of those sources. Each begins a new epoch, since a mark speaks for all of its epoch.
func (s *Spool) dropBorrowed() {
	for i := 0; i < len(s.state.Borrowed); i++ {
		source := s.byName[name{s.state.Borrowed[i], wire.PoolTarget}]
		if source == nil {
			continue
		}
		if source.waiting > 0 {
			source.voids = append(slices.Clip(source.voids), void{s.nextID, span{0, math.MaxInt64}})
		}
		source.Restart(source.Next)
		s.unsaved[source] = true
	}
}

// Setbacks counts the times that the archive has been found to be another, or to have gone back.
func (tx *Tx) Setbacks() int { return tx.spool.state.Setbacks }

// listing returns a declarer that only lists machines, in the archive that the spool feeds.
func (s *Spool) listing(ctx context.Context) (*declarer, error) {
	select {
	case <-s.forwarding:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return &declarer{Spool: s, archive: s.client}, s.confirmArchive(ctx, s.client)
}

// Terms returns the terms that the archive has at the spool's site of some machines, by the caller's names.
func (s *Spool) Terms(ctx context.Context, machines []string) (map[string][]client.Machine, error) {
	d, err := s.listing(ctx)
	if err != nil {
		return nil, err
	}
	locals := map[string]string{}
	s.mu.Lock()
	for _, local := range machines {
		locals[cmp.Or(s.renamed[local], local)], locals[siteName(local, s.cfg.Site)] = local, local // an agent may have taken the second
	}
	s.mu.Unlock()
	known := map[string][]client.Machine{}
	for names := range inLookUps(slices.Sorted(maps.Keys(locals))) {
		found, err := d.lookUp(ctx, names...)
		if err != nil {
			return nil, err
		}
		for _, listed := range slices.Sorted(maps.Keys(found)) {
			known[locals[listed]] = found[listed]
		}
	}
	return known, nil
}

// Labelled returns the terms at the spool's site that have some labels.
func (s *Spool) Labelled(ctx context.Context, labels map[string]string) ([]client.Machine, error) {
	d, err := s.listing(ctx)
	if err != nil {
		return nil, err
	}
	match := fmt.Sprintf("{site=%q", s.cfg.Site)
	for label, value := range labels {
		match += fmt.Sprintf(",%s=%q", label, value)
	}
	found, err := d.listTerms(ctx, match+"}")
	return slices.Concat(slices.Collect(maps.Values(found))...), err
}

// Retire declares the ends of some machines, whose entries and listed terms are by the caller's names. It returns why the archive has refused any.
func (s *Spool) Retire(ctx context.Context, ends map[string]client.Machine, known map[string][]client.Machine) (refused map[string]error, _ error) {
	refused = map[string]error{}
	err := s.retire(ctx, slices.Sorted(maps.Keys(ends)), ends, refused)
	s.mu.Lock()
	defer s.mu.Unlock()
	for local, entry := range ends {
		for metric := range known[local][len(known[local])-1].Streams {
			source := s.byName[name{local, metric}]
			if source == nil || refused[local] != nil {
				continue
			}
			source.unsee(func(seen sighting) bool { return seen.From >= *entry.End }) // or those would bring it back
			s.unsaved[source] = true
			s.redeclare(source) // so that the spool remembers the end, for an archive that loses it
		}
	}
	return refused, err
}

func (s *Spool) retire(ctx context.Context, locals []string, ends map[string]client.Machine, refused map[string]error) error {
	if len(locals) == 0 {
		return nil
	}
	var declaration client.Declaration
	for _, local := range locals {
		declaration.Machines = append(declaration.Machines, ends[local])
	}
	_, err := s.client.Declare(ctx, declaration)
	_, isRefused := lastingRefusal(err)
	switch half := len(locals) / 2; {
	case !isRefused:
		return err
	case half > 0:
		return cmp.Or(s.retire(ctx, locals[:half], ends, refused), s.retire(ctx, locals[half:], ends, refused))
	}
	refused[locals[0]] = err
	return nil
}
