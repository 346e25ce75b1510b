package backup

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// clip cuts a source back to the life that the backup lists for it. Its history or its term's since may have moved
// back between the listing and the read, and a restore would refuse what lies before the listed beginning, or belongs
// to an epoch from before the listed origin. All of that was saved after the backup began, so it may be left out.
// What is left out within the life becomes a tail. An end never moves, so that side needs nothing.
func clip(s *client.SourceReadings, l life) {
	// unknown is the end of the last stretch that is left out, and next is the first epoch that is kept.
	unknown, next, exact := l.begin, l.end, true
	keep := func(epoch, to int64, fits, tail bool) bool {
		if fits = fits && epoch >= l.origin; fits {
			next = min(next, epoch)
		} else if to > unknown {
			// An epoch that is left out whole lasts until the next, unless a tail says where that begins.
			unknown, exact = to, tail || epoch >= l.origin
		}
		return fits
	}
	// A mark through the seam belongs to the term before, so a hole there can name no earlier epoch.
	anchored := func(epoch, from int64) bool { return from > l.begin || from == l.begin && epoch >= from }

	var runs []client.StoredRun
	for _, run := range s.Runs {
		skip, _ := slices.BinarySearch(run.Times, l.begin)
		if n := len(run.Times); skip < n && keep(run.Epoch, model.Floor(run.Times[n-1], l.period)+l.period, true, false) {
			run.Seq, run.Times, run.Values = run.Seq+int64(skip), run.Times[skip:], run.Values[skip:]
			runs = append(runs, run)
		} else {
			skip = n
		}
		s.Stored -= int64(skip)
	}
	s.Runs = runs
	s.Gaps = slices.DeleteFunc(s.Gaps, func(g client.Gap) bool {
		return !keep(g.Epoch, g.To, anchored(g.Epoch, g.From), false)
	})
	s.Tails = slices.DeleteFunc(s.Tails, func(t client.Tail) bool {
		if isAnchor(t) {
			return t.Epoch < l.origin || t.From <= l.begin
		}
		return !keep(min(t.Epoch, t.From), cmp.Or(t.To, model.Forever), anchored(t.Epoch, t.From), true)
	})
	if !exact {
		unknown = max(unknown, next)
	}
	if unknown > l.begin {
		s.Tails = slices.Insert(s.Tails, 0, client.Tail{From: l.begin, To: unknown % model.Forever, Epoch: l.begin})
	}
	s.GapCount, s.TailCount = int64(len(s.Gaps)), int64(len(s.Tails))
	if slices.ContainsFunc(s.Tails, isAnchor) {
		s.TailCount--
	}
}
