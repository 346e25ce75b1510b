package render

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/wire"
)

// pieceBytes is about how much text is made at a time. It is still in the core's cache when it is sent, and is
// enough to make the system call and the hand-over between goroutines cheap beside it.
const pieceBytes = 384 << 10

// The rough processor times for making a piece, and for ordering, writing and sending a report.
const PieceCost, ReportCost = 500 * time.Microsecond, 400 * time.Nanosecond

// sizes are the usual lengths of an answer's parts, in bytes. Only the cutting into pieces depends on them.
type sizes struct{ series, cell, report, holeByte int }

var usualSizes = [...]sizes{
	JSON:   {series: 150, cell: 85, report: 130, holeByte: 9},
	Binary: {series: 30, cell: 38, report: 30, holeByte: 1},
}

// Text is an answer in one of the encodings. Unless it is small, it is made only while it is written.
type Text struct {
	answer *Answer
	format Format
	// The text is a row of items: the series, or parts of long ones, and then the reports.
	seriesItems, items int
	// Piece i has the items from cuts[i] to cuts[i+1]-1.
	cuts    []int
	largest int
	bases   []int   // as in [wire.AnswerNotes]
	whole   *[]byte // a text of one short piece
	damage  atomic.Pointer[error]
}

// Text prepares the answer for writing. The caller must close the result.
func (a *Answer) Text(f Format) *Text {
	t, usual := &Text{answer: a, format: f, cuts: []int{0}}, usualSizes[f]
	size := 0
	add := func(bytes int) {
		if size >= pieceBytes {
			t.cuts, size = append(t.cuts, t.items), 0
		}
		size, t.items = size+bytes, t.items+1
		t.largest = max(t.largest, size)
	}
	t.seriesItems = len(a.Groups) * t.passes()
	if f == Binary {
		t.bases = a.bases()
	}
	for i := range t.seriesItems {
		cells := usual.cell * min(a.Buckets, subanswer.Stretch) / t.passes()
		switch {
		case t.bases == nil:
			add(usual.series + cells)
		case t.bases[i] == i:
			add(usual.series + cells + len(a.Groups[i].Patches))
		default:
			add(usual.series + len(a.Groups[i].Patches))
		}
	}
	if !a.Head.HolesListed {
		usual.holeByte = 0
	}
	for reports := range slices.Chunk(a.Reports, subanswer.Prefetched) {
		holeBytes := 0
		for i := 0; i < len(reports) && usual.holeByte > 0; i++ {
			holeBytes += reports[i].HoleBytes()
		}
		bytes := usual.report*len(reports) + usual.holeByte*holeBytes
		if size+bytes < pieceBytes {
			size, t.items, t.largest = size+bytes, t.items+len(reports), max(t.largest, size+bytes)
			continue
		}
		for _, r := range reports {
			add(usual.report + usual.holeByte*r.HoleBytes())
		}
	}
	if t.cuts = append(t.cuts, t.items); len(t.cuts) == 2 && t.largest <= 2*pieceBytes {
		t.whole = pieceBuffers.Get().(*[]byte)
		*t.whole = t.appendPiece((*t.whole)[:0], 0)
	}
	return t
}

// bases returns the first series that has the columns of each, if any are patched and the client can take that.
func (a *Answer) bases() []int {
	if a.NoNotes || a.Plain || a.stretches() > 1 || !slices.ContainsFunc(a.Groups, func(g subanswer.Group) bool { return len(g.Patches) > 0 }) {
		return nil
	}
	bases, first := make([]int, len(a.Groups)), map[*byte]int{}
	for i := range slices.Backward(a.Groups) {
		first[unsafe.SliceData(a.Groups[i].Data)] = i
	}
	for i := range bases {
		bases[i] = first[unsafe.SliceData(a.Groups[i].Data)]
	}
	return bases
}

// passes returns how many items each group makes. JSON has a long series column by column, so it goes through the
// stretches once for each.
func (t *Text) passes() int {
	if t.format == JSON && t.answer.stretches() > 1 {
		return t.answer.columns()
	}
	return 1
}

// Len returns the number of bytes that WriteTo writes, or -1 if only writing them can tell.
func (t *Text) Len() int64 {
	if t.whole == nil {
		return -1
	}
	return int64(len(*t.whole))
}

// Memory estimates what the text holds while it is written: its pieces, and the columns that they are made from.
func (t *Text) Memory() int64 { return 2 * int64(t.largest) * int64(min(len(t.cuts)-1, PiecesAhead)) }

// Close gives back the memory of the text and of its answer.
func (t *Text) Close() {
	t.answer.Close()
	if t.whole != nil {
		recycle(t.whole)
		t.whole = nil
	}
}

// WriteTo writes the answer. After an error, what it has written is no valid document.
func (t *Text) WriteTo(w io.Writer) (written int64, err error) {
	write := func(piece []byte) bool {
		if damage := t.damage.Load(); damage != nil {
			err = *damage
			return false
		}
		var n int
		n, err = w.Write(piece)
		written += int64(n)
		return err == nil
	}
	switch pieces := len(t.cuts) - 1; {
	case t.whole != nil:
		write(*t.whole)
	case pieces <= mostInTurn:
		t.inTurn(write)
	default:
		t.answer.Start.InOrder(pieces, t.appendPiece)(write)
	}
	return written, err
}

// mostInTurn is the most pieces that one goroutine makes and sends in turn. That needs no hand-over, and each is sent from
// the core's own cache. Only a longer text is worth several cores, and must wait for its asker's share of them.
const mostInTurn = 32

func (t *Text) inTurn(yield func([]byte) bool) {
	buffer := pieceBuffers.Get().(*[]byte)
	defer recycle(buffer)
	for i := range len(t.cuts) - 1 {
		*buffer = t.appendPiece((*buffer)[:0], i)
		if !yield(*buffer) {
			return
		}
	}
}

// scratch is the memory for making a piece.
type scratch struct {
	series wire.Series
	// openings are looked up together, so that the waits for them overlap.
	openings [subanswer.Prefetched]string
	counts   [subanswer.Prefetched]subanswer.ShortCounts
	report   wire.Report
	listing  wire.Report
	gaps     gapSpeller
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (t *Text) appendPiece(b []byte, piece int) []byte {
	a, s := t.answer, scratches.Get().(*scratch)
	defer scratches.Put(s)
	switch {
	case piece > 0:
	case t.format == JSON:
		b = appendHead(b, &a.Head)
	default:
		if !a.NoNotes {
			notes := a.Notes
			notes.Bases = t.bases
			notes.Corrections = a.Head.Corrections
			b = notes.Append(b)
		}
		b = wire.AppendAnswerHead(b, &a.Head, a.SeriesCount(), len(a.Reports))
	}
	var err error
	item, end := t.cuts[piece], t.cuts[piece+1]
	for first := item; item < min(end, t.seriesItems) && err == nil; item++ {
		if (item-first)%seriesTogether == 0 && t.seriesItems == len(a.Groups) {
			a.prefetchSeries(a.Groups[item:min(item+seriesTogether, end, t.seriesItems)])
		}
		if item+1 < min(end, t.seriesItems) && t.seriesItems == len(a.Groups) && len(a.Groups[item+1].Data) <= mostPrefetched {
			vector.Prefetch(a.Groups[item+1].Data)
		}
		b, err = t.appendSeries(b, s, item)
	}
	appendReports := a.appendJSONReports
	if t.format == Binary {
		appendReports = a.appendBinaryReports
	}
	for ; item < end && err == nil; item += len(s.openings) {
		b, err = appendReports(b, s, item-t.seriesItems, min(len(s.openings), end-item))
	}
	if err != nil {
		t.damage.Store(new(err))
	}
	if t.format == JSON && piece == len(t.cuts)-2 {
		if len(a.Reports) == 0 {
			b = append(b, beforeReports...)
		}
		b = append(b, "]}\n"...)
	}
	return b
}

// mostPrefetched is the most bytes of columns that memory is asked for while the series before is spelled.
const mostPrefetched = 8 << 10

const beforeReports = `],"sources":[`

func (t *Text) appendSeries(b []byte, s *scratch, item int) ([]byte, error) {
	a, passes := t.answer, t.passes()
	stretches := a.stretches()
	series, pass := item/(stretches*passes), item/stretches%passes
	g := &a.Groups[series*stretches+item%stretches]
	label := func(name string) string { return a.labelOf(g, name) }
	if t.bases != nil && t.bases[series] != series {
		return codec.AppendSized(wire.AppendLabels(b, a.By, label), g.Patches), nil
	}
	base := *g
	if t.bases != nil {
		base.Patches = nil
	}
	if err := a.readColumns(&s.series, &base); err != nil {
		return b, err
	}
	begins, ends := g.First == 0, item%stretches == stretches-1
	if t.format == Binary {
		if begins {
			b = wire.AppendSeriesHead(b, a.By, label, a.Buckets)
		}
		b = wire.AppendCells(b, &s.series)
		if t.bases != nil {
			b = codec.AppendSized(b, g.Patches)
		}
		return b, nil
	}
	if begins && pass == 0 {
		if series > 0 {
			b = append(b, ',')
		}
		b = appendLabels(b, a.By, label)
		if a.Unseen(series) {
			b = append(b, `,"unseen":true`...)
		}
	}
	from, to := 0, a.columns()
	if passes > 1 {
		from, to = pass, pass+1
	}
	b = s.appendColumns(b, from, to, begins, ends)
	if ends && to == a.columns() {
		b = append(b, '}')
	}
	return b, nil
}

// seriesTogether is how many series memory is asked for at once.
const seriesTogether = 32

// prefetchSeries asks memory for the machines of some groups, and for the beginnings of their names and cells.
func (a *Answer) prefetchSeries(groups []subanswer.Group) {
	if a.Label != nil || len(groups) < seriesTogether/2 {
		return
	}
	var machines [seriesTogether]*catalog.Machine
	for i := range groups {
		machines[i] = a.Machines.MachineByID(groups[i].Machine)
		vector.PrefetchAt(machines[i])
		vector.Prefetch(groups[i].Data[:min(len(groups[i].Data), 128)])
	}
	for _, m := range machines[:len(groups)] {
		vector.PrefetchAt(unsafe.StringData(m.Name))
	}
}

// appendBinaryReports appends n reports from the first on.
func (a *Answer) appendBinaryReports(b []byte, s *scratch, first, n int) ([]byte, error) {
	a.Prefetch(a.Reports[first+n:])
	for i := first; i < first+n; i++ {
		holes := a.readReport(&s.report, i)
		b = wire.AppendReport(b, &s.report)
		if a.Head.HolesListed {
			b = append(b, holes...)
		}
	}
	return b, nil
}
