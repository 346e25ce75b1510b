package catalog

import (
	"hash/maphash"
	"maps"
	"slices"
)

// The tables below are copied on write, one block at a time, so a change to a few machines costs
// a few blocks however many machines there are. Each put is given the table from which this one
// was cloned, and copies a block only while the two still share it.

const (
	nameBlocks  = 1024
	idBlockSize = 512
)

var nameSeed = maphash.MakeSeed()

// nameTable finds the terms of machines by name.
type nameTable []*map[string]named

// named is the terms of a name. Most have one, which takes no list.
type named struct {
	latest *Machine
	all    *[]*Machine // in order, if there are several
}

func nameBlock(name string) uint64 { return maphash.String(nameSeed, name) % nameBlocks }

func (t nameTable) get(name string) named {
	if len(t) == 0 {
		return named{}
	}
	if block := t[nameBlock(name)]; block != nil {
		return (*block)[name]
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
	c := make(nameTable, nameBlocks)
	copy(c, t)
	return c
}

// put sets the term of a name that has some id. Nil removes it.
func (t nameTable) put(parent nameTable, name string, id uint32, m *Machine) {
	i := nameBlock(name)
	switch {
	case t[i] == nil:
		t[i] = &map[string]named{}
	case len(parent) > 0 && t[i] == parent[i] && m == nil:
		// A clone would keep the places of the names that have left, until the map had doubled.
		block := make(map[string]named, len(*t[i]))
		maps.Copy(block, *t[i])
		t[i] = &block
	case len(parent) > 0 && t[i] == parent[i]:
		block := maps.Clone(*t[i])
		t[i] = &block
	}
	block := *t[i]
	terms := slices.DeleteFunc(slices.Clone(block[name].terms()), func(old *Machine) bool { return old.ID == id })
	if m != nil {
		at, _ := slices.BinarySearchFunc(terms, m, byName)
		terms = slices.Insert(terms, at, m)
	}
	switch len(terms) {
	case 0:
		delete(block, name)
	case 1:
		block[name] = named{latest: terms[0]}
	default:
		block[name] = named{terms[len(terms)-1], new(terms)}
	}
}

// idTable finds machines by id.
type idTable []*[idBlockSize]*Machine

func (t idTable) get(id uint32) *Machine {
	if i := int(id / idBlockSize); i < len(t) && t[i] != nil {
		return t[i][id%idBlockSize]
	}
	return nil
}

// clone returns a copy with room for ids up to last.
func (t idTable) clone(last uint32) idTable {
	c := make(idTable, last/idBlockSize+1)
	copy(c, t)
	return c
}

// put sets an id's machine. Nil removes it.
func (t idTable) put(parent idTable, id uint32, m *Machine) {
	i := int(id / idBlockSize)
	switch {
	case t[i] == nil:
		t[i] = new([idBlockSize]*Machine)
	case i < len(parent) && t[i] == parent[i]:
		block := *t[i]
		t[i] = &block
	}
	t[i][id%idBlockSize] = m
	if m == nil && *t[i] == ([idBlockSize]*Machine{}) {
		t[i] = nil
	}
}
