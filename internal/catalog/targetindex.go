package catalog

import (
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// targetIndex spares a question a look at each target of a slice. Questions build its parts as they need them.
type targetIndex struct {
	kindsOnce sync.Once
	// Targets of one kind answer for the same metrics. kinds has the first of each.
	kinds  []*Target
	kindOf []int32
	// ofKinds has the targets of some sets of kinds, and columns the columns of some labels.
	ofKinds recent[Selected]
	columns recent[column]
}

// recent keeps the values of the last few keys, of which askers may make up any number.
type recent[V any] struct{ all atomic.Pointer[[]keyed[V]] }

type keyed[V any] struct {
	key   string
	value V
}

// get calls find unless the key's value is kept.
func (r *recent[V]) get(key string, find func() V) V {
	const mostKept, longestKey = 24, 256
	var known []keyed[V]
	if all := r.all.Load(); all != nil {
		known = *all
	}
	for i := range known {
		if known[i].key == key {
			return known[i].value
		}
	}
	value := find()
	if len(key) <= longestKey {
		r.all.Store(new(append([]keyed[V]{{strings.Clone(key), value}}, known[:min(len(known), mostKept-1)]...)))
	}
	return value
}

// targetKinds returns the index once it has its kinds.
func (s *Slice) targetKinds() *targetIndex {
	x := &s.targetIndex
	x.kindsOnce.Do(func() {
		plain := map[Profile]int32{}
		for _, target := range s.Targets() {
			t := target.Target
			isPlain := !t.Aside && len(t.LeftOut)+len(t.yieldsTo) == 0
			kind, known := plain[t.Profile]
			if !known || !isPlain {
				kind, x.kinds = int32(len(x.kinds)), append(x.kinds, t)
			}
			if isPlain {
				plain[t.Profile] = kind
			}
			x.kindOf = append(x.kindOf, kind)
		}
	})
	return x
}

// column has a hash of the value that each target of a slice fixes for a label, or 0 if it fixes none. It is nil if no target does.
type column []uint32

var columnSeed = maphash.MakeSeed()

func hashOfValue(value string) uint32 { return uint32(maphash.String(columnSeed, value)) | 1 }

func (s *Slice) column(label string) column {
	return s.targetIndex.columns.get(label, func() (hashes column) {
		for i, target := range s.Targets() {
			value := target.FixedLabel(label)
			if value == "" {
				continue
			}
			if hashes == nil {
				hashes = make(column, len(s.Targets()))
			}
			hashes[i] = hashOfValue(value)
		}
		return hashes
	})
}

// next returns the first target from some place on that may pass a test, or the length of the column. The hashes are those of
// the only values that pass, in order, or nil if the test has no such list.
func (c column) next(from int, hashes []uint32) int {
	if len(hashes) == 1 {
		for wanted := hashes[0]; from < len(c) && c[from] != wanted && c[from] != 0; {
			from++
		}
		return from
	}
	for ; from < len(c) && hashes != nil && c[from] != 0; from++ {
		if _, listed := slices.BinarySearch(hashes, c[from]); listed {
			break
		}
	}
	return from
}
