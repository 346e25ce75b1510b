// Package render turns what replicas have found into an answer: JSON, the binary encoding, or plain figures.
//
// Replicas send typed columns and fixed records, whatever the client wants. The node that was asked makes the text
// last, in pieces that fit a core's cache and go straight to the socket. journal/answer-cost.md has the reasons.
package render

import (
	"errors"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Format is an encoding of answers.
type Format uint8

// The formats.
const (
	JSON Format = iota
	Binary
)

// Machines tells what the IDs in subanswers stand for.
type Machines interface {
	MachineByID(id uint32) *catalog.Machine
	// Name returns a machine's name and its term as reports give it, without a look at the machine.
	Name(id uint32) (name string, term int)
	// Openings sets each text to what [AppendOpening] gives for a report's machine, if that is at hand.
	Openings(texts []string, of []subanswer.Report)
}

// Answer is a whole answer, still as the replicas wrote it.
type Answer struct {
	// Head has all but the series and the reports.
	Head wire.Answer
	// Set has finished groups only, and the reports, both in order. A long series is one group for each stretch.
	subanswer.Set
	Machines Machines
	// Label, if set, is a quicker way to that of a group's machine.
	Label   func(machine uint32, name string) string
	By      []string
	Buckets int
	// Plain leaves out what the first version of the binary encoding has no room for.
	Plain bool
	// Notes are those of an answer about series. NoNotes leaves them out of the binary encoding.
	Notes   wire.AnswerNotes
	NoNotes bool
	// Lent has the buffers that the subanswers lie in.
	Lent [][]byte
	// Start has the pieces of a long text made.
	Start Starter
}

// Close gives the answer's buffers back.
func (a *Answer) Close() {
	for _, b := range a.Lent {
		buffers.Put(b)
	}
	subanswer.ReportLists.Put(a.Reports)
	a.Set, a.Lent = subanswer.Set{}, nil
}

// stretches returns how many groups make a series.
func (a *Answer) stretches() int { return (a.Buckets-1)/subanswer.Stretch + 1 }

// SeriesCount returns the number of series.
func (a *Answer) SeriesCount() int { return len(a.Groups) / a.stretches() }

func (a *Answer) cellsIn(g *subanswer.Group) int {
	return min(a.Buckets-int(g.First), subanswer.Stretch)
}

// readColumns sets the columns of s to a group's.
func (a *Answer) readColumns(s *wire.Series, g *subanswer.Group) error {
	err := g.Read(s, a.cellsIn(g))
	if a.Plain {
		s.Coverage = s.Coverage[:0]
	}
	return err
}

func (a *Answer) labelOf(g *subanswer.Group, name string) string {
	if a.Label != nil {
		return a.Label(g.Machine, name)
	}
	return a.Machines.MachineByID(g.Machine).Label(name)
}

// Member returns a machine of the group of series i.
func (a *Answer) Member(i int) *catalog.Machine {
	return a.Machines.MachineByID(a.Groups[i*a.stretches()].Machine)
}

// EachStretch sets the columns of s to each stretch of series i in turn, and calls visit with its first bucket.
func (a *Answer) EachStretch(i int, s *wire.Series, visit func(first int)) error {
	for j := i * a.stretches(); j < (i+1)*a.stretches(); j++ {
		if err := a.readColumns(s, &a.Groups[j]); err != nil {
			return err
		}
		visit(int(a.Groups[j].First))
	}
	return nil
}

// Unseen tells whether series i is an unseen one.
func (a *Answer) Unseen(i int) bool {
	_, found := slices.BinarySearch(a.Notes.Unseen, i)
	return found
}

// readReport sets r to report i but for its holes, and returns those encoded.
func (a *Answer) readReport(r *wire.Report, i int) (holes []byte) {
	from := a.Reports[i]
	holes, r.Target = a.ReadReport(r, from), ""
	if len(a.Notes.Targets) > 0 {
		r.Target = a.Notes.Targets[i]
	}
	if r.Machine, r.Term = a.Machines.Name(from.Machine); a.Plain {
		r.Term, r.HoldUnknown = 0, false
	}
	return holes
}

// Figures returns the answer as a client would have decoded it.
func (a *Answer) Figures() (*wire.Answer, error) {
	answer := a.Head
	answer.Series, answer.Sources = make([]wire.Series, a.SeriesCount()), make([]wire.Report, len(a.Reports))
	length := max(1, figuresInPiece/(a.Buckets+16))
	errs := make([]error, (len(answer.Series)+length-1)/length)
	pieces := a.Start.InOrder(len(errs), func(text []byte, i int) []byte {
		errs[i] = a.readSeries(answer.Series[i*length:min((i+1)*length, len(answer.Series))], i*length)
		return text
	})
	for range pieces { // they fill in the series, and have no text
	}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	for i := range a.Reports {
		r := &answer.Sources[i]
		if holes := a.readReport(r, i); answer.HolesListed {
			if err := wire.ReadHoles(r, holes); err != nil {
				return nil, err
			}
		}
	}
	return &answer, nil
}

// figuresInPiece is a millisecond or two of decoding cells. A series' labels count as 16.
const figuresInPiece = 1 << 16

// readSeries fills in some series, from the answer's series first on.
func (a *Answer) readSeries(series []wire.Series, first int) error {
	cells, level := len(series)*a.Buckets, a.Head.Then != ""
	floats, counts := make([]float64, cells*(a.columns()-3)), make([]int64, cells*3)
	for i := range len(series) * a.stretches() {
		g, s := &a.Groups[first*a.stretches()+i], &series[i/a.stretches()]
		if g.First == 0 {
			s.Labels, s.Unseen = Labels(a.By, a.Machines.MachineByID(g.Machine)), a.Unseen(first+i/a.stretches())
			s.Observed, s.Lower, s.Upper = cut(&floats, a.Buckets), cut(&floats, a.Buckets), cut(&floats, a.Buckets)
			s.Stored, s.Missing, s.InTail = cut(&counts, a.Buckets), cut(&counts, a.Buckets), cut(&counts, a.Buckets)
			if level {
				s.Coverage = cut(&floats, a.Buckets)
			}
		}
		stretch := wire.Series{
			Observed: s.Observed[g.First:], Lower: s.Lower[g.First:], Upper: s.Upper[g.First:],
			Stored: s.Stored[g.First:], Missing: s.Missing[g.First:], InTail: s.InTail[g.First:],
		}
		if level {
			stretch.Coverage = s.Coverage[g.First:]
		}
		if err := a.readColumns(&stretch, g); err != nil {
			return err
		}
		s.Rounding = append(s.Rounding, stretch.Rounding...)
	}
	return nil
}

// cut takes n items from the front of a block.
func cut[T any](block *[]T, n int) (items []T) {
	items, *block = (*block)[:n:n], (*block)[n:]
	return items
}

// columns returns how many a series has.
func (a *Answer) columns() int {
	if a.Head.Then != "" {
		return len(jsonColumns)
	}
	return len(jsonColumns) - 1
}

// Labels returns the labels of the group to which a machine belongs.
func Labels(by []string, member *catalog.Machine) map[string]string {
	labels := make(map[string]string, len(by))
	for _, name := range by {
		labels[name] = member.Label(name)
	}
	return labels
}

// Counts joins the number of stored readings with what holes may hide.
func Counts(stored int64, c model.Counts) wire.Counts {
	return wire.Counts{Stored: stored, Missing: c.Missing(), AtLeast: c.AtLeast, InGaps: c.InGaps, InTail: c.InTail}
}
