package inventory

import (
	"hash/maphash"
	"maps"
	"slices"
)

// The tables below are copied on write, one page at a time, so a change to a few machines costs
// a few pages however many machines there are. Each put is given the table from which this one
// was cloned, and copies a page only while the two still share it.

const (
	namePages  = 1024
	idPageSize = 512
)

var nameSeed = maphash.MakeSeed()

// nameTable finds the terms of machines by name.
type nameTable []*map[string]named

// named is the terms of a name. Most have one, which takes no list.
type named struct {
	latest *Machine
	all    *[]*Machine // in order, if there are several
}

func namePage(name string) uint64 { return maphash.String(nameSeed, name) % namePages }

func (t nameTable) get(name string) named {
	if len(t) == 0 {
		return named{}
	}
	if page := t[namePage(name)]; page != nil {
		return (*page)[name]
	}
	return named{}
}

func (n named) terms() []*Machine {
	switch {
	case n.all != nil:
		return *n.all
	case n.latest != nil:
		return []*Machine{n.latest}
	}
	return nil
}

func (t nameTable) clone() nameTable {
	c := make(nameTable, namePages)
	copy(c, t)
	return c
}

// put sets the term of a name that has some id. Nil removes it.
func (t nameTable) put(parent nameTable, name string, id uint32, m *Machine) {
	i := namePage(name)
	switch {
	case t[i] == nil:
		t[i] = &map[string]named{}
	case len(parent) > 0 && t[i] == parent[i]:
		page := maps.Clone(*t[i])
		t[i] = &page
	}
	page := *t[i]
	terms := slices.DeleteFunc(slices.Clone(page[name].terms()), func(old *Machine) bool { return old.ID == id })
	if m != nil {
		at, _ := slices.BinarySearchFunc(terms, m, byName)
		terms = slices.Insert(terms, at, m)
	}
	switch len(terms) {
	case 0:
		delete(page, name)
	case 1:
		page[name] = named{latest: terms[0]}
	default:
		page[name] = named{terms[len(terms)-1], new(terms)}
	}
}

// idTable finds machines by id.
type idTable []*[idPageSize]*Machine

func (t idTable) get(id uint32) *Machine {
	if i := int(id / idPageSize); i < len(t) && t[i] != nil {
		return t[i][id%idPageSize]
	}
	return nil
}

// clone returns a copy with room for ids up to last.
func (t idTable) clone(last uint32) idTable {
	c := make(idTable, last/idPageSize+1)
	copy(c, t)
	return c
}

// put sets an id's machine. Nil removes it.
func (t idTable) put(parent idTable, id uint32, m *Machine) {
	i := int(id / idPageSize)
	switch {
	case t[i] == nil:
		t[i] = new([idPageSize]*Machine)
	case i < len(parent) && t[i] == parent[i]:
		page := *t[i]
		t[i] = &page
	}
	t[i][id%idPageSize] = m
	if m == nil && *t[i] == ([idPageSize]*Machine{}) {
		t[i] = nil
	}
}
