package points

import "slices"

// Names is a set of names of labels: some listed ones, in order, or all but those.
type Names struct {
	Listed []string
	AllBut bool
}

// Only returns the set of some names.
func Only(names ...string) Names {
	listed := append([]string(nil), names...)
	slices.Sort(listed)
	return Names{Listed: slices.Compact(listed)}
}

// Has tells whether a name is in the set.
func (n Names) Has(name string) bool {
	_, listed := slices.BinarySearch(n.Listed, name)
	return listed != n.AllBut
}

// IsEmpty tells whether none is.
func (n Names) IsEmpty() bool { return !n.AllBut && len(n.Listed) == 0 }

// Others returns the names that are not in the set.
func (n Names) Others() Names { return Names{n.Listed, !n.AllBut} }

// And returns the names that are in both sets.
func (n Names) And(o Names) Names {
	if n.IsEmpty() || o.IsEmpty() { // as the open labels of every stored series are
		return Names{}
	}
	both := Only(slices.Concat(n.Listed, o.Listed)...)
	both.AllBut = n.AllBut && o.AllBut
	both.Listed = slices.DeleteFunc(both.Listed, func(name string) bool { return (n.Has(name) && o.Has(name)) == both.AllBut })
	return both
}

// Or returns the names that are in either set.
func (n Names) Or(o Names) Names {
	if n.IsEmpty() && o.IsEmpty() {
		return Names{}
	}
	return n.Others().And(o.Others()).Others()
}

// Without returns the set less some names.
func (n Names) Without(names ...string) Names {
	if n.IsEmpty() {
		return Names{}
	}
	return n.And(Only(names...).Others())
}
