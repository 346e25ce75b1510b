package dayfile

import (
	"cmp"
	"crypto/sha256"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// A machine usually reads all its metrics at once, so their offsets are the same. A part then has them once, in the first
// such record, and the others name that.

// jitterRecord is the offsets of a lane in some rows: their lowest bytes, coded, and then the next bytes that its reach needs.
type jitterRecord struct {
	first, rows int
	planes      []byte
	shared      extent // the record that has the planes, if this has none
}

// leastShared is the fewest bytes of planes that are worth a second read.
const leastShared = 32

func parseJitter(b []byte) (j jitterRecord, _ error) {
	r := codec.Reader{B: b}
	j.first, j.rows, j.shared.size = r.Int(mostRows), r.Int(mostRows), int64(r.Int(5*mostRows))
	if j.shared.size > 0 {
		j.shared.at = int64(r.Int(model.MaxTime))
	}
	j.planes = r.B
	return j, r.Err()
}

// resolve parses a record of jitter, and finds its planes. They last until the next call.
func (g *Group) resolve(record []byte) (jitterRecord, error) {
	j, err := parseJitter(record)
	if err != nil || j.shared.size == 0 {
		return j, g.failure(err)
	}
	if j.shared.end() > g.entry.body.at {
		return j, g.malformed()
	}
	b, err := g.readJitter(j.shared)
	if err != nil {
		return j, err
	}
	shared, err := parseJitter(b)
	j.planes = shared.planes
	return j, g.failure(err)
}

// readJitter reads a record without keeping it, since a group may have one for each lane.
func (g *Group) readJitter(x extent) ([]byte, error) {
	g.jitter.record = buffers.Sized(g.jitter.record, int(x.size))
	if err := g.readAt(g.jitter.record, x.at); err != nil {
		return nil, g.failure(err)
	}
	b, err := unsealed(g.jitter.record)
	return b, g.failure(err)
}

// jitter is the offsets that were decoded last.
type jitter struct {
	lane          int
	offsets       []int32
	plane, record []byte
}

// Offsets returns a lane's offset in each row. They last until the next call.
func (g *Group) Offsets(lane int) ([]int32, error) {
	j := &g.jitter
	h, err := g.Head()
	if err != nil || j.lane == lane {
		return j.offsets, err
	}
	j.lane, j.offsets = -1, buffers.Sized(j.offsets, h.Rows)
	clear(j.offsets)
	reach := uint32(laneOf(h.Pages[lane/PageLanes].Reach, lane))
	if reach == 0 {
		return j.offsets, nil
	}
	x, err := g.place(h.jitterRecord(lane))
	if err != nil {
		return nil, err
	}
	b, err := g.readJitter(x)
	if err != nil {
		return nil, err
	}
	record, err := g.resolve(b)
	if err != nil || record.first+record.rows > h.Rows {
		return nil, cmp.Or(err, g.malformed())
	}
	r, offsets := codec.Reader{B: record.planes}, j.offsets[record.first:][:record.rows]
	for shift := 0; shift < bits.Len32(reach); shift += 8 {
		vector.AddRuns(offsets, codec.ReadCoded(&r, &j.plane, len(offsets)), 1, []int32{0}, 1<<shift, nil)
	}
	if r.Err() != nil || len(offsets) > 0 && (vector.Peak(offsets, true) < 0 || vector.Peak(offsets, false) > int32(reach)) {
		return nil, g.malformed()
	}
	j.lane = lane
	return j.offsets, nil
}

// findJitter finds each lane's phase and reach, and the record of each that has a reach.
func (d *draft) findJitter() {
	d.planes = d.planes[:0]
	for i, l := range d.lanes {
		phase, even := l.evenPhase()
		d.phase[i], d.reach[i] = int32(phase), 0
		if !even {
			d.phase[i], d.reach[i] = d.findOffsets(l)
		}
	}
}

func (d *draft) findOffsets(l *lane) (phase, reach int32) {
	d.ints = l.appendTimes(d.ints[:0])
	rest := d.ints
	for _, s := range l.filled {
		begins := d.head.Start + int64(s.From)*d.head.Width
		for i := range rest[:s.To-s.From] {
			rest[i], begins = rest[i]-begins, begins+d.head.Width
		}
		rest = rest[s.To-s.From:]
	}
	earliest, latest := vector.Bounds(d.ints)
	if earliest == latest {
		return int32(earliest), 0
	}
	first := l.filled[0].From
	rows := l.filled[len(l.filled)-1].To - first
	d.offsets, d.bytes, rest = buffers.Sized(d.offsets, rows), buffers.Sized(d.bytes, rows), d.ints
	clear(d.offsets)
	for _, s := range l.filled {
		vector.Narrow(d.offsets[s.From-first:], rest[:s.To-s.From], 1, earliest)
		rest = rest[s.To-s.From:]
	}
	begin := len(d.planes)
	for left := latest - earliest; left > 0; left >>= 8 {
		vector.Pack(d.bytes, d.offsets, 0, 8)
		d.planes = codec.AppendCoded(d.planes, d.bytes)
		for i := 0; i < rows && left>>8 > 0; i++ {
			d.offsets[i] >>= 8
		}
	}
	l.jitter = jitterRecord{first: first, rows: rows, planes: d.planes[begin:]}
	return int32(earliest), int32(latest - earliest)
}

func (d *draft) writeJitter() {
	for i, l := range d.lanes {
		if d.reach[i] > 0 {
			d.sealJitter(l.id.Machine(), l.jitter)
		}
	}
}

// sharedKey tells planes apart. Only those of one machine are shared, so they always lie in an earlier group.
type sharedKey struct {
	machine uint32
	planes  [sha256.Size]byte
}

// sealJitter writes a machine's record of jitter.
func (d *draft) sealJitter(machine uint32, j jitterRecord) {
	var key sharedKey
	if len(j.planes) >= leastShared {
		key = sharedKey{machine, sha256.Sum256(j.planes)}
	}
	begin := d.position()
	if earlier, found := d.shared[key]; found {
		d.out = appendUvarints(d.out, j.first, j.rows, int(earlier.size), int(earlier.at))
		d.seal()
		return
	}
	d.out = append(appendUvarints(d.out, j.first, j.rows, 0), j.planes...)
	d.seal()
	if len(j.planes) >= leastShared {
		d.shared[key] = extent{begin, d.position() - begin}
	}
}
