package targets

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
)

// Merger makes one answer of the replicas' replies. It shares their bytes.
type Merger struct {
	*Table
	// Set has the totals and the reports, and Metrics the id of each report's metric.
	Set     subanswer.Set
	Metrics []uint32
	// Labelled has those of the question's labels that some series has.
	Labelled []string
	// Unavailable has the keys of the sources that no replica has answered for.
	Unavailable Keys[struct{}]
	series      []Series
}

// Series is a finished one.
type Series struct {
	Key
	Unseen bool
	// Stretches has its columns.
	Stretches []subanswer.Group
}

// Receive adds a reply.
func (m *Merger) Receive(reply []byte) error {
	before := len(m.series)
	err := m.decode(reply)
	for i := before; i < len(m.series) && err == nil; i++ {
		err = m.count(m.series[i].Key)
	}
	return err
}

func (m *Merger) decode(records []byte) (err error) {
	var base []byte
	r := codec.Reader{B: records}
	for len(r.B) > 0 && r.Err() == nil && err == nil {
		tag, k, number, data := r.Byte(), Key(r.Sized()), int(r.Uvarint()), r.Bytes(int(r.Uint32()))
		g := subanswer.Group{Whole: true, Data: data}
		if tag == tagPatched {
			tag, g.Data, g.Patches = tagListed, base, data
		}
		switch last := len(m.series) - 1; {
		case tag == tagBase:
			base = data
		case tag == tagRow:
			b, _ := m.Block(k)
			var e *entry
			e, err = m.entry(b, k)
			e.parts = append(e.parts, part{stretch: number, data: data})
		case tag == tagReports:
			err = m.Set.Decode(data)
			for len(m.Metrics) < len(m.Set.Reports) {
				m.Metrics = append(m.Metrics, uint32(number))
			}
		case tag == tagLabel:
			m.Labelled = append(m.Labelled, string(k))
		case tag != tagListed && tag != tagUnseen:
			r.Fail()
		case number == 0:
			m.series = append(m.series, Series{k, tag == tagUnseen, []subanswer.Group{g}})
		case last >= 0 && len(m.series[last].Stretches) == number:
			m.series[last].Stretches = append(m.series[last].Stretches, g)
		default:
			r.Fail()
		}
	}
	return cmp.Or(err, r.Err())
}

// Lacks tells whether a group has a source that is unavailable.
func (m *Merger) Lacks(k Key) bool {
	for range m.Unavailable.FittedBy(k) {
		return true
	}
	return false
}

const (
	// finishCost is the rough processor time for a cell, and byteCost that for a byte of its rows.
	finishCost, byteCost = 200 * time.Nanosecond, time.Nanosecond
	// pieceCells is how many cells a task finishes.
	pieceCells = 4096
)

// piece is some groups of a block, of which so many at the end are unseen.
type piece struct {
	block   *Block
	keys    []Key
	unseen  int
	records []byte
}

var writers sched.Rooms[Writer]

// Series finishes the groups that came as rows, in a job that run does. It returns all series in order.
func (m *Merger) Series(ctx context.Context, job sched.Job, run func(context.Context, sched.Job) error) ([]Series, error) {
	var pieces []piece
	for _, b := range m.blocks {
		keys, unseen, err := m.groups(b)
		if err != nil {
			return nil, err
		}
		job.Cost += time.Duration(len(keys)*m.Buckets)*finishCost + time.Duration(b.bytes())*byteCost
		for some := range slices.Chunk(keys, max(pieceCells/m.Buckets, 1)) {
			keys = keys[len(some):]
			pieces = append(pieces, piece{block: b, keys: some, unseen: unseen - len(keys)})
		}
	}
	job.Tasks, job.Run = len(pieces), func(i int) error {
		return writers.With(func(w *Writer) (err error) {
			p := &pieces[i]
			p.records, err = w.writeGroups(ctx, nil, m.Table, p.block, p.keys, p.unseen)
			return cmp.Or(err, m.Memory.TryGrow(int64(cap(p.records))))
		})
	}
	err := run(ctx, job)
	for i := 0; i < len(pieces) && err == nil; i++ {
		err = m.decode(pieces[i].records)
	}
	if err == nil && slices.ContainsFunc(m.series, func(s Series) bool { return len(s.Stretches) != m.stretches() }) {
		err = codec.ErrMalformed
	}
	m.series = slices.DeleteFunc(m.series, func(s Series) bool { return m.Lacks(s.Key) })
	return inOrder(m.series), err
}

// inOrder returns series in the order of [Key.Compare]. With one added to each byte, that is the order of bytes.
func inOrder(series []Series) []Series {
	type ranked struct{ from, to, index int }
	var text []byte
	order := make([]ranked, len(series))
	for i, s := range series {
		order[i] = ranked{len(text), len(text) + len(s.Key), i}
		text = append(text, s.Key...)
	}
	for i := range text {
		text[i]++
	}
	slices.SortFunc(order, func(a, b ranked) int { return bytes.Compare(text[a.from:a.to], text[b.from:b.to]) })
	sorted := make([]Series, len(series))
	for i, r := range order {
		sorted[i] = series[r.index]
	}
	return sorted
}

func (b *Block) bytes() (n int) {
	for _, e := range b.entries.Of {
		for _, p := range e.parts {
			n += len(p.data)
		}
	}
	return n
}
