package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/arena"
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// answerMagic begins a binary answer. Its last byte is the version.
//
// An answer is a head, its series, and its reports, each followed by its holes if
// they are listed. They can be written in any pieces.
//
// Version 2 is for an answer about a level. It has Then in the place of Over, and coverage in its cells.
// Version 3 is [AnswerNotes], followed by an answer of version 1 or 2.
const (
	answerMagic = "LcA\x01"
	levelMagic  = "LcA\x02"
	notesMagic  = "LcA\x03"
	// correctionsMagic begins those of the notes, before any version.
	correctionsMagic = "LcA\x04"
	// basesMagic does so for their bases, which come next.
	basesMagic = "LcA\x05"
)

// The flags of a report.
const (
	flagLimitsBroken = 1 << iota
	flagHoldUnknown
	// The term takes the bits from this one up.
	termUnit = 1 << 6
)

var errDamagedAnswer = errors.New("the binary answer is damaged or of another version: use a client that matches the archive, or JSON")

// AppendBinary appends the binary form of a.
func (a *Answer) AppendBinary(b []byte) ([]byte, error) {
	b = AppendAnswerHead(a.notes().Append(b), a, len(a.Series), len(a.Sources))
	for i := range a.Series {
		b = AppendSeries(b, &a.Series[i])
	}
	for i := range a.Sources {
		if b = AppendReport(b, &a.Sources[i]); a.HolesListed {
			b = AppendHoles(b, &a.Sources[i])
		}
	}
	return b, nil
}

// AppendAnswerHead appends all of a but Series and Sources, and how many of each will follow.
func AppendAnswerHead(b []byte, a *Answer, series, reports int) []byte {
	magic, reduction := answerMagic, a.Over
	if a.Then != "" {
		magic, reduction = levelMagic, a.Then
	}
	b = appendString(appendString(appendString(append(b, magic...), a.Metric), reduction), a.Across)
	b = appendNumbers(b, a.From, a.To, int64(a.Step), int64(a.Inventory), bit(a.Complete), bit(a.HolesListed), a.SourceCount)
	b = appendNumbers(a.append(b), int64(len(a.Unavailable)))
	for _, g := range a.Unavailable {
		b = appendLabels(b, g.Labels)
	}
	return appendNumbers(b, int64(series), int64(reports))
}

// AppendSeries appends one series, whose columns are of one length.
func AppendSeries(b []byte, s *Series) []byte {
	return AppendCells(appendNumbers(appendLabels(b, s.Labels), int64(len(s.Stored))), s)
}

// AppendSeriesHead begins a series with some labels, and so many cells, which [AppendCells] appends.
func AppendSeriesHead(b []byte, names []string, value func(name string) string, cells int) []byte {
	return appendNumbers(AppendLabels(b, names, value), int64(cells))
}

// AppendLabels begins a series that takes the cells of another.
func AppendLabels(b []byte, names []string, value func(name string) string) []byte {
	b = appendNumbers(b, int64(len(names)))
	for _, name := range names {
		b = appendString(appendString(b, name), value(name))
	}
	return b
}

// AppendCells appends the columns of s, as some or all of the cells of a series.
func AppendCells(b []byte, s *Series) []byte {
	for i, stored := range s.Stored {
		observed, lower, upper := math.Float64bits(s.Observed[i]), math.Float64bits(s.Lower[i]), math.Float64bits(s.Upper[i])
		wide := s.Missing[i]|s.InTail[i] != 0 || lower != observed || upper != observed ||
			len(s.Coverage) > 0 && s.Coverage[i] != 1
		b = binary.LittleEndian.AppendUint64(binary.AppendUvarint(b, uint64(stored<<1|bit(wide))), observed)
		if wide {
			b = appendNumbers(b, s.Missing[i], s.InTail[i])
			b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, lower), upper)
			if len(s.Coverage) > 0 {
				b = binary.LittleEndian.AppendUint64(b, math.Float64bits(s.Coverage[i]))
			}
		}
	}
	return b
}

// AppendReport appends one report without its holes.
func AppendReport(b []byte, r *Report) []byte {
	flags := bit(r.LimitsBroken)*flagLimitsBroken | bit(r.HoldUnknown)*flagHoldUnknown | int64(r.Term)*termUnit
	return appendNumbers(r.append(appendString(b, r.Machine)), r.GapCount, r.TailCount, flags)
}

// A gap is so many varints, and so many gaps are written or read together.
const gapNumbers, gapsAtOnce = 5, 16

// AppendHoles appends a report's gaps and tails. It follows [AppendReport] if, and
// only if, the answer lists holes.
func AppendHoles(b []byte, r *Report) []byte {
	b = appendNumbers(b, int64(len(r.Gaps)), int64(len(r.Tails)))
	var room [gapsAtOnce * gapNumbers]uint64
	var epoch, last, to int64
	for gaps := range slices.Chunk(r.Gaps, gapsAtOnce) {
		for i := range gaps {
			g, own := &gaps[i], (*[gapNumbers]uint64)(room[i*gapNumbers:])
			if g.Epoch != epoch {
				last = 0
			}
			own[0], own[1], own[2], own[3], own[4] = uint64(g.Epoch-epoch), uint64(g.First-last), uint64(g.Last-g.First), uint64(g.From-to), uint64(g.To-g.From)
			epoch, last, to = g.Epoch, g.Last, g.To
		}
		b = codec.AppendUvarints(b, room[:len(gaps)*gapNumbers])
	}
	for _, t := range r.Tails {
		b = appendNumbers(b, t.From, t.To, t.Epoch, t.Seq)
	}
	return b
}

func (c *Counts) append(b []byte) []byte {
	return appendNumbers(b, c.Stored, c.Missing, c.AtLeast, c.InGaps, c.InTail)
}

func appendLabels(b []byte, labels map[string]string) []byte {
	b = appendNumbers(b, int64(len(labels)))
	for name, value := range labels {
		b = appendString(appendString(b, name), value)
	}
	return b
}

func appendNumbers(b []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

func bit(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

// UnmarshalBinary reads a whole answer. It keeps nothing of b.
func (a *Answer) UnmarshalBinary(b []byte) error {
	d := &recordDecoder{Reader: codec.Reader{B: b}}
	notes := d.notes()
	magic := string(d.Bytes(len(answerMagic)))
	if magic != answerMagic && magic != levelMagic {
		return errDamagedAnswer
	}
	*a = Answer{
		Metric: d.string(), Over: d.string(), Across: d.string(),
		From: d.number(), To: d.number(), Step: Duration(d.number()), Inventory: d.Uvarint(),
		Complete: d.number() != 0, HolesListed: d.number() != 0, SourceCount: d.number(),
		Counts: d.counts(),
	}
	if magic == levelMagic {
		a.Then, a.Over = a.Over, ""
	}
	for range d.length(1) {
		a.Unavailable = append(a.Unavailable, Group{d.labels()})
	}
	a.Series, a.Sources = make([]Series, d.length(2)), make([]Report, d.length(9))
	d.allSeries(a.Series, notes.Bases, a.Then != "")
	for i := range a.Sources {
		if d.report(&a.Sources[i]); a.HolesListed {
			d.holes(&a.Sources[i])
		}
	}
	if d.Err() != nil || len(d.B) > 0 || !notes.addTo(a) {
		*a = Answer{}
		return errDamagedAnswer
	}
	return nil
}

// ReportDecoder reads reports one at a time, reusing its memory. The zero value is ready.
type ReportDecoder struct {
	records recordDecoder
	report  Report
}

// Decode reads what [AppendReport] wrote, and [AppendHoles] if it followed. The report is valid
// until the next call.
func (rd *ReportDecoder) Decode(b []byte) (*Report, error) {
	d, r := &rd.records, &rd.report
	d.Reader, r.Gaps, r.Tails = codec.Reader{B: b}, r.Gaps[:0], r.Tails[:0]
	if d.report(r); d.Err() != nil || len(d.B) > 0 && ReadHoles(r, d.B) != nil {
		return nil, errDamagedAnswer
	}
	return r, nil
}

// ReadHoles sets a report's gaps and tails to what [AppendHoles] wrote, and reuses their memory.
func ReadHoles(r *Report, b []byte) error {
	d := recordDecoder{Reader: codec.Reader{B: b}}
	gaps, tails := d.length(5), d.length(4)
	r.Gaps, r.Tails = buffers.Sized(r.Gaps, gaps), buffers.Sized(r.Tails, tails)
	if d.fillHoles(r); d.Err() != nil || len(d.B) > 0 {
		return errDamagedAnswer
	}
	return nil
}

// recordDecoder reads records, cutting their strings and slices from a few large allocations.
type recordDecoder struct {
	codec.Reader
	text   arena.Text
	floats arena.Of[float64]
	ints   arena.Of[int64]
	gaps   arena.Of[Gap]
	tails  arena.Of[Tail]
}

func (d *recordDecoder) number() int64  { return int64(d.Uvarint()) }
func (d *recordDecoder) float() float64 { return math.Float64frombits(d.Uint64()) }
func (d *recordDecoder) string() string { return d.text.Keep(d.Sized()) }

// length reads the length of a list whose items take at least size bytes each.
func (d *recordDecoder) length(size int) int { return d.Int(len(d.B) / size) }

func (d *recordDecoder) counts() Counts {
	return Counts{d.number(), d.number(), d.number(), d.number(), d.number()}
}

func (d *recordDecoder) labels() map[string]string {
	labels := map[string]string{}
	for range d.length(2) {
		name := d.string()
		labels[name] = d.string()
	}
	return labels
}

func (d *recordDecoder) columns(s *Series, n int, coverage bool) {
	s.Observed, s.Lower, s.Upper = d.floats.Take(n), d.floats.Take(n), d.floats.Take(n)
	s.Stored, s.Missing, s.InTail = d.ints.Take(n), d.ints.Take(n), d.ints.Take(n)
	if coverage {
		s.Coverage = d.floats.Take(n)
	}
}

func (d *recordDecoder) series(s *Series, coverage bool) {
	s.Labels = d.labels()
	n := d.length(9)
	d.columns(s, n, coverage)
	for i := range n {
		head, observed := d.Uvarint(), d.float()
		s.Stored[i], s.Observed[i], s.Lower[i], s.Upper[i] = int64(head>>1), observed, observed, observed
		if head&1 != 0 {
			s.Missing[i], s.InTail[i], s.Lower[i], s.Upper[i] = d.number(), d.number(), d.float(), d.float()
		}
		if coverage && head&1 != 0 {
			s.Coverage[i] = d.float()
		} else if coverage {
			s.Coverage[i] = 1
		}
	}
}

func (d *recordDecoder) report(r *Report) {
	r.Machine, r.Counts = d.string(), d.counts()
	r.GapCount, r.TailCount = d.number(), d.number()
	flags := d.number()
	r.LimitsBroken, r.HoldUnknown = flags&flagLimitsBroken != 0, flags&flagHoldUnknown != 0
	r.Term = int(flags / termUnit)
}

func (d *recordDecoder) holes(r *Report) {
	r.Gaps, r.Tails = d.gaps.Take(d.length(5)), d.tails.Take(d.length(4))
	d.fillHoles(r)
}

// fillHoles reads as many gaps and tails as a report has room for.
func (d *recordDecoder) fillHoles(r *Report) {
	r.Gaps, r.Tails = listed(r.Gaps), listed(r.Tails)
	var room [gapsAtOnce * gapNumbers]uint64
	var epoch, last, to int64
	for gaps := range slices.Chunk(r.Gaps, gapsAtOnce) {
		d.Uvarints(room[:len(gaps)*gapNumbers])
		for i := range gaps {
			g, own := &gaps[i], (*[gapNumbers]uint64)(room[i*gapNumbers:])
			if own[0] != 0 {
				epoch, last = epoch+int64(own[0]), 0
			}
			first, from := last+int64(own[1]), to+int64(own[3])
			last, to = first+int64(own[2]), from+int64(own[4])
			g.Epoch, g.First, g.Last, g.From, g.To = epoch, first, last, from, to
		}
	}
	for i := range r.Tails {
		r.Tails[i] = Tail{From: d.number(), To: d.number(), Epoch: d.number(), Seq: d.number()}
	}
}

// listed keeps an empty list of holes apart from none, as JSON does.
func listed[T any](holes []T) []T {
	if holes == nil {
		return []T{}
	}
	return holes
}
