package backup

import (
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

// The second release's restore would take the empty tail of [isAnchor] for the beginning of an epoch, but passes over a gap
// that ends at time 0. So a file has it as such a gap, whose First is the count and whose Last is the time.

// stowAnchor puts a source's anchor in the form that it has in a file.
func stowAnchor(s *client.SourceReadings) {
	at := slices.IndexFunc(s.Tails, isAnchor)
	if at < 0 {
		return
	}
	t := s.Tails[at]
	s.Tails = slices.Delete(s.Tails, at, at+1)
	if len(s.Gaps) == 0 || s.Gaps[0].Epoch > t.Epoch { // otherwise that gap tells the count
		s.Gaps = slices.Insert(s.Gaps, 0, client.Gap{Epoch: t.Epoch, First: t.Seq, Last: t.From})
	}
}

// unstowAnchor undoes [stowAnchor].
func unstowAnchor(s *client.SourceReadings) {
	if len(s.Gaps) == 0 || s.Gaps[0].To != 0 {
		return
	}
	g := s.Gaps[0]
	at := slices.IndexFunc(s.Tails, func(t client.Tail) bool { return t.From >= g.Last })
	if at < 0 {
		at = len(s.Tails)
	}
	s.Gaps, s.Tails = s.Gaps[1:], slices.Insert(slices.Clip(s.Tails), at, client.Tail{From: g.Last, To: g.Last, Epoch: g.Epoch, Seq: g.First})
}
