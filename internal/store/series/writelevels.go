package series

import (
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// LeastLevelled is how many lanes a series needs for a level in a band, for each slot from one scrape to the next.
	LeastLevelled = 8
	// mostLevelSlots is for all the levels of a band's metric together.
	mostLevelSlots = 1 << 21
)

// counterEndings end the prefixes of metrics that get no levels. They have most of the bytes, and only their rates are asked for.
var counterEndings = []string{"_total" + prefixEnd, "_count" + prefixEnd, "_sum" + prefixEnd, "_bucket" + prefixEnd}

// chained is what a band's directory says of its chains.
type chained struct {
	size   int64 // of their bytes; 0 if it has no levels
	bridge int
	slots  Stretch // of its levels, counted from midnight
}

// levelWriter gathers the levels of one band, a metric at a time.
type levelWriter struct {
	chained
	leastLanes int
	members    []chainer
	firstChain []int // of each member

	wanted bool // for this metric
	drafts []levelDraft
}

// levelDraft is the level of one series.
type levelDraft struct {
	Level
	lanes  int // or -1 once it cannot be stored
	chains []int64
	ends   []float64
}

// begin decides whether a band has levels, and then appends its chains.
func (w *levelWriter) begin(dst []byte, targets []target) []byte {
	w.chained, w.members, w.firstChain = chained{}, w.members[:0], w.firstChain[:0]
	longest, scrapes := &targets[0], 0
	period, span := longest.period, model.Span{From: model.Forever}
	for i := range targets {
		t := &targets[i]
		if t.period != period {
			return dst
		}
		if len(t.times) > len(longest.times) {
			longest = t
		}
		span.From, span.To, scrapes = min(span.From, t.times[0]), max(span.To, t.times[len(t.times)-1]+1), scrapes+len(t.times)
	}
	step := usualStep(longest.times, period)
	w.leastLanes = LeastLevelled * step
	if model.Day%period != 0 || len(targets) < w.leastLanes {
		return dst
	}
	var members, firsts, lengths []int64
	span, bridge := span.Whole(period), 0
	for i := range targets {
		c := grow(&w.members)
		c.cut(targets[i].times, period, span.From, step*3/2)
		w.firstChain, bridge = append(w.firstChain, len(members)), max(bridge, c.bridge)
		for _, chain := range c.chains {
			slots := c.slotsOf(chain, chain)
			members, firsts, lengths = append(members, int64(i)), append(firsts, int64(slots.From)), append(lengths, int64(slots.Len()))
		}
	}
	first, slots, before := int(span.From%model.Day/period), int(span.Length()/period), len(dst)
	if len(members) > min(len(targets)+scrapes/4, mostScrapes) || scrapes < slots*LeastLevelled/2 {
		return dst
	}
	dst = codec.AppendList(codec.AppendList(codec.AppendList(appendUvarints(dst, len(members)), members), firsts), lengths)
	w.chained = chained{int64(len(dst) - before), bridge, Stretch{first, first + slots}}
	return dst
}

func (w *levelWriter) turnTo(prefix string) {
	w.drafts = w.drafts[:0]
	w.wanted = w.size > 0 && !slices.ContainsFunc(counterEndings, func(end string) bool { return strings.HasSuffix(prefix, end) })
}

// add takes a member's lane of the series at some place, which is at most the next. Its values are [Samples.brief].
func (w *levelWriter) add(member, place int, present []Stretch, values []float64) {
	if !w.wanted || (place+1)*w.slots.Len() > mostLevelSlots {
		return
	}
	if place == len(w.drafts) {
		d := grow(&w.drafts)
		d.lanes, d.chains, d.ends = 0, d.chains[:0], d.ends[:0]
	}
	d := &w.drafts[place]
	if d.lanes < 0 || d.lanes+len(w.members)-member < w.leastLanes || !allKnown(values) {
		d.lanes = -1
		return
	}
	for _, sums := range [...]*vector.Sums{&d.Sum, &d.Count} {
		if d.lanes == 0 {
			zeros := buffers.Sized(sums.Units, w.slots.Len())
			clear(zeros)
			sums.Reset(zeros)
		}
	}
	w.members[member].add(&d.Level, present, values, func(chain int, value float64) {
		d.chains, d.ends = append(d.chains, int64(w.firstChain[member]+chain)), append(d.ends, value)
	})
	d.lanes++
	if !d.Sum.Plain() {
		d.lanes = -1
	}
}

// append appends the levels of so many series, or nothing if none has one.
func (w *levelWriter) append(dst []byte, room *[]byte, series int) []byte {
	if !slices.ContainsFunc(w.drafts, func(d levelDraft) bool { return d.lanes >= w.leastLanes }) {
		return dst
	}
	for place := range series {
		b := (*room)[:0]
		if place < len(w.drafts) && w.drafts[place].lanes >= w.leastLanes {
			d := &w.drafts[place]
			for _, sums := range [...]*vector.Sums{&d.Sum, &d.Count} {
				b = codec.AppendValues(appendUvarints(b, sums.Places()), sums.Units)
			}
			b = codec.AppendValues(codec.AppendList(appendUvarints(b, len(d.chains)), d.chains), d.ends)
		}
		dst, *room = codec.AppendSized(dst, b), b
	}
	return dst
}
