package inventory

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// Record is an encoded Change, as it is stored and sent:
//
//	4 bytes  CRC-32C of all that follows
//	1 byte   format: 2, or 1 for a record that does not name its fields
//	1 byte   1 if the change is whole, else 0
//	8 bytes  revision
//	the rest DEFLATE of the gob of a packedChange
//
// Integers are big-endian. The name of every field under packedChange is part of the format: fields
// may be added, but never renamed or removed. TestEveryFieldIsPinnedByASample guards that.
type Record []byte

const (
	recordFormat = 2
	recordHeader = 14
)

// compressors are kept because each takes a megabyte, far more than most changes.
var compressors = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // fails only for a wrong level
	return w
}}

// ErrNewerFormat is wrapped by the error for data that a later version of the program wrote.
var ErrNewerFormat = errors.New("it was written by a newer version of lacuna; run that version")

// Check verifies the record's checksum and format. The other methods need a record that passed.
func (r Record) Check() error {
	if len(r) < recordHeader || binary.BigEndian.Uint32(r) != codec.Checksum(r[4:]) {
		return errors.New("an inventory record is damaged")
	}
	if r[4] > recordFormat {
		return fmt.Errorf("an inventory record has format %d: %w", r[4], ErrNewerFormat)
	}
	return nil
}

// Whole returns Change.Whole.
func (r Record) Whole() bool { return r[5] == 1 }

// Revision returns Change.Revision.
func (r Record) Revision() uint64 { return binary.BigEndian.Uint64(r[6:]) }

// packedChange is a Change with its machines in a form that does not repeat itself. Unpacked
// machines share their equal lists, which saves most of their memory too.
type packedChange struct {
	Change    Change
	Machines  packedMachines
	Announced packedMachines
	// Uses names the fields that hold a value; see fields.go.
	Uses []string
}

type packedMachines struct {
	Machines []packedMachine
	Sites    []string
	Labels   [][]Label
	Streams  [][]Stream
}

type packedMachine struct {
	Name, Identities      string
	ID, Slice             uint32
	Shard                 int
	Start, End            int64
	TermsBefore           int
	Since, HoldsCut       int64
	Site, Labels, Streams uint32 // indexes into packedMachines
	Feeder                string
	Amended               uint64
}

// Encode returns the record of a change.
func (c *Change) Encode() Record { return c.pack().encode() }

func (c *Change) pack() *packedChange {
	p := &packedChange{Change: *c, Machines: pack(c.Machines)}
	p.Change.Machines = nil
	if c.Intent != nil {
		p.Change.Intent, p.Announced = &Intent{Metrics: c.Intent.Metrics}, pack(c.Intent.Machines)
	}
	p.Uses = p.fieldsInUse()
	return p
}

func (p *packedChange) encode() Record {
	header := []byte{0, 0, 0, 0, recordFormat, 0}
	if p.Change.Whole {
		header[5] = 1
	}
	out := bytes.NewBuffer(binary.BigEndian.AppendUint64(header, p.Change.Revision))
	w := compressors.Get().(*flate.Writer)
	defer compressors.Put(w)
	w.Reset(out)
	if err := errors.Join(gob.NewEncoder(w).Encode(p), w.Close()); err != nil {
		panic(fmt.Sprintf("encoding an inventory change in memory: %v", err))
	}
	r := out.Bytes()
	binary.BigEndian.PutUint32(r, codec.Checksum(r[4:]))
	return r
}

// Decode returns the change of a record.
func (r Record) Decode() (*Change, error) {
	var p packedChange
	err := gob.NewDecoder(flate.NewReader(bytes.NewReader(r[recordHeader:]))).Decode(&p)
	c := p.Change
	if err == nil {
		err = p.checkFields()
	}
	if err == nil {
		c.Machines, err = p.Machines.unpack()
	}
	if err == nil && c.Intent != nil {
		c.Intent.Machines, err = p.Announced.unpack()
	}
	if err != nil {
		return nil, fmt.Errorf("inventory revision %d cannot be read: %w", r.Revision(), err)
	}
	return &c, nil
}

// intern returns the index of a value in a list, adding it if its key is new.
func intern[T any](list *[]T, indexes map[string]uint32, key []byte, value T) uint32 {
	i, ok := indexes[string(key)]
	if !ok {
		i = uint32(len(*list))
		indexes[string(key)] = i
		*list = append(*list, value)
	}
	return i
}

func pack(machines []*Machine) packedMachines {
	p := packedMachines{Machines: make([]packedMachine, len(machines))}
	sites, labels, streams := map[string]uint32{}, map[string]uint32{}, map[string]uint32{}
	var key []byte
	for i, m := range machines {
		out := packedMachine{Name: m.Name, ID: m.ID, Slice: m.Slice, Shard: m.Shard, Start: m.Start, End: m.End}
		out.TermsBefore, out.Since, out.HoldsCut, out.Identities = m.TermsBefore, m.Since, m.HoldsCut, m.Identities
		out.Feeder, out.Amended = m.Feeder, m.Amended
		key = append(key[:0], m.Site...)
		out.Site = intern(&p.Sites, sites, key, m.Site)
		key = key[:0]
		for _, l := range m.Labels {
			key = append(append(key, l.Name...), 0xff) // UTF-8 never holds this byte
			key = append(append(key, l.Value...), 0xff)
		}
		out.Labels = intern(&p.Labels, labels, key, m.Labels)
		key = key[:0]
		for _, s := range m.Streams {
			for _, n := range [...]int64{int64(s.Metric), s.Period, s.Hold, s.Start, s.FirstEpoch, s.Waiting, s.End} {
				key = binary.BigEndian.AppendUint64(key, uint64(n))
			}
			for _, n := range [...]int64{s.Age, s.Resumes, s.Stranded, s.GivenUp, s.FormerHold, s.Vouched,
				int64(one(s.Carried)), int64(one(s.Ended)), int64(one(s.HoldCut)), int64(one(s.Told))} {
				key = binary.BigEndian.AppendUint64(key, uint64(n))
			}
			for _, v := range [...]float64{s.Min, s.Max, s.outliers().Lowest, s.outliers().Highest} {
				key = binary.BigEndian.AppendUint64(key, math.Float64bits(v))
			}
			key = binary.AppendVarint(key, s.Interval)
			for _, spans := range [...][]model.Span{s.retracted(), s.dropped(), s.Lost(), s.unaware()} {
				key = binary.AppendVarint(key, int64(len(spans)))
				for _, span := range spans {
					key = binary.AppendVarint(binary.AppendVarint(key, span.From), span.To)
				}
			}
		}
		out.Streams = intern(&p.Streams, streams, key, m.Streams)
		p.Machines[i] = out
	}
	return p
}

func (p *packedMachines) unpack() ([]*Machine, error) {
	var machines []*Machine
	for _, m := range p.Machines {
		if int(m.Site) >= len(p.Sites) || int(m.Labels) >= len(p.Labels) || int(m.Streams) >= len(p.Streams) {
			return nil, fmt.Errorf("machine %d refers to a list that is absent", m.ID)
		}
		machines = append(machines, &Machine{
			ID: m.ID, Slice: m.Slice, Shard: m.Shard, Name: m.Name, Start: m.Start, End: m.End,
			Site: p.Sites[m.Site], Labels: p.Labels[m.Labels], Streams: p.Streams[m.Streams],
			TermsBefore: m.TermsBefore, Since: m.Since, HoldsCut: m.HoldsCut, Feeder: m.Feeder, Identities: m.Identities,
			Amended: m.Amended,
		})
	}
	return machines, nil
}
