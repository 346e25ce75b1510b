package wire

import (
	"errors"

	"github.com/lacuna-archive/lacuna/internal/base/arena"
)

// DecodeJSONAnswer reads an answer to the same result as a JSON library, in a fraction of the time
// (journal/asking-fast.md). The answer shares no memory with b.
func DecodeJSONAnswer(b []byte) (*Answer, error) {
	d := answerDecoder{jsonScanner: jsonScanner{b: b}}
	a := new(Answer)
	for more := d.open('{', '}'); more; more = d.more('}') {
		d.answerField(a)
	}
	if d.peek(); d.at < len(b) {
		d.fail(errors.New("more follows the answer"))
	}
	if d.err != nil {
		return nil, d.err
	}
	return a, nil
}

// answerDecoder cuts an answer's strings and slices from a few large allocations.
type answerDecoder struct {
	jsonScanner
	strings arena.Text
	floats  lists[float64]
	ints    lists[int64]
	marks   lists[bool]
	gaps    lists[Gap]
	tails   lists[Tail]
}

func (d *answerDecoder) string() string { return d.strings.Keep(d.text()) }

func (d *answerDecoder) answerField(a *Answer) {
	switch name := d.name(); string(name) {
	case "metric":
		a.Metric = d.string()
	case "from":
		a.From = d.integer()
	case "to":
		a.To = d.integer()
	case "step":
		d.decode(&a.Step)
	case "calendar":
		a.Calendar = d.string()
	case "tz":
		a.Zone = d.string()
	case "edges":
		d.decode(&a.Edges)
	case "rest":
		d.decode(&a.Rest)
	case "sites":
		d.decode(&a.Sites)
	case "corrections":
		d.decode(&a.Corrections)
	case "warnings":
		d.decode(&a.Warnings)
	case "then":
		a.Then = d.string()
	case "over":
		a.Over = d.string()
	case "across":
		a.Across = d.string()
	case "inventory":
		d.decode(&a.Inventory)
	case "complete":
		a.Complete = d.boolean()
	case "good_enough":
		d.decode(&a.GoodEnough)
	case "waited":
		d.decode(&a.Waited)
	case "source_count":
		a.SourceCount = d.integer()
	case "holes_listed":
		a.HolesListed = d.boolean()
	case "unavailable":
		d.decode(&a.Unavailable)
	case "series":
		a.Series = new(lists[Series]).read(&d.jsonScanner, d.series)
	case "sources":
		a.Sources = d.reports(a.SourceCount)
	default:
		d.count(&a.Counts, name)
	}
}

// count reads the field of that name, if it is one of the counts, and otherwise skips it.
func (d *answerDecoder) count(c *Counts, name []byte) {
	switch string(name) {
	case "stored":
		c.Stored = d.integer()
	case "missing":
		c.Missing = d.integer()
	case "at_least":
		c.AtLeast = d.integer()
	case "in_gaps":
		c.InGaps = d.integer()
	case "in_tail":
		c.InTail = d.integer()
	default:
		d.skip()
	}
}

func (d *answerDecoder) figures() Floats {
	if d.peek() != '[' { // not even null, which Floats refuses too
		d.unexpected('[')
	}
	return d.floats.read(&d.jsonScanner, d.float)
}

func (d *answerDecoder) integers() []int64 { return d.ints.read(&d.jsonScanner, d.integer) }

func (d *answerDecoder) series() (s Series) {
	for more := d.open('{', '}'); more; more = d.more('}') {
		switch string(d.name()) {
		case "labels":
			s.Labels = d.labels()
		case "unseen":
			s.Unseen = d.boolean()
		case "observed":
			s.Observed = d.figures()
		case "lower":
			s.Lower = d.figures()
		case "upper":
			s.Upper = d.figures()
		case "good_enough":
			s.GoodEnough = d.marks.read(&d.jsonScanner, d.boolean)
		case "coverage":
			s.Coverage = d.figures()
		case "stored":
			s.Stored = d.integers()
		case "missing":
			s.Missing = d.integers()
		case "in_tail":
			s.InTail = d.integers()
		default:
			d.skip()
		}
	}
	return s
}

func (d *answerDecoder) labels() map[string]string {
	if d.word("null") {
		return nil
	}
	labels := map[string]string{}
	for more := d.open('{', '}'); more; more = d.more('}') {
		name := d.strings.Keep(d.name())
		labels[name] = d.string()
	}
	return labels
}

// shortestReport is fewer bytes than a node writes for any report.
const shortestReport = 96

// reports reads the reports on some of so many sources.
func (d *answerDecoder) reports(sources int64) []Report {
	if d.word("null") {
		return nil
	}
	reports := make([]Report, 0, max(0, min(sources, int64(len(d.b)-d.at)/shortestReport)))
	for more := d.open('[', ']'); more; more = d.more(']') {
		reports = append(reports, Report{})
		d.report(&reports[len(reports)-1])
	}
	return reports
}

func (d *answerDecoder) report(r *Report) {
	for more := d.open('{', '}'); more; more = d.more('}') {
		switch name := d.name(); string(name) {
		case "machine":
			r.Machine = d.string()
			d.ifNext(`,"stored":`, &r.Stored)
			d.ifNext(`,"missing":`, &r.Missing)
			d.ifNext(`,"at_least":`, &r.AtLeast)
			d.ifNext(`,"in_gaps":`, &r.InGaps)
			d.ifNext(`,"in_tail":`, &r.InTail)
			d.ifNext(`,"gap_count":`, &r.GapCount)
			d.ifNext(`,"tail_count":`, &r.TailCount)
		case "term":
			r.Term = int(d.integer())
		case "target":
			r.Target = d.string()
		case "gap_count":
			r.GapCount = d.integer()
		case "tail_count":
			r.TailCount = d.integer()
		case "limits_broken":
			r.LimitsBroken = d.boolean()
		case "hold_unknown":
			r.HoldUnknown = d.boolean()
		case "gaps":
			r.Gaps = d.gaps.read(&d.jsonScanner, d.gap)
		case "tails":
			r.Tails = d.tails.read(&d.jsonScanner, d.tail)
		default:
			d.count(&r.Counts, name)
		}
	}
}

func (d *answerDecoder) gap() (g Gap) {
	for more := d.open('{', '}'); more; more = d.more('}') {
		switch string(d.name()) {
		case "epoch":
			g.Epoch = d.integer()
			d.ifNext(`,"first":`, &g.First)
			d.ifNext(`,"last":`, &g.Last)
			d.ifNext(`,"from":`, &g.From)
			d.ifNext(`,"to":`, &g.To)
		case "first":
			g.First = d.integer()
		case "last":
			g.Last = d.integer()
		case "from":
			g.From = d.integer()
		case "to":
			g.To = d.integer()
		default:
			d.skip()
		}
	}
	return g
}

func (d *answerDecoder) tail() (t Tail) {
	for more := d.open('{', '}'); more; more = d.more('}') {
		switch string(d.name()) {
		case "epoch":
			t.Epoch = d.integer()
		case "seq":
			t.Seq = d.integer()
		case "from":
			t.From = d.integer()
		case "to":
			t.To = d.integer()
		default:
			d.skip()
		}
	}
	return t
}
