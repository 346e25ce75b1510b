package dayfile

import (
	"fmt"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// Record numbers the records of a body, in the order of the file.
type Record int32

// These records can be found without the head. In a loose group they are empty.
const (
	HoursRecord Record = iota
	PresenceRecord
	TotalsRecord
	ChainsRecord
	levelRecords
)

const (
	// bridgedGap is the most bytes that are cheaper to read than to skip.
	bridgedGap = 4 << 10
	// headsTogether is about the most bytes of heads in one read.
	headsTogether = 64 << 10
	// streamed is about how many bytes are read or written at a time when all are wanted.
	streamed = 256 << 10
)

// Group reads one group at a time. It reuses its memory, and is for one goroutine. Its zero value is ready.
// All bytes that it returns last until the next Open, and have the capacity of [vector.Overrun].
type Group struct {
	file    *File
	entry   *Entry
	mapping *vfs.Mapping

	head    Head
	hasHead bool
	// The heads that were read last stay, since the next group is often their neighbour.
	heads   piece
	headsOf *section

	arena   []byte
	pieces  []piece
	checked []uint64 // a bit for each record
	passage

	chains chainLists
	loose  looseLanes
	jitter jitter
	room   readingRoom

	// These are of one lane, or of none with -1. Before is empty, or has the readings before each chain and the end.
	numbered int
	numbers  codec.Numbering
	before   []int
}

// piece is some bytes of a file, from an offset on.
type piece struct {
	at    int64
	bytes []byte
}

func (p *piece) has(x extent) bool   { return x.at >= p.at && x.end() <= p.at+int64(len(p.bytes)) }
func (p *piece) get(x extent) []byte { return p.bytes[x.at-p.at:][:x.size] }

// Open turns to a group of a file. It reads nothing yet.
func (g *Group) Open(f *File, e *Entry) {
	g.file, g.entry, g.hasHead, g.jitter.lane, g.numbered = f, e, false, -1, -1
	g.mapping, g.coming = f.mapping(), g.coming[:0]
	g.forget()
}

// forget lets go of the body's bytes.
func (g *Group) forget() {
	clear(g.pieces)
	g.arena, g.pieces, g.checked, g.chains.read = g.arena[:0], g.pieces[:0], g.checked[:0], false
}

// Entry returns the open group's entry.
func (g *Group) Entry() *Entry { return g.entry }

// Day returns the time at which the group's day begins.
func (g *Group) Day() int64 { return g.file.day }

// failure names the group in an error, which may be nil.
func (g *Group) failure(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the group of metric %d at byte %d: %w", g.entry.Metric, g.entry.body.at, err)
}

func (g *Group) malformed() error { return g.failure(codec.ErrMalformed) }

// Head returns the group's head, which lasts until the next Open.
func (g *Group) Head() (*Head, error) {
	if g.hasHead {
		return &g.head, nil
	}
	return g.takeHead(g.readHead())
}

func (g *Group) takeHead(b []byte, err error) (*Head, error) {
	if err == nil && g.entry.Kind == Loose {
		err = g.parseLoose(b)
	} else if err == nil {
		err = g.head.parse(b, g.entry, g.file.day)
	}
	if err != nil {
		g.headsOf = nil
		return nil, g.failure(err)
	}
	g.hasHead = true
	return &g.head, nil
}

// readHead reads a head alone. But if it comes soon after the last one, it reads those that follow too.
func (g *Group) readHead() ([]byte, error) {
	x, s := g.entry.head, g.file.section(g.entry.Metric)
	if g.headsOf != s || !g.heads.has(x) {
		size := x.size
		if gap := x.at - g.heads.at - int64(len(g.heads.bytes)); g.headsOf == s && x.at > g.heads.at && gap <= bridgedGap {
			size = max(size, min(s.heads.end()-x.at, headsTogether))
		}
		g.heads, g.headsOf = piece{x.at, buffers.Sized(g.heads.bytes, int(size)+vector.Overrun)[:size]}, s
		if err := g.readAt(g.heads.bytes, x.at); err != nil {
			return nil, err
		}
	}
	return unsealed(g.heads.get(x))
}

// place returns where a record lies in the file.
func (g *Group) place(r Record) (extent, error) {
	if r >= levelRecords && !g.hasHead {
		if _, err := g.Head(); err != nil {
			return extent{}, err
		}
	}
	var from, to int64
	if r > levelRecords {
		from, to = g.head.ends.Pair(int(r - levelRecords - 1))
	} else {
		from, to = g.endOf(r-1), g.endOf(r)
	}
	if from < 0 || from > to || to > g.entry.body.size || r >= levelRecords && r >= g.head.records {
		return extent{}, g.malformed()
	}
	return extent{g.entry.body.at + from, to - from}, nil
}

func (g *Group) endOf(r Record) int64 {
	switch {
	case r >= levelRecords:
		return g.head.ends.At(int(r - levelRecords))
	case r >= 0:
		return int64(g.entry.ends[r])
	}
	return 0
}

// find returns some bytes of the body if they have been read, and otherwise nil. If they were read twice, it is
// always the first copy, since only that has been checked.
func (g *Group) find(x extent) []byte {
	for i := range g.pieces {
		if p := &g.pieces[i]; p.has(x) {
			return p.get(x)
		}
	}
	return nil
}

// read reads some bytes of the body, and keeps them.
func (g *Group) read(x extent) error {
	size := int(x.size)
	if size == 0 {
		return nil
	}
	if cap(g.arena)-len(g.arena) < size+vector.Overrun {
		g.arena = make([]byte, 0, max(2*cap(g.arena), size+vector.Overrun))
	}
	b := g.arena[len(g.arena):][:size]
	if err := g.readAt(b, x.at); err != nil {
		return g.failure(err)
	}
	g.arena, g.pieces = g.arena[:len(g.arena)+size], append(g.pieces, piece{x.at, b})
	return nil
}

// readTogether reads some rising records, and neighbours among them together.
func (g *Group) readTogether(wanted []Record) error {
	var joined extent
	for _, r := range wanted {
		x, err := g.place(r)
		switch {
		case err != nil:
			return err
		case x.size == 0 || g.find(x) != nil:
		case joined.size > 0 && x.at >= joined.at && x.at-joined.end() <= bridgedGap:
			joined.size = max(joined.size, x.end()-joined.at)
		default:
			if err := g.read(joined); err != nil {
				return err
			}
			joined = x
		}
	}
	return g.read(joined)
}

// fetchAll is Fetch for the records from one to another, inclusive.
func (g *Group) fetchAll(first, last Record) error {
	from, err := g.place(first)
	if err != nil {
		return err
	}
	to, err := g.place(last)
	x := extent{from.at, to.end() - from.at}
	if err != nil || x.size <= 0 || g.find(x) != nil {
		return err
	}
	return g.read(x)
}

var noBytes [vector.Overrun]byte

// Bytes returns a record, once its checksum holds. An absent one is empty.
func (g *Group) Bytes(r Record) ([]byte, error) {
	x, err := g.place(r)
	if err != nil || x.size == 0 {
		return noBytes[:0], err
	}
	b := g.find(x)
	if b == nil {
		if err := g.read(x); err != nil {
			return nil, err
		}
		b = g.find(x)
	}
	return g.open(r, b)
}

// open returns the bytes of a record that has been read, and checks them unless it has.
func (g *Group) open(r Record, b []byte) ([]byte, error) {
	word, bit := int(r/64), uint64(1)<<(r%64)
	for len(g.checked) <= word {
		g.checked = append(g.checked, 0)
	}
	if g.checked[word]&bit == 0 {
		if _, err := unsealed(b); err != nil {
			return nil, g.failure(err)
		}
		g.checked[word] |= bit
	}
	return b[:len(b)-crcSize], nil
}

// Verify reads all the group's bytes afresh, with those that it shares, and checks every checksum. Bytes that were returned
// before do not last.
func (g *Group) Verify() error { return g.stream(func([]byte) {}, func(uint32, jitterRecord) {}) }

// stream is Verify, and hands over each record of the body: a machine's jitter to one function, and the rest to another.
func (g *Group) stream(visit func(record []byte), visitJitter func(uint32, jitterRecord)) error {
	g.Open(g.file, g.entry)
	g.headsOf = nil
	h, err := g.Head()
	if err != nil {
		return err
	}
	for r, lane := Record(0), 0; r < h.records; r++ {
		b, err := g.nextBytes(r)
		if err != nil {
			return err
		}
		if r < h.jitter || r >= h.numbers {
			visit(b)
			continue
		}
		j, err := g.resolve(b)
		if err != nil {
			return err
		}
		for h.jitterRecord(lane+1) <= r {
			lane++
		}
		visitJitter(g.entry.Members.Machine(lane), j)
	}
	if g.endOf(h.records-1) != g.entry.body.size {
		return g.malformed()
	}
	return nil
}

// nextBytes is Bytes for a pass through all records. It reads ahead, and lets go of those before.
func (g *Group) nextBytes(r Record) ([]byte, error) {
	x, err := g.place(r)
	if err == nil && x.size > 0 && g.find(x) == nil {
		g.forget()
		err = g.read(extent{x.at, max(x.size, min(g.entry.body.end()-x.at, streamed))})
	}
	if err != nil {
		return nil, err
	}
	return g.Bytes(r)
}
