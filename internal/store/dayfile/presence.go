package dayfile

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// ChunkRows is the rows of a chunk of [Presence].
const ChunkRows = 128

// Presence tells which lanes of rows or columns have a reading in each row. With it, the readings before any time can be
// counted without the head, and without a pass over all chains.
type Presence struct {
	Grid
	// Chunks reach to the row after the last.
	Chunks int

	lanes                          int
	earliest, latest, table, flips []byte
}

// chunkSize returns the bytes of a chunk in the table.
func chunkSize(lanes int) int { return 8 + ceilDiv(lanes, 8) }

// Presence reads the record, but decodes nothing yet. It lasts until the next Open.
func (g *Group) Presence() (*Presence, error) {
	b, err := g.Bytes(PresenceRecord)
	if err != nil {
		return nil, err
	}
	p, r := &g.room.presence, codec.Reader{B: b}
	p.read(&r, g.file.day, g.entry.Period)
	p.lanes, p.Chunks = g.entry.Lanes(), p.Rows/ChunkRows+1
	p.earliest, p.latest, p.table = readLanes(&r, p.lanes), readLanes(&r, p.lanes), r.Bytes(p.Chunks*chunkSize(p.lanes))
	p.flips = r.B
	return p, g.failure(r.Err())
}

// Phases gives how long after the start of its row each lane's earliest and latest reading lies.
func (p *Presence) Phases(earliest, latest *[MaxLanes]int32) {
	vector.ReadLanes(earliest[:], p.earliest, p.lanes)
	vector.ReadLanes(latest[:], p.latest, p.lanes)
}

// Chunk returns the readings before a chunk, the lanes that have one in the row before it, and its flips. Those are rising
// uint16 of row in the chunk × 512 + lane, plus 256 where the lane comes. It goes in the first row without a reading.
func (p *Presence) Chunk(k int) (before int64, present [MaxLanes / 64]uint64, flips []byte) {
	size := chunkSize(p.lanes)
	entry, end := p.table[k*size:], len(p.flips)/2
	if k+1 < p.Chunks {
		end = min(end, int(le.Uint32(entry[size+4:])))
	}
	for i := 0; 64*i < p.lanes; i++ {
		present[i] = le.Uint64(entry[8+8*i:][:8]) & (1<<(p.lanes-64*i) - 1)
	}
	return int64(le.Uint32(entry)), present, p.flips[2*min(int(le.Uint32(entry[4:])), end) : 2*end]
}

// The parts of a flip.
const flipComes, flipRow = 1 << 8, 1 << 9

func (d *draft) writePresence() {
	var latest [MaxLanes]int32
	h, flips := &d.head, d.offsets[:0]
	for i, l := range d.lanes {
		latest[i] = d.phase[i] + d.reach[i]
		for j, s := range l.filled {
			if j > 0 && l.filled[j-1].To == s.From {
				flips = flips[:len(flips)-1]
			} else {
				flips = append(flips, int32(s.From*flipRow+flipComes+i))
			}
			flips = append(flips, int32(s.To*flipRow+i))
		}
	}
	slices.Sort(flips)
	d.out = vector.AppendLanes(vector.AppendLanes(h.append(d.out, d.day), d.phase[:h.Lanes]), latest[:h.Lanes])

	var present [MaxLanes / 8]byte
	// The readings before a row are lanes × row + rest, until the next flip.
	lanes, rest, passed := 0, 0, 0
	for row := 0; row <= h.Rows; row += ChunkRows {
		for ; passed < len(flips) && int(flips[passed]) < row*flipRow; passed++ {
			flip := int(flips[passed])
			sign := flip/flipComes%2*2 - 1
			lanes, rest = lanes+sign, rest-sign*(flip/flipRow)
			present[uint8(flip)/8] ^= 1 << (flip % 8)
		}
		d.out = le.AppendUint32(le.AppendUint32(d.out, uint32(lanes*row+rest)), uint32(passed))
		d.out = append(d.out, present[:ceilDiv(h.Lanes, 8)]...)
	}
	for _, flip := range flips {
		d.out = le.AppendUint16(d.out, uint16(flip))
	}
	d.offsets = flips
	d.seal()
}
