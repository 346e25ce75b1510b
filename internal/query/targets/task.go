package targets

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
)

// Task is some targets of one shard.
type Task struct {
	Shard int
	// Sources are in the order of their ids.
	Sources []catalog.Source
	entries []*entry // of their keys
	// targets has the sources that reduce as one, each in time order. Those of a block follow each other.
	targets [][]int
	// alike tells that they have one key, period and hold, and that totals may serve for them.
	alike bool
}

// liveCells is about how many cells a task has unpacked, for its targets' keys and again for their groups.
const liveCells = subanswer.Stretch

// member is a source on its way to a task.
type member struct {
	catalog.Source
	slice uint32
	entry *entry
	first *catalog.Source // of the terms that it reduces with
}

// Divide cuts the targets that a replica has into tasks of about some size. Whole tells whether it has all the
// sources that share the fixed labels of a machine.
func (t *Table) Divide(of *catalog.Catalog, selected []catalog.Selected, size int, whole func(*catalog.Machine) bool) (tasks []Task, _ error) {
	byShard, err := t.members(of, selected, whole)
	for shard, members := range byShard {
		tasks, members = t.appendAlike(tasks, shard, members)
		slices.SortFunc(members, func(a, b member) int { return cmp.Compare(a.first.ID, b.first.ID) })
		for len(members) > 0 {
			n, keys := 1, 1
			for ; n < len(members); n++ {
				if members[n].entry != members[n-1].entry {
					keys++
				}
				if members[n].first != members[n-1].first && (n >= size || keys*t.Buckets > liveCells) {
					break
				}
			}
			tasks, members = append(tasks, newTask(shard, members[:n])), members[n:]
		}
	}
	return tasks, err
}

// appendAlike appends a task for each set of targets that totals may serve for, and returns the other members.
func (t *Table) appendAlike(tasks []Task, shard int, members []member) (_ []Task, rest []member) {
	type likeness struct {
		slice, name  uint32
		period, hold int64
		entry        *entry
	}
	of := func(m *member) likeness { return likeness{m.slice, m.ID.Metric(), m.Period, m.Hold, m.entry} }
	sets := map[likeness][]member{}
	for n := 1; len(members) > 0; members, n = members[n:], 1 {
		like := of(&members[0])
		for n < len(members) && of(&members[n]) == like {
			n++
		}
		switch {
		case !t.mayTotal(members[0].Stream):
			rest = append(rest, members[:n]...)
		case sets[like] == nil:
			sets[like] = members[:n:n]
		default:
			sets[like] = append(sets[like], members[:n]...)
		}
	}
	for _, set := range sets {
		if len(set) < t.leastTotalled(set[0].Stream) {
			rest = append(rest, set...)
			continue
		}
		tasks = append(tasks, newTask(shard, set))
		tasks[len(tasks)-1].alike = true
	}
	return tasks, rest
}

func (t *Table) members(of *catalog.Catalog, selected []catalog.Selected, whole func(*catalog.Machine) bool) (_ map[int][]member, err error) {
	type name struct {
		machine, target string
		block           *Block
	}
	byShard, firsts := map[int][]member{}, map[name]*catalog.Source{}
	var key []byte
	var e *entry
	for _, in := range selected {
		members := slices.Grow(byShard[in.Slice.Shard], len(in.Sources))
		var nameOf func(catalog.Source) string
		if in.Terms && !t.Level {
			nameOf = catalog.SeriesNames(in.Sources, of.MetricName)
		}
		for i, s := range in.Sources {
			if key = t.appendKeyOf(key[:0], s); e == nil || string(key) != string(e.key) {
				b, isNew := t.Block(Key(key))
				b.Whole = b.Whole || isNew && whole(s.Machine)
				if e, err = t.entry(b, Key(key)); err != nil {
					return nil, err
				}
			}
			m := member{s, in.Slice.ID, e, &in.Sources[i]}
			if nameOf != nil {
				n := name{s.Machine.Name, nameOf(s), e.block}
				firsts[n] = cmp.Or(firsts[n], m.first)
				m.first = firsts[n]
			}
			members = append(members, m)
			e.block.awaited.Add(int64(t.stretches()))
		}
		byShard[in.Slice.Shard] = members
	}
	return byShard, nil
}

func newTask(shard int, members []member) Task {
	slices.SortFunc(members, func(a, b member) int { return cmp.Compare(a.ID, b.ID) })
	task := Task{Shard: shard, Sources: make([]catalog.Source, len(members)), entries: make([]*entry, len(members))}
	order := make([]int, len(members))
	for i, m := range members {
		task.Sources[i], task.entries[i], order[i] = m.Source, m.entry, i
	}
	slices.SortFunc(order, func(i, j int) int {
		a, b := &members[i], &members[j]
		return cmp.Or(a.entry.block.number-b.entry.block.number, cmp.Compare(a.first.ID, b.first.ID), cmp.Compare(a.Start, b.Start))
	})
	for len(order) > 0 {
		n := 1
		for n < len(order) && members[order[n]].first == members[order[0]].first {
			n++
		}
		task.targets, order = append(task.targets, order[:n]), order[n:]
	}
	return task
}
