package main

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// catalog gives each series of each target an id. It is as small as it can be: equal names are kept and declared once, and
// it has no copies, terms or limits. Every node holds all of it, and every birth is ordered by Raft.
type catalog struct {
	names     []string
	metrics   []int32 // of each name
	nameIDs   map[string]int32
	metricIDs map[string]int32
	metricOf  []string
	series    [][]int32 // each target's names, by the number of its series
	lists     []list    // what the origin remembers of each target's last list
	raft      []byte
	entries   int
}

type list struct {
	hash    uint64
	numbers []int32
	known   map[int32]int32 // kept only for a target whose list has changed
}

func newCatalog(raft []byte) *catalog {
	c := &catalog{nameIDs: map[string]int32{}, metricIDs: map[string]int32{}, series: make([][]int32, work.targets), lists: make([]list, work.targets)}
	for r := (codec.Reader{B: raft}); len(r.B) > 0; {
		target := r.Uvarint()
		for n := r.Uvarint(); n > 0; n-- {
			id := int32(r.Uvarint())
			if int(id) == len(c.names) {
				c.addName(string(r.Sized()))
			}
			c.series[target] = append(c.series[target], id)
		}
	}
	return c
}

func (c *catalog) addName(name string) {
	if metric := metricOf(name); c.metricIDs[metric] == 0 {
		c.metricOf = append(c.metricOf, metric)
		c.metricIDs[metric] = int32(len(c.metricOf))
	}
	c.nameIDs[name], c.names, c.metrics = int32(len(c.names)), append(c.names, name), append(c.metrics, c.metricIDs[metricOf(name)])
}

// resolve returns the number of each sample's series, and declares those that are new.
func (c *catalog) resolve(r *row) []int32 {
	l := &c.lists[r.target]
	if l.hash == r.hash {
		return l.numbers
	}
	if l.known == nil && len(c.series[r.target]) > 0 {
		l.known = map[int32]int32{}
		for number, id := range c.series[r.target] {
			l.known[id] = int32(number)
		}
	}
	var entry []byte
	born := 0
	l.hash, l.numbers = r.hash, make([]int32, 0, r.count)
	for _, name := range unpackNames(r.list) {
		id, named := c.nameIDs[name]
		if !named {
			id = int32(len(c.names))
			c.addName(strings.Clone(name))
		}
		number, ok := l.known[id]
		if !ok {
			number, born, entry = int32(len(c.series[r.target])), born+1, uv(entry, int(id))
			if c.series[r.target] = append(c.series[r.target], id); !named {
				entry = codec.AppendSized(entry, []byte(name))
			}
			if l.known != nil {
				l.known[id] = number
			}
		}
		l.numbers = append(l.numbers, number)
	}
	if born > 0 {
		c.raft, c.entries = append(uv(uv(c.raft, r.target), born), entry...), c.entries+1
	}
	return l.numbers
}

// lean is lanes at their best. A lane has no numbers or times of its own, and a seal names its samples.
type lean struct{ *catalog }

func (l lean) originate(b []byte, r *row) []byte {
	b = binary.LittleEndian.AppendUint64(uv(uv(uv(b, r.target), r.slot), r.count), r.hash)
	in, prev := codec.Reader{B: r.values}, int32(0)
	for _, number := range l.resolve(r) {
		from := in.B
		readValue(&in)
		b, prev = append(appendSigned(b, number-prev), from[:len(from)-len(in.B)]...), number
	}
	return b
}

func (l lean) open(folder string) shard {
	return &leanShard{targets: openTargets(folder), catalog: l.catalog, lanes: map[int][]leanLane{}}
}

type leanShard struct {
	targets
	*catalog
	lanes map[int][]leanLane
}

// leanLane has, for each change or return, the slots since the last one, and for a return those without a sample.
type leanLane struct {
	latest
	noted, next int32
	head        []byte
}

func (s *leanShard) apply(record []byte) {
	var room [24]byte
	for in := (codec.Reader{B: record}); len(in.B) > 0; {
		target, slot, count, _ := int(in.Uvarint()), int32(in.Uvarint()), int(in.Uvarint()), in.Uint64()
		lanes, number := s.lanes[target], int32(0)
		if more := len(s.series[target]) - len(lanes); more > 0 {
			lanes = append(lanes, make([]leanLane, more)...)
			s.lanes[target] = lanes
		}
		for range count {
			number += readSigned(&in)
			l := &lanes[number]
			if slot < l.next {
				panic("a conflict")
			}
			if slot > l.next {
				l.head, l.noted = uv(uv(l.head, int(l.next-l.noted)<<1|1), int(slot-l.next)), slot
			}
			if change, changed := l.appendChange(room[:0], &in); changed {
				l.head, l.noted = append(uv(l.head, int(slot-l.noted)<<1), change...), slot
			}
			l.next = slot + 1
		}
		s.number(target, int(slot), count)
	}
}

func (s *leanShard) flush(first, end int) {
	w := s.begin(first, end)
	var runs []int32
	var values []float64
	for target, lanes := range s.lanes {
		for number := range lanes {
			var last latest
			var at int32
			var value float64
			upTo := func(slot int32) {
				for ; at < slot; at++ {
					values, runs = append(values, value), extend(runs, at)
				}
			}
			runs, values = runs[:0], values[:0]
			for r := (codec.Reader{B: lanes[number].head}); len(r.B) > 0; {
				x := int32(r.Uvarint())
				if upTo(at + x>>1); x&1 == 1 {
					at += int32(r.Uvarint())
				} else {
					value = last.readChange(&r)
				}
			}
			if upTo(lanes[number].next); len(values) > 0 {
				name := s.series[target][number]
				w.add(w.of(key{target / work.perSite, s.metricOf[s.metrics[name]-1]}), int(name), runs, values)
			}
		}
	}
	clear(s.lanes)
	s.finish(w)
}

func (s *leanShard) answer(q *question, a answer) {
	label := func(name int) string { return labelOf(s.names[name], q.by) }
	s.scan(q, a, func(*part) func(int) string { return label })
}

// sources is lanes with the facts, the log and the store as they are. The origin's counters stand in for a producer's.
type sources struct {
	*catalog
	counters [][]int32
	facts    []model.Fact
	values   []float64
}

func (s *sources) id(target int, number int32) model.SourceID {
	return model.NewSourceID(uint32(s.metrics[s.series[target][number]]), uint32(target)<<sourceBits|uint32(number))
}

const sourceBits = 18

func (s *sources) originate(b []byte, r *row) []byte {
	numbers, in, sealed := s.resolve(r), codec.Reader{B: r.values}, seal(r.target, r.slot, r.count)
	counters := append(s.counters[r.target], make([]int32, len(s.series[r.target])-len(s.counters[r.target]))...)
	s.counters[r.target], s.facts, s.values = counters, s.facts[:0], slices.Grow(s.values[:0], r.count)[:r.count]
	for i, number := range numbers {
		counters[number]++
		f := sealed
		s.values[i] = readValue(&in)
		f.Source, f.Seq, f.Values = s.id(r.target, number), int64(counters[number]), s.values[i:i+1]
		s.facts = append(s.facts, f)
	}
	s.facts = append(s.facts, sealed)
	valueRoom = codec.AppendFacts(valueRoom[:0], s.facts)
	return codec.AppendSized(b, valueRoom)
}

func (s *sources) open(folder string) shard {
	return &sourceShard{sources: s, store: must(store.Open(vfs.OS, folder+"/store", nil)), number: folder[len(folder)-1] - 'a'}
}

type sourceShard struct {
	*sources
	store  *store.Shard
	buffer codec.FactBuffer
	number byte
}

func (s *sourceShard) apply(record []byte) {
	for in := (codec.Reader{B: record}); len(in.B) > 0; {
		s.store.Apply(must(s.buffer.Decode(in.Sized())))
	}
}

func (s *sourceShard) flush(int, int) { must(0, s.store.Flush()) }

func (s *sourceShard) answer(q *question, a answer) {
	var seals, ids []model.SourceID
	for target, names := range s.series {
		if site := target / work.perSite; site%shards == int(s.number) && q.wants(site) {
			seals = append(seals, model.SourceID(target))
			for number, name := range names {
				if s.metrics[name] == s.metricIDs[q.metric] {
					ids = append(ids, s.id(target, int32(number)))
				}
			}
		}
	}
	var edges []int64
	for slot := 0; slot <= q.slots; slot += q.step {
		edges = append(edges, int64(slot)*work.interval)
	}
	ids = append(seals, ids...)
	r := must(s.store.Read(ids, model.Span{To: edges[len(edges)-1]}))
	defer r.Close()
	for i, id := range seals {
		a.addMissing(q, int(id), r.Timeline(i))
	}
	var table tile.Table
	for i, j := len(seals), 0; i < len(ids); i = j {
		j = r.Batch(i, len(ids), tile.MaxColumns)
		must(0, r.Fold(&table, i, j, edges, tile.Sum))
		for column, id := range ids[i:j] {
			target, number := int(id.Machine()>>sourceBits), id.Machine()&(1<<sourceBits-1)
			cells := a.cells(q, target/work.perSite, labelOf(s.names[s.series[target][number]], q.by))
			for b := range cells {
				cells[b].sum, cells[b].count = cells[b].sum+table.Value[b*table.Stride+column], cells[b].count+table.Count[b*table.Stride+column]
			}
		}
	}
}
