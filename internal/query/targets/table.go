package targets

import (
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/wire"
)

// Table gathers the rows of one question on one node.
type Table struct {
	*Question
	// Memory grows by what the table holds.
	Memory level.Memory
	blocks map[Key]*Block
	keys   atomic.Int64
	// unpacked counts the bytes that could have waited in parts without packing.
	unpacked atomic.Int64
}

// NewTable returns an empty one.
func NewTable(q *Question, memory level.Memory) *Table {
	return &Table{Question: q, Memory: memory, blocks: map[Key]*Block{}}
}

// Block is the keys that agree in the labels which all sources fix. Its groups rest on no other rows.
type Block struct {
	// Whole tells that no other node has sources of it.
	Whole bool

	number  int
	awaited atomic.Int64 // sources, once for each stretch

	mu      sync.Mutex
	entries Keys[*entry]
}

// entry is the rows that a key has so far.
type entry struct {
	key   Key
	block *Block
	parts []part
}

// part is a row, or else a packed one.
type part struct {
	stretch int
	row     row
	data    []byte
}

// Block returns that of a key, and whether it is new. It is not for concurrent use.
func (t *Table) Block(k Key) (_ *Block, isNew bool) {
	k = k.opened(t.Common)
	if isNew = t.blocks[k] == nil; isNew {
		t.blocks[k] = &Block{number: len(t.blocks)}
	}
	return t.blocks[k], isNew
}

// keyBytes is about what a key holds in maps and lists, and partBytes what a part holds beside its data.
const keyBytes, partBytes = 320, 64

// count refuses a key that is one too many.
func (t *Table) count(k Key) error {
	if n := t.keys.Add(1); n*int64(t.Buckets) > t.MaxCells {
		return wire.TooLargef("the query has over %d series of %d buckets, and an answer may have %d cells: "+
			"lengthen the step, shorten the range, or match or group by fewer series", t.MaxCells/int64(t.Buckets), t.Buckets, t.MaxCells)
	}
	return t.Memory.TryGrow(keyBytes + int64(len(k)))
}

func (t *Table) entry(b *Block, k Key) (*entry, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if e := b.entries.Of[k]; e != nil {
		return e, nil
	}
	e := &entry{key: k, block: b}
	b.entries.Put(k, e)
	return e, t.count(k)
}

// AddStreams takes a group's share from a scan of streams, before any target is scanned. If no target shares its block,
// it is passed on in out.
func (t *Table) AddStreams(out []byte, k Key, g subanswer.Group) ([]byte, error) {
	p := part{stretch: int(g.First) / subanswer.Stretch, data: g.Data}
	b := t.blocks[k.opened(t.Common)]
	if b == nil {
		return appendRecord(out, tagRow, k, p.stretch, func(b []byte) []byte { return append(b, p.data...) }), nil
	}
	e, err := t.entry(b, k)
	e.parts = append(e.parts, p)
	return out, err
}

// groups returns the keys of a block that has all its rows, and how many of them, at the end, are unseen.
func (t *Table) groups(b *Block) (keys []Key, unseen int, _ error) {
	for k, e := range b.entries.Of {
		if len(e.parts) == 0 { // none of its samples counts
			delete(b.entries.Of, k)
		} else if !k.IsOpen() {
			keys = append(keys, k)
		}
	}
	for k := range b.entries.unseen() {
		if keys, unseen = append(keys, k), unseen+1; b.entries.Of[k] != nil {
			continue
		}
		if err := t.count(k); err != nil {
			return nil, 0, err
		}
	}
	return keys, unseen, nil
}
