package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
)

// Survey finds the objects that nights need, and those of them that are lost. It looks only once at what they share.
type Survey struct {
	shelf Shelf
	// check looks at an object that names no others.
	check func(context.Context, ref) error
	// passed has the objects that are not looked at, nor those that they name.
	passed map[string]bool

	mu     sync.Mutex
	needed map[string]bool
	found  map[visit][]*Damage
	// blind has the lost objects that name others.
	blind map[string]bool
	// worn, unless it is nil, gathers the lost copies of the indexes that are sound in their other copy.
	worn map[string]*Damage
}

// visit is an object, as far as it counts from some horizon on.
type visit struct {
	name    string
	horizon int64
}

func (s Shelf) survey(check func(context.Context, ref) error) *Survey {
	return &Survey{shelf: s, check: check, needed: map[string]bool{}, found: map[visit][]*Damage{}, blind: map[string]bool{}}
}

// Verifier returns a survey that reads every byte.
func (s Shelf) Verifier() *Survey {
	turns := make(chan struct{}, 2*workers)
	return s.survey(func(ctx context.Context, r ref) error {
		turns <- struct{}{}
		defer func() { <-turns }()
		_, err := s.get(ctx, r)
		return err
	})
}

// Lost returns what a night needs and lacks, by name.
func (s *Survey) Lost(ctx context.Context, night Night) ([]*Damage, error) {
	lost, err := descend(ctx, s, night.Contents, 0, func(all *contents) (next []step) {
		for _, r := range all.Machines {
			next = append(next, func(ctx context.Context) ([]*Damage, error) { return s.visitIndex(ctx, r, 0, nil) })
		}
		for _, r := range all.Groups {
			next = append(next, func(ctx context.Context) ([]*Damage, error) { return descend(ctx, s, r, 0, s.monthsOf) })
		}
		return next
	})
	return slices.SortedFunc(slices.Values(lost), byObject), err
}

// Worn returns, by name, the lost copies of some nights' indexes and roots whose other copy is sound. They cost no reading.
func (s Shelf) Worn(ctx context.Context, nights []Night) ([]*Damage, error) {
	survey := s.survey(func(context.Context, ref) error { return nil })
	survey.worn = map[string]*Damage{}
	for _, night := range nights {
		if !night.Twins {
			continue
		}
		if _, err := survey.Lost(ctx, night); err != nil {
			return nil, err
		}
		for _, name := range []string{rootName(night.Name), rootTwinName(night.Name)} {
			if _, err := s.readRoot(ctx, name); survey.noteWorn(err) != nil {
				return nil, err
			}
		}
	}
	return slices.SortedFunc(maps.Values(survey.worn), byObject), nil
}

func byObject(a, b *Damage) int { return cmp.Compare(a.Object, b.Object) }

// noteWorn notes a [Damage], and returns any other error.
func (s *Survey) noteWorn(err error) error {
	lost, err := asLost(err)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, damage := range lost {
		s.worn[damage.Object] = damage
	}
	return err
}

// step returns what is lost of an object, and of all that it names.
type step func(context.Context) ([]*Damage, error)

func (s *Survey) monthsOf(g *group) (next []step) {
	for _, m := range g.Months {
		next = append(next, func(ctx context.Context) ([]*Damage, error) {
			return descend(ctx, s, m.ref, max(m.From, g.Horizon), func(read *month) (days []step) {
				for _, d := range read.daysFrom(g.Horizon) {
					days = append(days, s.leaf(d.ref))
				}
				return days
			})
		})
	}
	return next
}

func (s *Survey) leaf(r ref) step {
	return func(ctx context.Context) ([]*Damage, error) {
		return s.once(visit{name: r.Name}, func() ([]*Damage, error) { return asLost(s.check(ctx, r)) })
	}
}

func descend[T any](ctx context.Context, s *Survey, r ref, horizon int64, steps func(*T) []step) ([]*Damage, error) {
	return s.visitIndex(ctx, r, horizon, func(packed []byte) ([]step, error) {
		index := new(T)
		if err := unpackJSON(packed, index); err != nil {
			return nil, err
		}
		return steps(index), nil
	})
}

// visitIndex reads an index, and takes its steps. Those are nil if it names no objects.
func (s *Survey) visitIndex(ctx context.Context, r ref, horizon int64, steps func(packed []byte) ([]step, error)) ([]*Damage, error) {
	return s.once(visit{r.Name, horizon}, func() ([]*Damage, error) {
		packed, err := s.shelf.getIndex(ctx, r)
		if err != nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.blind[r.Name] = steps != nil
			return asLost(err)
		}
		if s.worn != nil {
			_, first := s.shelf.get(ctx, r)
			_, second := s.shelf.get(ctx, r.twin())
			err = cmp.Or(s.noteWorn(first), s.noteWorn(second))
		}
		if err != nil || steps == nil {
			return nil, err
		}
		next, err := steps(packed)
		if err != nil {
			return nil, err
		}
		lost := make([][]*Damage, len(next))
		err = inParallel(ctx, len(next), func(ctx context.Context, i int) (err error) {
			lost[i], err = next[i](ctx)
			return err
		})
		return slices.Concat(lost...), err
	})
}

// once is for the objects of one night at a time, which are all different.
func (s *Survey) once(v visit, look func() ([]*Damage, error)) ([]*Damage, error) {
	s.mu.Lock()
	lost, seen := s.found[v]
	s.mu.Unlock()
	if seen || s.passed[v.name] {
		return lost, nil
	}
	lost, err := look()
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.needed[v.name], s.found[v] = true, lost
	}
	return lost, err
}

func asLost(err error) ([]*Damage, error) {
	if damage, ok := errors.AsType[*Damage](err); ok {
		return []*Damage{damage}, nil
	}
	return nil, err
}

// listAll returns the sizes of all objects but roots and claims.
func (s Shelf) listAll(ctx context.Context) (map[string]int64, error) {
	sizes, err := s.List(ctx, dataFolder)
	if err != nil {
		return nil, err
	}
	indexes, err := s.List(ctx, indexFolder)
	maps.Copy(sizes, indexes)
	return sizes, err
}
