package main

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// scrapes stores a scrape as one fact. The origin checks a row and passes it on, and only heads and files know of series.
type scrapes struct{ checked map[int]uint64 }

func (s *scrapes) originate(b []byte, r *row) []byte {
	if len(r.list) > 0 && xxh3.Hash(r.list) != r.hash {
		panic("wrong list")
	}
	if s.checked[r.target] != r.hash {
		if s.checked[r.target] = r.hash; len(unpackNames(r.list)) != r.count {
			panic("wrong list")
		}
	}
	for in := (codec.Reader{B: r.values}); len(in.B) > 0; {
		readValue(&in)
	}
	return r.append(b)
}

func (s *scrapes) open(folder string) shard {
	return &scrapeShard{targets: openTargets(folder), heads: map[int]*head{}, ids: map[string]int32{}}
}

type scrapeShard struct {
	targets
	heads map[int]*head
	names []string // of the series in the heads
	ids   map[string]int32
	room  []byte
}

// head has a target's rows, each as its changes from the one before. Columns are only added until the flush.
type head struct {
	hash    uint64
	list    []byte
	series  []int32         // of each column
	columns []int32         // of each sample of the current list
	known   map[int32]int32 // kept only for a target whose list has changed
	latest  []latest
	rows    [][]byte
}

func (s *scrapeShard) relist(h *head) {
	if h.known == nil && len(h.series) > 0 {
		h.known = map[int32]int32{}
		for column, id := range h.series {
			h.known[id] = int32(column)
		}
	}
	names := unpackNames(h.list)
	h.columns = make([]int32, len(names))
	for i, name := range names {
		id, ok := s.ids[name]
		if !ok {
			name, id = strings.Clone(name), int32(len(s.names))
			s.ids[name], s.names = id, append(s.names, name)
		}
		if h.columns[i], ok = h.known[id]; !ok {
			h.columns[i], h.series = int32(len(h.series)), append(h.series, id)
			if h.known != nil {
				h.known[id] = h.columns[i]
			}
		}
	}
	h.latest = append(h.latest, make([]latest, len(h.series)-len(h.latest))...)
}

func (s *scrapeShard) apply(record []byte) {
	for in := (codec.Reader{B: record}); len(in.B) > 0; {
		r := readRow(&in)
		s.number(r.target, r.slot, r.count)
		if s.heads[r.target] == nil {
			s.heads[r.target] = new(head)
		}
		h := s.heads[r.target]
		if len(r.list) > 0 && r.hash != h.hash {
			h.hash, h.list, h.columns = r.hash, slices.Clone(r.list), nil
		}
		b := uv(s.room[:0], r.slot)
		if h.columns != nil {
			b = uv(b, 0)
		} else {
			s.relist(h)
			b = uv(b, r.count)
			for i, prev := 0, int32(0); i < r.count; prev, i = h.columns[i], i+1 {
				b = appendSigned(b, h.columns[i]-prev)
			}
		}
		mask, values, changed := len(b), codec.Reader{B: r.values}, false
		b = append(b, make([]byte, (r.count+7)/8)...)
		for i, column := range h.columns {
			if b, changed = h.latest[column].appendChange(b, &values); changed {
				b[mask+i/8] |= 1 << (i % 8)
			}
		}
		s.room, h.rows = b, append(h.rows, slices.Clone(b))
	}
}

func appendSigned(b []byte, d int32) []byte {
	return uv(b, int(bits.RotateLeft32(uint32(d), 1)^uint32(d>>31<<1)))
}
func readSigned(r *codec.Reader) int32 {
	x := uint32(r.Uvarint())
	return int32(x>>1) ^ -int32(x&1)
}

func (s *scrapeShard) flush(first, end int) {
	w := s.begin(first, end)
	lists, places, metrics := map[string][]string{}, make([]int, len(s.names)), make([]string, len(s.names))
	for id, name := range s.names {
		metrics[id] = metricOf(name)
		places[id], lists[metrics[id]] = len(lists[metrics[id]]), append(lists[metrics[id]], name)
	}
	for metric, names := range lists {
		w.of(key{-1, metric})[0] = packNames(names)
	}
	type lane struct {
		latest
		value  float64
		values []float64
		runs   []int32
	}
	var lanes []lane
	var columns []int32
	for target, h := range s.heads {
		for len(lanes) < len(h.series) {
			lanes = append(lanes, lane{})
		}
		for _, b := range h.rows {
			r := codec.Reader{B: b}
			slot := int32(r.Uvarint())
			if n := r.Uvarint(); n > 0 {
				columns = columns[:0]
				for column := int32(0); n > 0; n-- {
					column += readSigned(&r)
					columns = append(columns, column)
				}
			}
			mask := r.Bytes((len(columns) + 7) / 8)
			for i, column := range columns {
				l := &lanes[column]
				if mask[i/8]>>(i%8)&1 != 0 {
					l.value = l.readChange(&r)
				}
				l.values, l.runs = append(l.values, l.value), extend(l.runs, slot)
			}
		}
		for column, id := range h.series {
			l := &lanes[column]
			w.add(w.of(key{target / work.perSite, metrics[id]}), places[id], l.runs, l.values)
			*l = lane{values: l.values[:0], runs: l.runs[:0]}
		}
		*h = head{hash: h.hash, list: h.list}
	}
	s.names, s.ids = nil, map[string]int32{}
	s.finish(w)
}

func (s *scrapeShard) answer(q *question, a answer) {
	s.scan(q, a, func(p *part) func(int) string {
		names := unpackNames(p.read(key{-1, q.metric}, 0).B)
		for i := range names {
			names[i] = labelOf(names[i], q.by)
		}
		return func(series int) string { return names[series] }
	})
}
