package series

import (
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Dictionary has the lists of a shard's heads unpacked, with each series once. It only grows, so the shard begins
// another at each flush. A list for which there is no room stays packed, and each reader unpacks it for itself.
// The zero value is ready, and safe for many goroutines.
type Dictionary struct {
	// Room gives it memory, until it is closed.
	Room *Room

	mu      sync.Mutex
	taken   int64
	closed  bool
	layouts map[scrape.List]*layout
	ids     map[scrape.Series]int32
	names   atomic.Pointer[[]scrape.Series]
	bytes   atomic.Int64
}

// layout is a list in a dictionary.
type layout struct {
	list scrape.List
	ids  []int32 // nil if it stays packed
	in   *Dictionary
}

// The memory of a series and of a list in a dictionary, beyond their text.
const nameBytes, layoutBytes = 72, 96

// Close gives its room back, once no head needs it.
func (d *Dictionary) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.Room.give(d.taken)
	d.taken, d.closed = 0, true
}

// mostBytes returns what a list may add to a dictionary, and takes while it is unpacked.
func mostBytes(list scrape.List) int {
	return layoutBytes + len(list) + list.Size() + (nameBytes+4)*list.Len() + list.Memory()
}

// Bytes returns about how much memory it takes, or would take if no list stayed packed.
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
	if d.layouts == nil {
		d.layouts, d.ids = map[scrape.List]*layout{}, map[scrape.Series]int32{}
		d.names.Store(new([]scrape.Series))
	}
	most, before := int64(mostBytes(list)), d.taken
	if d.closed || !d.Room.take(most) {
		return d.keepPacked(list)
	}
	l := d.unpack(list)
	d.Room.give(most - (d.taken - before))
	return l
}

func (d *Dictionary) keepPacked(list scrape.List) *layout {
	if d.Room != nil && list.Memory() > meterStep {
		d.Room.check <- struct{}{}
		defer func() { <-d.Room.check }()
	}
	if _, err := list.Series(); err != nil {
		return nil
	}
	d.layouts[list] = &layout{list: list, in: d}
	d.bytes.Add(int64(layoutBytes + len(list) + list.Size()))
	return d.layouts[list]
}

func (d *Dictionary) unpack(list scrape.List) *layout {
	series, err := list.Series()
	if err != nil {
		return nil
	}
	names := *d.names.Load()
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
	d.taken += int64(bytes)
	return l
}

// unpacked is a reader's own dictionary, for the lists that a shard's has kept packed.
type unpacked struct {
	*Dictionary
	bytes int
}

func (u *unpacked) forget(m *meter) {
	m.free(u.bytes)
	*u = unpacked{}
}

// open replaces the rows that have such lists with copies whose series can be read.
func (u *unpacked) open(rows []*row, m *meter) error {
	for i, r := range rows {
		if r.layout.ids != nil {
			continue
		}
		if u.Dictionary == nil {
			u.Dictionary = new(Dictionary)
		}
		rows[i] = new(*r)
		if i > 0 && rows[i-1].layout.list == r.layout.list {
			rows[i].layout = rows[i-1].layout
			continue
		}
		if err := m.raise(&u.bytes, int(u.Bytes())+mostBytes(r.layout.list)); err != nil {
			return err
		}
		rows[i].layout = u.layoutOf(r.layout.list)
	}
	return nil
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
