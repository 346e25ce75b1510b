package catalog

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// quickTest is the most that matchers may cost for each machine without being costly.
	quickTest = 150 * time.Nanosecond
	// narrowTask is the processor time that one task of narrowing should take.
	narrowTask = 2 * time.Millisecond
)

// Costly tells whether selecting by the matchers may take so long that it should be done by
// [Catalog.Narrow], in turns with other work.
func (ms Matchers) Costly() bool {
	var cost time.Duration
	for _, m := range ms {
		if m.Name == MachineLabel && m.values() == nil {
			cost += m.cost()
		} else {
			cost += m.cost() / 16 // machines share these values, or are looked up
		}
	}
	return cost > quickTest
}

// Runner runs so many tasks, which together take about cost, in any order and perhaps at once.
type Runner func(cost time.Duration, tasks int, run func(task int) error) error

// Narrow tests the machines now, in short tasks, and returns matchers that select the same ones at
// next to no cost. They are only for this snapshot's Select methods. If in is not nil, they select
// only within those slices.
func (s *Catalog) Narrow(ctx context.Context, matchers Matchers, in []uint32, run Runner) (Matchers, error) {
	var known Matchers
	for _, label := range []string{MachineLabel, SiteLabel} {
		if i := slices.IndexFunc(matchers, func(m *Matcher) bool { return m.Name == label && m.values() != nil }); i >= 0 {
			known = append(known, matchers[i])
		}
	}
	wanted := map[uint32]bool{}
	for _, id := range in {
		wanted[id] = true
	}
	type candidate struct{ slice, position uint32 }
	var candidates []candidate
	s.match(known, func(slice *Slice, matched members) {
		if in != nil && !wanted[slice.ID] {
			return
		}
		for i := range slice.Machines {
			if matched.has(i) {
				candidates = append(candidates, candidate{slice.ID, uint32(i)})
			}
		}
	})
	each := time.Nanosecond
	for _, m := range matchers {
		each += m.cost()
	}
	size := max(1, int(narrowTask/each))
	within := make([]members, len(s.slices))
	var mu sync.Mutex
	err := run(each*time.Duration(len(candidates)), (len(candidates)+size-1)/size, func(task int) error {
		f := newFilter(matchers)
		for some := candidates[task*size : min(task*size+size, len(candidates))]; len(some) > 0 && ctx.Err() == nil; {
			var tried members
			slice := some[0].slice
			for ; len(some) > 0 && some[0].slice == slice; some = some[1:] {
				tried.add(int(some[0].position))
			}
			passed := f.apply(s.slices[slice], tried)
			mu.Lock()
			within[slice].unite(&passed)
			mu.Unlock()
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	return Matchers{{within: within}}, nil
}

// NarrowMemory returns the most bytes that [Catalog.Narrow] or one selection allocates.
func (s *Catalog) NarrowMemory() int64 { return int64(s.MachineCount()) * 32 }

// MostMatched returns a quick upper bound on the number of machines that match.
func (s *Catalog) MostMatched(matchers Matchers) int {
	if names := matchers.only(MachineLabel); names != nil {
		n := 0
		for _, name := range names {
			n += max(len(s.Terms(name)), 1)
		}
		return n
	}
	if sites := matchers.only(SiteLabel); sites != nil {
		n := 0
		for _, site := range sites {
			n += len(s.sites[site]) * SliceSize
		}
		return n
	}
	return s.MachineCount()
}

func (m *members) unite(other *members) {
	for i := range m {
		m[i] |= other[i]
	}
}

func (m members) common(other *members) members {
	for i := range m {
		m[i] &= other[i]
	}
	return m
}
