package catalog

import (
	"slices"

	"github.com/lacuna-archive/lacuna/wire"
)

// A [wire.PoolMachine] stands for members of any name. So its target passes a matcher of names, unless that lists only known machines
// which are no members.

// withPools adds the slices whose pools pass a filter that tests names, if they are not among those found.
func (s *Catalog) withPools(found []Selected, f *targetFilter) []Selected {
	for i := 0; f.testsNames && i < len(s.correctedIndex().pools); i++ {
		pool := s.correctedIndex().pools[i]
		at, has := slices.BinarySearchFunc(found, pool.Slice, func(one Selected, id uint32) int { return int(one.Slice.ID) - int(id) })
		if has || !f.hasPoolIn(pool) {
			continue
		}
		if selected := f.apply(s.slices[pool.Slice]); len(selected.Sources) > 0 {
			found = slices.Insert(found, at, selected)
		}
	}
	return found
}

// needsEachOf tells whether a slice has a pool that the filter's indexes would pass over.
func (f *targetFilter) needsEachOf(slice *Slice) bool {
	return f.testsNames && f.in != nil &&
		slices.ContainsFunc(f.in.correctedIndex().pools, func(pool *Machine) bool { return pool.Slice == slice.ID && f.hasPoolIn(pool) })
}

// applyToEach is [targetFilter.apply] without indexes.
func (f *targetFilter) applyToEach(slice *Slice) Selected {
	selected := Selected{Slice: slice}
	for _, target := range slice.Targets() {
		if f.passes(target) {
			selected.add(target)
		}
	}
	selected.ends = endsOf(selected.Sources)
	return selected
}

// hasPoolIn tells whether a term of a pool's machine has a target that passes.
func (f *targetFilter) hasPoolIn(pool *Machine) bool {
	for i := range pool.Streams {
		if pool.Streams[i].Target != nil && f.matches(Source{Machine: pool, Stream: &pool.Streams[i]}) {
			return true
		}
	}
	return false
}

// mayHide tells whether a target is a pool's, and may hide a machine that passes a test.
func (f *targetFilter) mayHide(target Source, test *Matcher) bool {
	if test.Name != MachineLabel || f.in == nil || !wire.IsPoolMachine(target.Machine.Name) {
		return false
	}
	names := test.values()
	return names == nil || slices.ContainsFunc(names, func(name string) bool { return f.in.mayBeIn(target, name) })
}

// mayBeIn tells whether a name may be that of a pool's member at some time.
func (s *Catalog) mayBeIn(pool Source, name string) bool {
	isOrMayBecome := func(m *Machine) bool {
		isMember := !slices.ContainsFunc(pool.Target.Labels, func(l Label) bool { return m.Label(l.Name) != l.Value })
		return m.Site == pool.Machine.Site && (isMember || m.End != NoEnd)
	}
	terms := s.Terms(name)
	return len(terms) == 0 || slices.ContainsFunc(terms, isOrMayBecome)
}

// WithoutPools leaves out the targets of pools. The nodes of an earlier release would not, so it waits for them.
func (s *Catalog) WithoutPools(targets []Selected) (rest []Selected) {
	isPool := func(target Source) bool { return wire.IsPoolMachine(target.Machine.Name) }
	if len(targets) == 0 || len(s.correctedIndex().pools) == 0 || s.cluster.Features < wire.DatedFeatures {
		return targets
	}
	for _, in := range targets {
		if slices.ContainsFunc(in.Sources, isPool) {
			all := in.Sources
			in = Selected{Slice: in.Slice}
			for _, target := range slices.DeleteFunc(slices.Clone(all), isPool) {
				in.add(target)
			}
			in.ends = endsOf(in.Sources)
		}
		if len(in.Sources) > 0 {
			rest = append(rest, in)
		}
	}
	return rest
}

// WithoutIdlePools leaves out the slices that have only pools, if the matchers list machines that are all declared from some time on, and have no end.
// Their own holes then show all that is missing.
func (s *Catalog) WithoutIdlePools(targets []Selected, matchers Matchers, from int64) []Selected {
	names := matchers.only(MachineLabel)
	if len(names) == 0 {
		return targets
	}
	isNeeded := func(target Source) bool {
		return !wire.IsPoolMachine(target.Machine.Name) || slices.ContainsFunc(names, func(name string) bool {
			m := s.Machine(name)
			return name == target.Machine.Name || s.mayBeIn(target, name) && (m == nil || m.End != NoEnd || max(m.Start, m.Since) > from-target.Hold)
		})
	}
	return slices.DeleteFunc(targets, func(in Selected) bool { return !slices.ContainsFunc(in.Sources, isNeeded) })
}
