package targets

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
)

// A replica's reply is records. Each has a tag, a key, a number and some data.
const (
	tagRow     = iota + 1 // a packed row of the stretch with that number
	tagListed             // a stretch of a finished series; they follow each other
	tagUnseen             // the same for an unseen one
	tagReports            // a subanswer's reports and totals, of the sources whose metric has that id
	tagLabel              // the name of a label that some series has, in place of the key
	tagBase               // the columns of a group that has no sample
	tagPatched            // a stretch of a listed series, as patches to the last of those
)

func appendRecord(b []byte, tag byte, k Key, number int, write func([]byte) []byte) []byte {
	b = append(binary.AppendUvarint(append(b, tag), uint64(len(k))), k...)
	b = append(binary.AppendUvarint(b, uint64(number)), 0, 0, 0, 0)
	start := len(b)
	b = write(b)
	binary.LittleEndian.PutUint32(b[start-4:], uint32(len(b)-start))
	return b
}

// AppendReports appends the records of a subanswer that write appends. Any reports are of sources with one metric.
func AppendReports(b []byte, metric uint32, write func([]byte) []byte) []byte {
	return appendRecord(b, tagReports, "", int(metric), write)
}

// Writer turns rows into records. It reuses its memory.
type Writer struct {
	merger  level.Merger
	columns subanswer.ColumnWriter
	cells   []model.Cell
	// shared is the sum of the rows that some open keys have in a stretch. Most groups of a block fit the same ones.
	shared       row
	stretch      int
	open, fitted []*entry
	based        bool // its columns have been written
}

// mostFinished is the most cells that a replica's task finishes. The node that was asked has several cores for more.
const mostFinished = 1 << 18

// writeBlock appends a block that has all this node's rows.
func (w *Writer) writeBlock(ctx context.Context, out []byte, t *Table, b *Block) ([]byte, error) {
	defer t.clear(b)
	if b.Whole && len(b.entries.Of)*t.Buckets <= mostFinished {
		keys, unseen, err := t.groups(b)
		if err != nil {
			return nil, err
		}
		return w.writeGroups(ctx, out, t, b, keys, unseen)
	}
	for k, e := range b.entries.Of {
		for stretch := 0; stretch < t.stretches() && len(e.parts) > 0; stretch++ {
			r, err := t.take(stretch, e)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return nil, err
			}
			out = appendRecord(out, tagRow, k, stretch, func(b []byte) []byte { return r.append(b, w) })
			t.release(r)
		}
	}
	return out, nil
}

func (t *Table) clear(b *Block) {
	for _, e := range b.entries.Of {
		for _, p := range e.parts {
			if p.row != nil {
				t.release(p.row)
			}
		}
		e.parts = nil
	}
	b.entries = Keys[*entry]{}
}

func (t *Table) release(r row) {
	if bytes := r.release(); bytes > 0 {
		t.Memory.Shrink(bytes)
	}
}

// take returns the sum of an entry's rows. It uses up the one that is not packed, if there is one.
func (t *Table) take(stretch int, e *entry) (row, error) {
	for i, p := range e.parts {
		if p.row != nil && p.stretch == stretch {
			e.parts[i].row = nil
			return p.row, e.addTo(p.row, stretch)
		}
	}
	r := t.newRow(t.stretch(stretch))
	return r, e.addTo(r, stretch)
}

func (e *entry) addTo(r row, stretch int) (err error) {
	for _, p := range e.parts {
		switch {
		case p.stretch != stretch:
		case p.row != nil:
			r.include(p.row)
		case p.data != nil:
			err = cmp.Or(err, r.receive(p.data))
		}
	}
	return err
}

// writeGroups appends the series of some groups of a whole block, of which so many at the end are unseen.
func (w *Writer) writeGroups(ctx context.Context, out []byte, t *Table, b *Block, keys []Key, unseen int) (_ []byte, err error) {
	w.merger.Budget.Memory = t.Memory
	defer w.forget(t)
	for i := 0; i < len(keys) && err == nil; i++ {
		out, err = w.writeGroup(out, t, b, keys[i], i >= len(keys)-unseen)
		err = cmp.Or(err, ctx.Err())
	}
	return out, err
}

func (w *Writer) writeGroup(out []byte, t *Table, b *Block, k Key, unseen bool) ([]byte, error) {
	own, tag := new(entry), byte(tagUnseen)
	w.fitted = w.fitted[:0]
	for fitted, e := range b.entries.FittedBy(k) {
		if fitted == k && !unseen {
			own, tag = e, tagListed
		} else {
			w.fitted = append(w.fitted, e)
		}
	}
	before, wanted := len(out), !unseen || t.CellsOnly || t.Width < t.Step // a hole between buckets may hide a group too
	for stretch := range t.stretches() {
		r, err := t.take(stretch, own)
		if err == nil && len(w.fitted) > 0 {
			err = w.share(t, stretch)
		}
		switch {
		case err != nil:
		case len(w.fitted) > 0 && tag == tagListed && r.onlySamples():
			out, err = w.writePatched(out, t, k, r)
		default:
			if len(w.fitted) > 0 {
				r.include(w.shared)
			}
			wanted = wanted || r.lacks()
			out, err = w.writeColumns(out, t, tag, k, stretch, r)
		}
		if t.release(r); err != nil {
			return nil, err
		}
	}
	if !wanted {
		return out[:before], nil
	}
	return out, nil
}

func (w *Writer) writeColumns(out []byte, t *Table, tag byte, k Key, stretch int, r row) (_ []byte, err error) {
	out = appendRecord(out, tag, k, stretch, func(b []byte) []byte {
		b, err = r.finish(b, w, t.CellsOnly)
		return b
	})
	return out, err
}

// writePatched appends a group as its differences from the shared row.
func (w *Writer) writePatched(out []byte, t *Table, k Key, own row) (_ []byte, err error) {
	if !w.based {
		base := t.newRow(t.stretch(w.stretch))
		base.include(w.shared)
		out, err = w.writeColumns(out, t, tagBase, "", w.stretch, base)
		t.release(base)
		w.based = true
	}
	return appendRecord(out, tagPatched, k, w.stretch, func(b []byte) []byte { return own.patch(b, w.shared, t.CellsOnly) }), err
}

// share makes the shared row that of the fitted entries.
func (w *Writer) share(t *Table, stretch int) (err error) {
	if stretch == w.stretch && slices.Equal(w.open, w.fitted) {
		return nil
	}
	if w.shared != nil {
		t.release(w.shared)
	}
	w.shared, w.stretch, w.open = t.newRow(t.stretch(stretch)), stretch, slices.Clone(w.fitted)
	w.based = false
	for _, e := range w.open {
		err = cmp.Or(err, e.addTo(w.shared, stretch))
	}
	return err
}

func (w *Writer) forget(t *Table) {
	if w.shared != nil {
		t.release(w.shared)
	}
	w.shared, w.open, w.fitted, w.merger.Budget.Memory = nil, nil, nil, nil
}
