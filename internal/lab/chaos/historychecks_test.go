package chaos

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// drawQuestionsOf begins with those that stored figures serve: whole slices by the hour, by the day, and at an offset.
func (f *federation) drawQuestionsOf(h *history) []client.Query {
	hour, day := model.Floor(h.span.From, model.Hour), model.Floor(h.span.From, model.Day)
	questions := []client.Query{
		{From: hour, Step: client.Hour, Then: "avg", Across: "sum"},
		{From: day, Step: oneOf(f.world, client.Hour, client.Day), Then: oneOf(f.world, "max", "min", "integral"), Across: "sum"},
		{From: hour + 25*60_000, Step: client.Hour, Then: oneOf(f.world, "avg", "max"), Across: oneOf(f.world, "sum", "avg")},
		{From: hour, Step: client.Hour, Over: oneOf(f.world, "sum", "avg", "max"), Across: "sum"},
	}
	for range 4 {
		q := client.Query{
			From:   oneOf(f.world, hour, h.midnight, h.stretch(f.random).From),
			Step:   oneOf(f.world, 7*client.Second, client.Minute, 10*client.Minute, client.Hour, client.Hour, client.Day),
			Across: oneOf(f.world, "sum", "sum", "sum", "avg", "min", "max", "count"),
			By:     []string{oneOf(f.world, "site", "third", "machine")},
			Match:  oneOf(f.world, "", `,third="1"`),
		}
		if f.random.IntN(3) == 0 {
			q.Over = oneOf(f.world, "min", "max", "last", "sum", "avg")
		} else {
			q.Then = oneOf(f.world, "avg", "integral", "min", "max", "p50")
		}
		questions = append(questions, q)
	}
	for i := range questions {
		q, buckets := &questions[i], int64(72)
		if q.By == nil {
			q.By = []string{"site"}
		} else if q.By[0] == "machine" {
			buckets = 6
		}
		if h.site == scrapedSite {
			q.Match += `,part!="other"`
		}
		q.Metric, q.Match, q.Detail = load, fmt.Sprintf("{site=%q%s}", h.site, q.Match), "holes"
		q.To = q.From + min(buckets*int64(q.Step), model.Ceil(h.span.To-q.From, int64(q.Step)))
	}
	return questions
}

// forgetIDs lets the next answers name the corrections since some time otherwise. A retraction that is lost and made again is another one.
func (h *history) forgetIDs(since int64) {
	for _, a := range h.answers {
		for i := range a.Corrections {
			if a.Corrections[i].Made >= since {
				a.Corrections[i].ID = ""
			}
		}
	}
}

// historyChanged asks every question while the new facts are in the heads. Day files must then give the same bits.
func (f *federation) historyChanged(h *history) {
	clear(h.answers)
	f.glanceAt(h, f.admin, h.questions)
}

// glanceAtHistories asks one node about each, with all its questions or with one.
func (f *federation) glanceAtHistories(node *client.Client, all bool) {
	for _, site := range slices.Sorted(maps.Keys(f.histories)) {
		h := f.histories[site]
		questions := h.questions
		if !all {
			questions = questions[f.detail.IntN(len(questions)):][:1]
		}
		f.glanceAt(h, node, questions)
	}
}

// glanceAt takes a refusal for no fault. While a cluster is lost, nobody knows what is stored.
func (f *federation) glanceAt(h *history, node *client.Client, questions []client.Query) {
	if f.base != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	if err := f.checkHistory(ctx, h, node, questions); errors.As(err, new(broken)) {
		f.fail(err)
	}
}

// checkHistories demands an answer to every question.
func (f *federation) checkHistories(ctx context.Context, node *client.Client) error {
	for _, h := range f.histories {
		if err := cmp.Or(f.checkHistory(ctx, h, node, h.questions), f.checkReadings(ctx, h, node)); err != nil {
			return err
		}
	}
	return nil
}

// checkHistory lets a question that reaches before the horizon be refused, or answered as if nothing had expired.
// Its later buckets must be answered.
func (f *federation) checkHistory(ctx context.Context, h *history, node *client.Client, questions []client.Query) error {
	kept := f.horizon() + h.hold
	for _, q := range questions {
		if q.From < kept {
			if !f.lostExpired {
				if err := f.askHistory(ctx, h, node, q); err != nil && !client.HasCode(err, client.CodeExpired) {
					return err
				}
			}
			q.From += model.Ceil(kept-q.From, int64(q.Step))
		}
		if q.From >= q.To {
			continue
		}
		if err := f.askHistory(ctx, h, node, q); err != nil {
			return err
		}
	}
	return nil
}

func (f *federation) askHistory(ctx context.Context, h *history, node *client.Client, q client.Query) error {
	a, err := node.Query(ctx, q)
	if err != nil {
		return err
	}
	question := fmt.Sprintf("%s match=%s from=%s step=%v", describe(q), q.Match, time.UnixMilli(q.From).UTC().Format(time.RFC3339Nano), q.Step)
	groups := map[string][]*lane{}
	for _, l := range h.lanes {
		if l.third == "1" || !strings.Contains(q.Match, "third") {
			name := map[string]string{"site": h.site, "third": l.third, "machine": l.name}[q.By[0]]
			groups[name] = append(groups[name], l)
		}
	}
	// A history that is lost and declared again is another late description.
	a.Inventory, a.Corrections = 0, slices.DeleteFunc(a.Corrections, func(c client.Correction) bool { return c.Kind == wire.Late })
	if first, asked := h.answers[question]; asked {
		for i := range min(len(first.Corrections), len(a.Corrections)) {
			if c := &first.Corrections[i]; c.ID == "" {
				c.ID, c.Made, c.By = a.Corrections[i].ID, a.Corrections[i].Made, a.Corrections[i].By
			}
		}
		if d := difference("", f.surviving(*first, a, q.By[0], groups), f.surviving(*a, first, q.By[0], groups)); d != "" {
			return breaks("the same facts give the same bits", "in %s, %s", question, d)
		}
		return nil
	}
	for _, series := range a.Series {
		name := series.Labels[q.By[0]]
		for i := range series.Stored {
			begin := q.From + int64(i)*int64(q.Step)
			bucket := model.Span{From: begin, To: begin + int64(q.Step)}
			f.checked++
			if err := h.checkCell(q, groups[name], bucket, cellOf(&series, i)); err != nil {
				return fmt.Errorf("%w, in %s, group %q, %s", err, question, name, spell(bucket))
			}
		}
		delete(groups, name)
	}
	for name, group := range groups {
		if slices.ContainsFunc(group, func(l *lane) bool { return touch(l.life, model.Span{From: q.From, To: q.To}) }) {
			return breaks("every group is answered", "%s lacks %q", question, name)
		}
	}
	h.answers[question] = a
	return nil
}

// surviving returns an answer as a plain JSON value. If the other answer counts fewer sources, and that many have
// expired, it leaves out those sources' own series and reports.
func (f *federation) surviving(a client.Answer, other *client.Answer, by string, groups map[string][]*lane) (plain any) {
	expired, living := map[string]bool{}, map[string]bool{} // by machine, and by group
	for name, group := range groups {
		for _, l := range group {
			if l.life.To <= f.horizon() {
				expired[l.name] = true
			} else {
				living[name] = true
			}
		}
	}
	if gone := a.SourceCount - other.SourceCount; 0 < gone && gone <= int64(len(expired)) {
		a.SourceCount = other.SourceCount
		a.Series = slices.DeleteFunc(slices.Clone(a.Series), func(s client.Series) bool {
			same := func(o client.Series) bool { return maps.Equal(o.Labels, s.Labels) }
			return !living[s.Labels[by]] && !slices.ContainsFunc(other.Series, same)
		})
		a.Sources = slices.DeleteFunc(slices.Clone(a.Sources), func(r client.Report) bool {
			same := func(o client.Report) bool { return o.Machine == r.Machine }
			return expired[r.Machine] && !slices.ContainsFunc(other.Sources, same)
		})
	}
	text, err := json.Marshal(a)
	f.must(err)
	f.must(json.Unmarshal(text, &plain))
	return plain
}

// nearly allows for the harness's own rounding, also where values cancel.
func nearly(a, b float64) bool {
	return near(a, b) || math.Abs(a-b) < 1e-7 || math.IsNaN(a) && math.IsNaN(b)
}

func (h *history) checkCell(q client.Query, group []*lane, bucket model.Span, c cell) error {
	window := model.Span{From: model.Floor(bucket.From, h.period) - h.hold, To: model.Ceil(bucket.To, h.period)}
	var stored int64
	whole, retracted := true, false
	for _, l := range group {
		for _, r := range l.readings[l.index(bucket.From):l.index(bucket.To)] {
			if r.sent {
				stored++
			}
		}
		whole = whole && l.isWhole(window) && (l.stream.Hold != 0 || q.Over != "")
		retracted = retracted || slices.ContainsFunc(l.retracted, func(s client.Span) bool { return touch(model.Span{From: s.From, To: s.To}, window) })
	}
	switch {
	case c.stored != stored:
		return breaks("stored counts what was saved", "%d readings were, and the cell is %+v", stored, c)
	case retracted:
		return nil
	case whole && c.missing > 0:
		return breaks("a cell that lacks nothing is complete", "the cell is %+v", c)
	}
	if q.Over != "" {
		if observed := overOf(q, group, bucket, leftOut); !nearly(c.observed, observed) && stored > 0 {
			return breaks("observed is what is stored", "that gives %v, and the cell is %+v", observed, c)
		}
	}
	// The archive cannot know what the other readings are, so it must allow for the least and for the greatest.
	for _, guess := range []guess{atLeast, atMost} {
		var truth float64
		if q.Over != "" {
			truth = overOf(q, group, bucket, guess)
		} else {
			truth = h.levelOf(q, group, bucket, guess)
		}
		if err := c.holdAgainst(exactly(truth), nearly); err != nil {
			return err
		}
	}
	return nil
}

// index is that of the first reading from some time on.
func (l *lane) index(t int64) int {
	i, _ := slices.BinarySearchFunc(l.readings, t, func(r reading, t int64) int { return cmp.Compare(r.time, t) })
	return i
}

// isWhole tells whether a window's readings are sent, and one more on each side.
func (l *lane) isWhole(window model.Span) bool {
	first, last := l.index(window.From)-1, l.index(window.To)
	return !touch(l.life, window) ||
		last < len(l.readings) && !slices.ContainsFunc(l.readings[max(first, 0):last+1], func(r reading) bool { return !r.sent || r.unsure })
}

// guess stands in for the value of a reading that was not sent.
type guess func(*lane) float64

func leftOut(*lane) float64   { return math.NaN() }
func atLeast(l *lane) float64 { return float64(*l.stream.Min) }
func atMost(l *lane) float64 {
	if l.stream.Max == nil {
		return 1e250
	}
	return float64(*l.stream.Max)
}

func (l *lane) value(i int, unsent guess) float64 {
	if l.readings[i].sent {
		return l.readings[i].value
	}
	return unsent(l)
}

func overOf(q client.Query, group []*lane, bucket model.Span, unsent guess) float64 {
	var figures, values []float64
	for _, l := range group {
		values = values[:0]
		for i, end := l.index(bucket.From), l.index(bucket.To); i < end; i++ {
			if v := l.value(i, unsent); !math.IsNaN(v) {
				values = append(values, v)
			}
		}
		if len(values) > 0 {
			figures = append(figures, reduce(q.Over, values))
		}
	}
	return reduce(q.Across, figures)
}

// levelOf works a cell out slot by slot.
func (h *history) levelOf(q client.Query, group []*lane, bucket model.Span, unsent guess) float64 {
	earliest, next := int64(model.MaxTime), make([]int, len(group))
	for n, l := range group {
		earliest, next[n] = min(earliest, l.life.From), l.index(bucket.From)
	}
	var levels []lasting
	var values []float64
	for t, end := max(bucket.From, earliest), int64(0); t < bucket.To; t = end {
		slot := model.Floor(t, h.period)
		end, values = min(slot+h.period, bucket.To), values[:0]
		if t > h.span.To+h.hold { // nothing changes any more
			end = bucket.To
		}
		for n, l := range group {
			for next[n] < len(l.readings) && l.readings[next[n]].time < slot+h.period {
				next[n]++
			}
			if i := next[n] - 1; i >= 0 && l.readings[i].time >= slot+h.period-h.hold {
				values = append(values, l.value(i, unsent))
			}
		}
		values = slices.DeleteFunc(values, math.IsNaN)
		if len(values) > 0 {
			levels = append(levels, lasting{reduce(q.Across, values), end - t})
		} else if q.Across == "sum" || q.Across == "count" {
			levels = append(levels, lasting{0, end - t})
		}
	}
	return overTime(q.Then, levels)
}

// lasting is a level, and for how many milliseconds it stands.
type lasting struct {
	level float64
	time  int64
}

func overTime(then string, levels []lasting) float64 {
	var area float64
	var total, passed int64
	var figures []float64
	for _, l := range levels {
		area, total, figures = area+l.level*float64(l.time), total+l.time, append(figures, l.level)
	}
	switch {
	case total == 0:
		return math.NaN()
	case then == "avg":
		return area / float64(total)
	case then == "integral":
		return area / 1000
	case then == "p50":
		slices.SortFunc(levels, func(a, b lasting) int { return cmp.Compare(a.level, b.level) })
		for _, l := range levels {
			if passed += l.time; 2*passed >= total {
				return l.level
			}
		}
	}
	return reduce(then, figures)
}

// checkReadings demands exactly those that were sent and are kept, with their numbers.
func (f *federation) checkReadings(ctx context.Context, h *history, node *client.Client) error {
	kept := h.span.Intersect(from(f.horizon()))
	if kept.Empty() {
		return nil
	}
	match := fmt.Sprintf("{site=%q}", h.site)
	if h.site == scrapedSite {
		match = fmt.Sprintf(`{site=%q,part!="other"}`, h.site)
	}
	all, err := node.Readings(ctx, client.Selection{Metric: load, Match: match, From: kept.From, To: kept.To})
	if err != nil {
		return err
	}
	found := map[string][]reading{}
	for _, s := range all.Sources {
		for _, run := range s.Runs {
			for _, one := range run.Scrapes {
				run.Values = append(run.Values, append(slices.Clip(one.Values), math.NaN())[0])
			}
			for i, t := range run.Times {
				found[s.Machine] = append(found[s.Machine], reading{time: t, seq: run.Seq + int64(i), value: run.Values[i]})
			}
		}
	}
	for _, l := range h.lanes {
		rest := found[l.name]
		for _, r := range l.readings[l.index(kept.From):] {
			if !r.sent {
				continue
			}
			if len(rest) == 0 || rest[0].time != r.time || rest[0].seq != r.seq || math.Float64bits(rest[0].value) != math.Float64bits(r.value) {
				return breaks("a saved reading stays as it is", "%s has %+v in place of %+v", l.name, rest[:min(1, len(rest))], r)
			}
			rest = rest[1:]
		}
		if len(rest) > 0 {
			return breaks("no reading is made up", "%s has %+v", l.name, rest[0])
		}
	}
	return nil
}
