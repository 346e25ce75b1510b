package series

import (
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Dictionary has the lists of a shard's heads unpacked, with each series once. It only grows, so the shard begins
// another at each flush. The zero value is ready, and safe for many goroutines.
type Dictionary struct {
	mu      sync.Mutex
	layouts map[scrape.List]*layout
	ids     map[scrape.Series]int32
	names   atomic.Pointer[[]scrape.Series]
	bytes   atomic.Int64
}

// layout is an unpacked list.
type layout struct {
	list scrape.List
	ids  []int32
	in   *Dictionary
}

// The memory of a series and of a list in a dictionary, beyond their text.
const nameBytes, layoutBytes = 72, 96

// Bytes returns about how much memory it takes.
func (d *Dictionary) Bytes() int64 { return d.bytes.Load() }

// Learn unpacks the lists of some scrapes, and tells whether all are sound.
func (d *Dictionary) Learn(scrapes []scrape.Scrape) bool {
	for i, s := range scrapes {
		if (i == 0 || s.List != scrapes[i-1].List) && d.layoutOf(s.List) == nil {
			return false
		}
	}
	return true
}

// layoutOf returns nil for a list that is damaged.
func (d *Dictionary) layoutOf(list scrape.List) *layout {
	d.mu.Lock()
	defer d.mu.Unlock()
	if l := d.layouts[list]; l != nil {
		return l
	}
	series, err := list.Series()
	if err != nil {
		return nil
	}
	var names []scrape.Series
	if d.layouts == nil {
		d.layouts, d.ids = map[scrape.List]*layout{}, map[scrape.Series]int32{}
	} else {
		names = *d.names.Load()
	}
	l := &layout{list, make([]int32, len(series)), d}
	bytes := layoutBytes + len(list) + 4*len(series)
	for i, s := range series {
		id, known := d.ids[s]
		if !known {
			s, id = scrape.Series(strings.Clone(string(s))), int32(len(names))
			d.ids[s], names, bytes = id, append(names, s), bytes+nameBytes+len(s)
		}
		l.ids[i] = id
	}
	d.layouts[list] = l
	d.names.Store(&names)
	d.bytes.Add(int64(bytes))
	return l
}

func (l *layout) names() []scrape.Series { return *l.in.names.Load() }

// family returns the places of the series that have a prefix.
func (l *layout) family(prefix string) (from, to int) {
	names := l.names()
	from = sort.Search(len(l.ids), func(i int) bool { return string(names[l.ids[i]]) >= prefix })
	for to = from; to < len(l.ids) && strings.HasPrefix(string(names[l.ids[to]]), prefix); {
		to++
	}
	return from, to
}

// eachPrefix visits those of its metrics.
func (l *layout) eachPrefix(visit func(prefix string)) {
	names, prefix := l.names(), ""
	for _, id := range l.ids {
		if s := names[id]; prefix == "" || !strings.HasPrefix(string(s), prefix) {
			prefix = string(s[:len(s.Metric())+len(prefixEnd)])
			visit(prefix)
		}
	}
}
