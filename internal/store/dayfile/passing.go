package dayfile

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// From a mapped file, a read costs only the wait for memory. So a scan takes each tile when it needs it, into the same few bytes, and
// has asked for it a little earlier.

// mapped is a reader that has a [vfs.Mapping].
type mapped interface{ Mapping() *vfs.Mapping }

// mapping may return nil.
func (f *File) mapping() *vfs.Mapping {
	if m := f.mapped.Load(); m.Lasts() {
		return m
	}
	from, ok := f.from.(mapped)
	if !ok {
		return nil
	}
	m := from.Mapping()
	f.mapped.Store(m)
	return m
}

// readAt fills b from the file.
func (g *Group) readAt(b []byte, offset int64) error {
	if g.mapping.Fill(b, offset) {
		return nil
	}
	return g.file.readAt(b, offset)
}

// passage is the checkpoints and tiles that a scan has said it will pass.
type passage struct {
	coming []Record
	asked  int // how many of them memory has been asked for

	checkpoint, tile []byte
}

// recordsAhead is how many of those are asked for before their turn.
const recordsAhead = 3

// Fetch says that some rising records will be wanted. It only spares the reads of other methods.
func (g *Group) Fetch(wanted []Record) error {
	n := len(wanted)
	if g.mapping != nil && g.hasHead && g.entry.Kind == Rows {
		n, _ = slices.BinarySearch(wanted, g.head.readings)
	}
	if n < len(wanted) {
		g.coming, g.asked = append(g.coming[:0], wanted[n:]...), 0
		for range recordsAhead {
			g.askNext()
		}
	}
	return g.readTogether(wanted[:n])
}

func (g *Group) askNext() {
	if g.asked < len(g.coming) {
		r := g.coming[g.asked]
		from, to := g.head.ends.Pair(int(r - levelRecords - 1))
		g.asked++
		if g.asked < len(g.coming) && g.coming[g.asked] == r+1 {
			to, g.asked = g.endOf(r+1), g.asked+1
		}
		vector.Prefetch(g.mapping.Place(g.entry.body.at+from, to-from))
	}
}

// reach asks for the records that come soon after one.
func (g *Group) reach(r Record) {
	for g.asked < len(g.coming) && r >= g.coming[g.asked-recordsAhead] {
		g.askNext()
	}
}

// TileAndCheckpoint is Tile, and Checkpoint for one at either end of it.
func (g *Group) TileAndCheckpoint(t *vector.Tile, page, tile, checkpoint int) ([]byte, error) {
	second := g.head.TileRecord(page, tile) + Record(checkpoint-tile)
	from, middle := g.head.ends.Pair(int(second - levelRecords - 2))
	to := g.endOf(second)
	if x := (extent{g.entry.body.at + from, to - from}); from >= 0 && from < middle && middle < to && to <= g.entry.body.size && g.find(x) == nil {
		g.tile = buffers.Sized(g.tile, int(x.size)+vector.Overrun)
		if g.mapping.Fill(g.tile[:x.size], x.at) {
			g.reach(second)
			heights, changes := g.tile[:middle-from], g.tile[middle-from:x.size]
			if checkpoint > tile {
				heights, changes = changes, heights
			}
			heights, err := unsealed(heights)
			changes, other := unsealed(changes)
			if err != nil || other != nil {
				return nil, g.failure(cmp.Or(err, other))
			}
			return heights, g.readTile(t, changes, page, tile)
		}
	}
	if err := g.Tile(t, page, tile); err != nil {
		return nil, err
	}
	return g.Checkpoint(page, checkpoint)
}

// passing is Bytes for a checkpoint or a tile, which it may leave in some room.
func (g *Group) passing(r Record, room *[]byte) ([]byte, error) {
	x, err := g.place(r)
	if err != nil {
		return nil, err
	}
	g.reach(r)
	if x.size == 0 || g.find(x) != nil {
		return g.Bytes(r)
	}
	*room = buffers.Sized(*room, int(x.size)+vector.Overrun)
	if b := (*room)[:x.size]; g.mapping.Fill(b, x.at) {
		b, err := unsealed(b)
		return b, g.failure(err)
	}
	if at, found := slices.BinarySearch(g.coming, r); found {
		rest := g.coming[max(at-1, 0):] // a checkpoint may have its turn before the tile that it ends
		g.coming = g.coming[:0]
		if err := g.readTogether(rest); err != nil {
			return nil, err
		}
	}
	return g.Bytes(r)
}

// Beginnings is what is read first of a group: its head, and a bit for each record that needs none.
type Beginnings struct {
	head    bool
	records uint8
}

// Beginnings returns those that have been read since Open.
func (g *Group) Beginnings() (b Beginnings) {
	if len(g.checked) > 0 {
		b.records = uint8(g.checked[0])
	}
	b.head = g.hasHead
	return b
}

// Prefetch asks memory for the beginnings of one of the file's groups.
func (f *File) Prefetch(e *Entry, b Beginnings) {
	const most = 1 << 10 // after which the processor goes on by itself
	if b == (Beginnings{}) {
		return
	}
	m, from := f.mapping(), int64(0)
	if b.head {
		vector.Prefetch(m.Place(e.head.at, min(e.head.size, 2*most)))
	}
	for r, end := range e.ends {
		if b.records>>r&1 != 0 {
			vector.Prefetch(m.Place(e.body.at+from, min(int64(end)-from, most)))
		}
		from = int64(end)
	}
}

// FilesTogether is how many are best given to [PrefetchContents].
const FilesTogether = 16

// PrefetchContents asks memory for what some files keep of the groups that are like one, and has the addresses of their beginnings
// translated. Each step on the way waits for the one before, and side by side those waits overlap.
func PrefetchContents(files []*File, like *Entry, b Beginnings) {
	metric := like.Metric
	for _, f := range files {
		vector.Prefetch(f.metrics[:min(len(f.metrics), 1)])
		vector.PrefetchAt(f.mapped.Load())
	}
	for _, f := range files {
		vector.PrefetchAt(f.section(metric))
	}
	for _, f := range files {
		if s := f.section(metric); s != nil {
			vector.PrefetchAt(s.entries.Load())
			vector.PrefetchAt(f.mapped.Load().Mark(s.heads.at))
		}
	}
	for _, f := range files {
		const most = 8 // after which the processor goes on by itself
		entries := f.knownContents(metric)
		vector.Prefetch(entries[:min(len(entries), most)])
	}
	places := make([][]byte, 0, 2*FilesTogether)
	for _, f := range files {
		e, m := Like(f.knownContents(metric), like), f.mapped.Load()
		if e != nil && b.head {
			places = append(places, m.Place(e.head.at, 1))
		}
		if e != nil && b.records != 0 {
			places = append(places, m.Place(e.body.at, 1))
		}
	}
	for _, place := range places {
		vector.Prefetch(place)
	}
}

// knownContents returns those that have been read.
func (f *File) knownContents(metric uint32) []Entry {
	if s := f.section(metric); s != nil && s.entries.Load() != nil {
		return *s.entries.Load()
	}
	return nil
}

// Like returns that of some entries which begins with the same member as one of another day, or nil.
func Like(entries []Entry, e *Entry) *Entry {
	for i := range entries {
		if entries[i].First == e.First {
			return &entries[i]
		}
	}
	return nil
}
