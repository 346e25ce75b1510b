package gist

import (
	"cmp"
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// blockLength is that of the store's blocks at the usual period, which stay in a core's cache once decoded.
	blockLength = 6 * model.Hour
	// mostSlots bounds the readings that are decoded at once, and mostGists the gists.
	mostSlots, mostGists = 1 << 20, 1 << 14
)

// Maker makes gists from a view. It reuses its memory.
type Maker struct {
	series   tile.Series
	gists    []Gist
	outliner tile.Outliner
	piece    Gist
	late     []Gist
}

// Make returns the gists of the sources from first on, one source after another, for as many of those before
// end as are best decoded together. None may have a period shorter than the one given. The gists are valid
// until the next call.
func (m *Maker) Make(
	ctx context.Context, reader *view.Reader, w *Windows, first, end int, period int64,
) ([]Gist, error) {
	defer m.series.Forget()
	length := int64(blockLength)
	if length/period > mostSlots { // such a source mostly skips slots, and its readings may all fit
		n, err := reader.Count(first, reader.Span())
		if err != nil {
			return nil, err
		}
		if n <= mostSlots {
			m.gists = append(m.gists[:0], make([]Gist, w.Buckets)...)
			runs, err := reader.Runs(first, reader.Span())
			w.add(m.gists, reader.Sources[first].Standing(runs))
			return m.gists, cmp.Or(err, ctx.Err())
		}
		length = mostSlots * period
	}
	most := min(tile.Lanes, mostSlots/int(length/period+1), mostGists/w.Buckets)
	end = reader.Batch(first, end, max(most, 1))
	m.gists = append(m.gists[:0], make([]Gist, (end-first)*w.Buckets)...)
	if done, err := m.ofOutlines(ctx, reader, w, first, end, period); done || err != nil {
		return m.gists, err
	}
	clear(m.gists)
	for _, day := range reader.Days() {
		rest := reader.Span().Intersect(model.Span{From: day, To: day + model.Day})
		for !rest.Empty() {
			i, j := w.Overlapping(rest)
			if i >= j || ctx.Err() != nil {
				break
			}
			from := max(rest.From, w.Bucket(i).From) // past what lies between two windows
			piece := model.Span{From: from, To: min(rest.To, model.Floor(from, length)+length)}
			if err := m.add(reader, w, first, end, piece); err != nil {
				return nil, err
			}
			rest.From = piece.To
		}
	}
	return m.gists, ctx.Err()
}

// add adds the readings that some sources have in a span.
func (m *Maker) add(reader *view.Reader, w *Windows, first, end int, span model.Span) (err error) {
	var wanted tile.Set
	for i := range end - first {
		wanted.Flip(i)
	}
	m.series.Reset(span, wanted)
	if err := reader.AddSeries(&m.series, first, end); err != nil {
		return err
	}
	source := first
	for gists := range slices.Chunk(m.gists, w.Buckets) {
		runs := m.series.Runs(source - first)
		if Interleaved(runs) {
			if runs, err = reader.Runs(source, span); err != nil {
				return err
			}
		}
		w.add(gists, reader.Sources[source].Standing(runs))
		source++
	}
	return nil
}

// Interleaved tells whether a run passes over late readings, which are in another.
func Interleaved(runs []model.Fact) bool {
	for i := 1; i < len(runs); i++ {
		if runs[i].Time < runs[i-1].Last() {
			return true
		}
	}
	return false
}
