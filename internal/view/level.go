package view

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
)

// Level returns what a source's level rests on besides its facts, but for its limits and [Reader.Blind].
func Level(s *catalog.Source) model.LevelSource {
	level := model.LevelSource{Period: s.Period, Hold: s.Hold, Life: model.Span{From: s.Start, To: s.End}, Until: model.Forever}
	if s.Resumes != 0 && s.Resumes < s.End+s.Reach() { // a later term cuts the last hold short
		level.Until = s.Resumes
	}
	return level
}

// Blind tells whether the level of source i, which rests on some slots, may be that of a reading of the term before.
func (r *Reader) Blind(i int, s *catalog.Source, slots model.Span, declared *inventory.Snapshot) (bool, error) {
	if !s.MayGoOn() || s.Age+s.Waiting <= 0 || s.Start <= slots.From || s.Start >= slots.To || s.Reach() == 0 {
		return false, nil
	}
	if n, err := r.Count(i, model.Span{From: s.Start, To: s.Start + s.Period}); n > 0 || err != nil {
		return false, err
	}
	span, earlier, known := declared.HeldInto(s)
	if !known {
		return true, nil
	}
	off, err := wereOff(r.shard, earlier, span)
	if errors.Is(err, ErrExpired) {
		return true, nil
	}
	return !off, err
}

// wereOff tells whether some sources of a shard certainly took no reading in a span.
func wereOff(shard Shard, sources []catalog.Source, span model.Span) (bool, error) {
	if len(sources) == 0 {
		return true, nil
	}
	slices.SortFunc(sources, func(a, b catalog.Source) int { return cmp.Compare(a.ID, b.ID) })
	var r Reader
	if err := r.Open(shard, sources, span); err != nil {
		return false, err
	}
	defer r.Close()
	for i := range sources {
		if n, err := r.Count(i, span); n > 0 || err != nil || sources[i].Hold == 0 || len(r.Sources[i].Holes(nil, span)) > 0 {
			return false, err
		}
	}
	return true, nil
}
