package relay

import (
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// A target is named by a hash. Its high bits stand for the job and the instance. Targets that share those, such as
// the modules of one exporter, are siblings, and the low bits stand for the other labels of their metric up. They are
// zero for a series that is not known to come from one sibling, and may be any's.

const (
	siblingBits = 1<<20 - 1
	maxSiblings = 256
)

// anySibling returns the target that stands for all of one job and instance.
func anySibling(target int64) int64 { return target &^ siblingBits }

// mayBeOne tells whether two hashes may name the same target.
func mayBeOne(a, b int64) bool { return a == b || a == anySibling(b) || b == anySibling(a) }

// updateTarget returns the target of a series after a sample, which may say less than is known.
func updateTarget(known, seen int64) int64 {
	if seen == anySibling(known) {
		return known
	}
	return seen
}

// siblings tells which target a series comes from: the one whose labels it has.
type siblings struct {
	mu sync.Mutex
	// known holds the targets that the senders have, by [anySibling].
	known map[int64][]sibling
}

type sibling struct {
	target int64
	// labels has a hash of each of its other labels.
	labels []uint64
}

func hasAll(labels, wanted []uint64) bool {
	return !slices.ContainsFunc(wanted, func(label uint64) bool { return !slices.Contains(labels, label) })
}

// report takes in the other labels of a metric up, and returns its target.
func (s *siblings) report(instance int64, labels []uint64, gone bool) int64 {
	var sum uint64
	for _, label := range labels {
		sum += label
	}
	target := instance | int64(sum%siblingBits+1)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.known == nil || len(s.known) > spool.MaxSources {
		s.known = map[int64][]sibling{}
	}
	known := s.known[instance]
	switch at := slices.IndexFunc(known, func(other sibling) bool { return other.target == target }); {
	case at >= 0 && gone:
		s.known[instance] = slices.Delete(known, at, at+1)
	case at < 0 && !gone:
		s.known[instance] = append(known[max(len(known)+1-maxSiblings, 0):], sibling{target, labels})
	}
	return target
}

// targetOf returns the target with the most labels, of those whose labels a series all has.
func (s *siblings) targetOf(instance int64, labels []uint64) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	target, most := instance, -1
	for _, one := range s.known[instance] {
		switch {
		case !hasAll(labels, one.labels):
		case len(one.labels) > most:
			target, most = one.target, len(one.labels)
		case len(one.labels) == most:
			target = instance
		}
	}
	return target
}
