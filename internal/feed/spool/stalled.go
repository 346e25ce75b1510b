package spool

import (
	"errors"
	"iter"
	"slices"
)

// Readings that wait for an administrator may fill the spool. It then still takes those of other machines and times, since
// they leave at once.

// leastOverdraft is by how much the spool may then exceed a smaller limit. A larger one may double.
const leastOverdraft = 1 << 20

var errStalled = errors.New("the spool is full of readings that wait for an administrator, as these would: " +
	"run lacuna machines admit or lacuna machines quota, as the log says, or raise --spool-size")

// stalled is the bundles all of whose entries waited for an administrator when they were last looked at.
type stalled struct {
	sizes map[uint64]int64
	bytes int64
	// sources has theirs by the caller's name for the machine, and may have some that wait no longer.
	sources map[string][]*Source
}

func (w *stalled) remove(bundle uint64) {
	w.bytes -= w.sizes[bundle]
	if delete(w.sizes, bundle); len(w.sizes) == 0 {
		*w = stalled{}
	}
}

// noteStalled looks at the entries that stay in a bundle.
func (s *Spool) noteStalled(e edit) {
	w := &s.stalled
	goesOn := func(kept entry) bool {
		return s.sources[kept.source] == nil || !s.sources[kept.source].awaitsAdministrator(kept)
	}
	if w.remove(e.id); len(e.kept) == 0 || slices.ContainsFunc(e.kept, goesOn) {
		return
	}
	if w.sizes == nil {
		w.sizes, w.sources = map[uint64]int64{}, map[string][]*Source{}
	}
	size := int64(len(encodeBundle(e.kept))) + bundleOverhead
	for _, kept := range e.kept {
		if source := s.sources[kept.source]; !slices.Contains(w.sources[source.local], source) {
			w.sources[source.local] = append(w.sources[source.local], source)
		}
		if kept.scrape != nil && s.lists[kept.scrape.key] != nil {
			use := s.lists[kept.scrape.key]
			size += use.size / int64(max(use.waiting, 1))
		}
	}
	w.sizes[e.id], w.bytes = size, w.bytes+size
}

// isFull tells whether [Spool.Offer] takes nothing.
func (s *Spool) isFull() bool {
	limit := s.cfg.Limit
	return s.size >= limit && (s.size-s.stalled.bytes >= limit/2 || s.size-limit >= max(limit, leastOverdraft))
}

// CheckStalled returns an error if the spool has reached its limit, and a reading of any of some machines and times may
// have to wait for an administrator. The caller must then keep them.
func (s *Spool) CheckStalled(readings iter.Seq2[string, int64]) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.size < s.cfg.Limit || s.stalled.bytes == 0 {
		return nil
	}
	for machine, t := range readings {
		for _, source := range s.stalled.sources[machine] {
			if len(source.overQuota) > 0 || source.awaitsAdministrator(entry{source: source.id, epoch: t, seq: 1, time: t}) {
				return errStalled
			}
		}
	}
	return nil
}
