// Package subanswer encodes a replica's share of an answer, on its way to the node that was asked.
//
// A subanswer is a sequence of records, each a tag and its fields. Records may come in any order, so the
// tasks of a scan write theirs apart, and the subanswer is their concatenation.
package subanswer

import (
	"encoding/binary"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	tagSeries = iota + 1
	tagCells
	tagReport
	tagTotals
	tagBrief
)

// Stretch is the most cells in a record. A longer row travels in several, so that no node needs all
// its cells at once.
const Stretch = 16 << 10

// Set is some decoded subanswers, added up. It shares the bytes that it was decoded from.
type Set struct {
	Groups  []Group
	Reports []Report
	Totals
	subanswers [][]byte
}

// Group is the sources of one group that the replica scanned.
type Group struct {
	// Machine is the ID of any member, which gives the group's labels.
	Machine uint32
	// First is the bucket at which Data begins: a multiple of [Stretch].
	First uint32
	// Whole tells that Data is finished, for [ReadColumns]. Otherwise it is
	// cells, for [MergeCells], or the share of a level question.
	Whole bool
	Data  []byte
	// Patches, if any, change some figures of a finished one. See [wire.AppendPatch].
	Patches []byte
}

// Totals adds up some sources over the whole range.
type Totals struct {
	Stored int64
	model.Counts
}

// Add adds the totals of other sources.
func (t *Totals) Add(o Totals) {
	t.Stored += o.Stored
	t.Counts.Add(o.Counts)
}

func (t *Totals) fields() [6]*int64 {
	return [...]*int64{&t.Stored, &t.InGaps, &t.InTail, &t.AtLeast, &t.Gaps, &t.Tails}
}

// AppendTotals appends a record of totals. Those of one subanswer add up.
func AppendTotals(b []byte, t Totals) []byte {
	b = append(b, tagTotals)
	for _, v := range t.fields() {
		b = binary.AppendUvarint(b, uint64(*v))
	}
	return b
}

// AppendSeries appends the finished columns of a whole group, which write appends.
func AppendSeries(b []byte, machine uint32, write func([]byte) []byte) []byte {
	return appendSized(appendTag(b, tagSeries, machine), write)
}

func appendTag(b []byte, tag byte, machine uint32) []byte {
	return binary.LittleEndian.AppendUint32(append(b, tag), machine)
}

func appendSized(b []byte, write func([]byte) []byte) []byte {
	start := len(b) + 4
	b = write(append(b, 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(b[start-4:], uint32(len(b)-start))
	return b
}

// Decode adds a subanswer.
func (s *Set) Decode(b []byte) error {
	r := codec.Reader{B: b}
	s.subanswers = append(s.subanswers, b)
	sized := func() []byte { return r.Bytes(int(r.Uint32())) }
	for len(r.B) > 0 && r.Err() == nil {
		switch r.Byte() {
		case tagSeries:
			s.Groups = append(s.Groups, Group{Machine: r.Uint32(), Whole: true, Data: sized()})
		case tagCells:
			s.Groups = append(s.Groups, Group{Machine: r.Uint32(), First: r.Uint32(), Data: sized()})
		case tagReport:
			s.skipReports(&r)
		case tagBrief:
			s.takeBriefs(&r)
		case tagTotals:
			var t Totals
			for _, v := range t.fields() {
				*v = int64(r.Uvarint())
			}
			s.Add(t)
		default:
			r.Fail()
		}
	}
	return r.Err()
}

// AppendShare appends a stretch of a group's share, from some bucket on, which write appends.
func AppendShare(b []byte, machine uint32, first int, write func([]byte) []byte) []byte {
	return appendSized(binary.LittleEndian.AppendUint32(appendTag(b, tagCells, machine), uint32(first)), write)
}

// AppendCells is AppendShare for the cells of an over question.
func AppendCells(b []byte, machine uint32, first int, cells []model.Cell) []byte {
	return AppendShare(b, machine, first, func(b []byte) []byte {
		for i := range cells {
			b = cells[i].Append(b)
		}
		return b
	})
}

// MergeCells adds the cells of a [Group] to as many others.
func MergeCells(cells []model.Cell, across model.Across, data []byte) error {
	var c model.Cell
	for i := range cells {
		length := c.Read(data)
		if length == 0 {
			return codec.ErrMalformed
		}
		across.Join(&cells[i], &c)
		data = data[length:]
	}
	if len(data) > 0 {
		return codec.ErrMalformed
	}
	return nil
}
