package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A prune takes no lock. It deletes roots first, and then the objects that no root or claim needs, so it may stop anywhere.
// An object is needed by a root or a claim without a break, from before it is written until its last night is pruned. So
// one that was listed before the roots were, and that those do not need, will never be needed again.

// Policy says which nights a prune keeps. Days and months are those of UTC, and count only if they have a night.
type Policy struct {
	// Last, Daily and Monthly keep so many of the last nights, and the last night of so many days and months. If all are
	// zero, only Drop removes any.
	Last, Daily, Monthly int
	// Drop names nights that go in any case, and unfinished backups.
	Drop []string
}

// Pruned is what a prune removes.
type Pruned struct {
	Kept, Removed []string
	// Needed has those that are kept whatever the policy says.
	Needed []Needed
	// Objects and Bytes include what interrupted backups and prunes have left.
	Objects, Bytes int64
}

// deadAfter is how much later than an unfinished backup a finished one must have begun, for a prune to remove the first.
const deadAfter = 23 * time.Hour

// split returns the nights to keep, and the names of those to remove.
func (p Policy) split(all Nights) (kept []Night, removed []string, _ error) {
	for _, name := range p.Drop {
		_, finished := all.roots[rootName(name)]
		if !finished && !slices.Contains(all.Unfinished, name) {
			return nil, nil, fmt.Errorf("no night is named %q: give a whole name from lacuna backups list", name)
		}
	}
	removed = slices.Clone(p.Drop)
	days, months := map[string]bool{}, map[string]bool{}
	isLastOf := func(seen map[string]bool, layout string, most int, night Night) bool {
		period := time.UnixMilli(night.Began).UTC().Format(layout)
		if seen[period] || len(seen) >= most {
			return false
		}
		seen[period] = true
		return true
	}
	for _, night := range slices.Backward(all.Finished) {
		if slices.Contains(p.Drop, night.Name) {
			continue
		}
		daily, monthly := isLastOf(days, time.DateOnly, p.Daily, night), isLastOf(months, "2006-01", p.Monthly, night)
		if len(kept) < p.Last || daily || monthly || awaitsVouch(night, kept) || max(p.Last, p.Daily, p.Monthly) == 0 {
			kept = append(kept, night)
		} else {
			removed = append(removed, night.Name)
		}
	}
	for _, name := range all.Unfinished {
		if len(kept) > 0 && name < time.UnixMilli(kept[0].Began).Add(-deadAfter).UTC().Format(nameLayout) {
			removed = append(removed, name)
		}
	}
	slices.Sort(removed)
	return kept, slices.Compact(removed), nil
}

// awaitsVouch tells whether a night is the last of a lost archive, for whose restore none of some later ones has a vouch.
func awaitsVouch(night Night, later []Night) bool {
	return night.Machines > 0 && !slices.ContainsFunc(later, func(l Night) bool {
		return l.header().SameArchive(night.header()) || !l.Unvouched && slices.Contains(l.Archives, night.header().archive())
	})
}

// Prune removes nights, and all that the others do not need. With try, it only tells what it would remove. It removes
// nothing unless the last night has all its objects.
func (s Shelf) Prune(ctx context.Context, policy Policy, try bool) (pruned Pruned, _ error) {
	var sizes map[string]int64
	var survey *Survey
	all, err := s.onSteadyRoots(ctx, func(all Nights) (err error) {
		if len(all.roots) == 0 {
			return errors.New("it has no backups")
		}
		if sizes, err = s.listAll(ctx); err != nil {
			return err
		}
		survey = s.survey(func(_ context.Context, r ref) error { return r.checkListed(sizes) })
		pruned, err = survey.choose(ctx, all, policy)
		return err
	})
	if err != nil {
		return Pruned{}, fmt.Errorf("nothing is removed: %w", err)
	}
	if !try {
		if err := s.removeRoots(ctx, all, pruned.Removed); err != nil {
			return pruned, err
		}
	}
	all, err = s.onSteadyRoots(ctx, func(all Nights) error { return survey.markAll(ctx, all, pruned.Removed, try) })
	if err != nil {
		return pruned, err
	}
	var waste []string
	for name, size := range sizes {
		writer := writerOf(name)
		running := slices.Contains(all.Unfinished, writer) && !slices.Contains(pruned.Removed, writer)
		if writer != "" && !running && !survey.needed[withoutTwinSuffix(name)] {
			waste, pruned.Objects, pruned.Bytes = append(waste, name), pruned.Objects+1, pruned.Bytes+size
		}
	}
	if try {
		return pruned, nil
	}
	return pruned, inParallel(ctx, len(waste), func(ctx context.Context, i int) error { return s.Delete(ctx, waste[i]) })
}

// onSteadyRoots calls do until no backup has begun or ended meanwhile, and no other prune has removed a night.
func (s Shelf) onSteadyRoots(ctx context.Context, do func(Nights) error) (Nights, error) {
	for range attempts {
		all, err := s.Nights(ctx)
		if err != nil {
			return all, err
		}
		failure := do(all)
		roots, err := s.listRoots(ctx)
		if err != nil || maps.Equal(roots, all.roots) {
			return all, errors.Join(failure, err)
		}
	}
	return Nights{}, errors.New("backups keep beginning and ending: prune again")
}

// choose applies a policy, unless that would rest on a night that is not whole. It keeps each night that no later one can replace.
func (s *Survey) choose(ctx context.Context, all Nights, policy Policy) (pruned Pruned, _ error) {
	kept, removed, err := policy.split(all)
	if err != nil {
		return pruned, err
	}
	if len(kept) > 0 {
		lost, err := s.Lost(ctx, kept[0])
		if err != nil {
			return pruned, err
		} else if len(lost) > 0 {
			return pruned, fmt.Errorf("the last night is not whole, since %w: run lacuna backup --repair first", lost[0])
		}
	}
	p := prover{shelf: s.shelf}
	kept = nil
	for _, night := range slices.Backward(all.Finished) {
		if slices.Contains(policy.Drop, night.Name) {
			continue
		}
		if at := slices.Index(removed, night.Name); at >= 0 {
			why, err := whyNeeded(ctx, night, kept, p.checkReplaces)
			if err != nil {
				return pruned, err
			} else if why == "" {
				continue
			}
			removed, pruned.Needed = slices.Delete(removed, at, at+1), append(pruned.Needed, Needed{night, why})
		} else if len(kept) > 0 && awaitsVouch(night, kept) {
			pruned.Needed = append(pruned.Needed, Needed{night, "is of another archive, in which no restore of it has been vouched for"})
		}
		kept, pruned.Kept = append(kept, night), slices.Insert(pruned.Kept, 0, night.Name)
	}
	pruned.Removed = removed
	return pruned, s.markAll(ctx, all, removed, true)
}

// markAll finds what roots and claims need. With pretend, it takes some for removed.
func (s *Survey) markAll(ctx context.Context, all Nights, removed []string, pretend bool) error {
	for _, root := range slices.Sorted(maps.Keys(all.roots)) {
		name := writerOf(root)
		counts := root == rootName(name) || root == claimName(name) && slices.Contains(all.Unfinished, name)
		if !counts || pretend && slices.Contains(removed, name) {
			continue
		}
		err := s.mark(ctx, root)
		if isDamage(err) {
			return fmt.Errorf("%w, so nobody can tell what its night needs: put a copy in its place, or add --drop %s", err, name)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (s *Survey) mark(ctx context.Context, root string) error {
	night, err := s.shelf.getRoot(ctx, root)
	if err != nil || night.Name == "" {
		return err
	}
	s.needed[withoutTwinSuffix(rootTwinName(night.Name))] = true
	lost, err := s.Lost(ctx, night)
	if i := slices.IndexFunc(lost, func(d *Damage) bool { return s.blind[d.Object] }); err == nil && i >= 0 {
		return lost[i]
	}
	return err
}

// removeRoots leaves the root of a backup that has finished since it was taken for dead.
func (s Shelf) removeRoots(ctx context.Context, all Nights, nights []string) error {
	return inParallel(ctx, len(nights), func(ctx context.Context, i int) error {
		for _, name := range []string{rootName(nights[i]), rootName(nights[i]) + ".tmp", claimName(nights[i])} {
			if _, listed := all.roots[name]; !listed {
				continue
			}
			if err := s.Delete(ctx, name); err != nil {
				return err
			}
		}
		return nil
	})
}
