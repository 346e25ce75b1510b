package movein

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/health"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

const (
	// A window has between so many intervals. It may have excess times its usual samples.
	narrowest, widest, excess = 2, 1 << 13, 8
	// rivalries is how often a step is tried that somebody else's writes or declarations have got ahead of.
	rivalries = 8
)

// task copies an exporter's targets, or one plain stream.
type task struct {
	*job
	exporter *exporter
	stream   *stream
	outlets  []*outlet
	span     model.Span
	// margin is how far a window's events can bear on each other.
	margin int64
	// carried has, under --kept-all, the series that had not ended before the next window.
	carried map[address]batch
	// records has what is known so far of each exporter's collectors.
	records map[address]*health.Record
	// widened is the beginning of the last window that was, to take in a gap.
	widened int64
	// refusal is the first that has let the copy go on.
	refusal error
}

// window is one step of a task.
type window struct {
	*task
	model.Span
	// wide has the margins too, and room is how many more samples may be read.
	wide model.Span
	room int
	held map[*home]*client.SourceReadings
	// theirs is the time that is left to a producer.
	theirs map[*home][]model.Span
	paces  map[*home]int64

	facts   client.Write
	tallies []Tally
	carry   map[address]batch
}

func (t *task) run(ctx context.Context, advance func(int64)) error {
	interval := t.interval
	for _, o := range t.outlets {
		for _, h := range o.homes {
			interval = max(interval, h.interval)
		}
	}
	t.margin = cadence.Hold(interval) + interval
	if t.KeptAll {
		t.margin += t.Relay.Series.LongestEndsAfter()
	}
	for from, width, conflicts := t.span.From, 16*t.interval, 0; from < t.span.To; {
		room := excess * max(t.windowSamples, usualWindow)
		if width == narrowest*t.interval { // for the largest scrapes that a quota allows
			room *= excess
		}
		w := &window{task: t, Span: model.Span{From: from, To: min(from+width, t.span.To)}, room: room}
		switch err := w.copy(ctx); {
		case errors.Is(err, errTooMany) && w.To > from+width: // it is not widened again
		case errors.Is(err, errTooMany) && width > narrowest*t.interval:
			width = max(width/excess, narrowest*t.interval)
		case client.HasCode(err, client.CodeConflict) && conflicts < rivalries:
			conflicts++
		case client.HasCode(err, client.CodeConflict), client.HasCode(err, client.CodeQuota), client.HasCode(err, client.CodeVoided):
			t.passOver(from, err)
			advance(w.Length())
			from, conflicts, t.carried = w.To, 0, w.carry
		case err != nil:
			return fmt.Errorf("copying %s of %s at %s: %w", t.outlets[0].name, t.outlets[0].machine.name, spell(from), err)
		default:
			for i, o := range t.outlets {
				o.tally.Add(w.tallies[i])
			}
			advance(w.Length())
			fitting := width * int64(t.windowSamples) / int64(room-w.room+1)
			from, conflicts, t.carried = w.To, 0, w.carry
			width = max(min(fitting, 16*width), min(2*width, 4*t.margin))
			width = min(width, widest*t.interval)
		}
	}
	return nil
}

func (w *window) copy(ctx context.Context) error {
	err := w.lookUp(ctx)
	if err == nil && w.widened != w.From && w.endOfGaps() > w.To {
		w.To, w.widened = w.endOfGaps(), w.From
		err = w.lookUp(ctx)
	}
	if err != nil {
		return err
	}
	if w.exporter != nil {
		err = w.placeTargets(ctx)
	} else {
		err = w.placeStream(ctx)
	}
	if err != nil || w.DryRun {
		return err
	}
	return w.write(ctx)
}

// endOfGaps returns that of the gaps which begin in the window. Each is filled at once, or not at all.
func (w *window) endOfGaps() (end int64) {
	for h, held := range w.held {
		for _, gap := range held.Gaps {
			if h.slot(w.From) <= gap.From && gap.From < w.To {
				end = max(end, gap.To)
			}
		}
	}
	return min(end, w.span.To)
}

// lookUp finds what the archive has of the window.
func (w *window) lookUp(ctx context.Context) error {
	w.wide = model.Span{From: w.From - w.margin, To: min(w.To+w.margin, w.now-w.interval)}
	w.held, w.theirs, w.paces = map[*home]*client.SourceReadings{}, map[*home][]model.Span{}, map[*home]int64{}
	for _, o := range w.outlets {
		for _, h := range o.homes {
			if h.span.Intersect(w.wide).Empty() {
				continue
			}
			var err error
			if w.held[h], err = w.read(ctx, h); err != nil {
				return err
			}
			withheld, err := w.withheld(ctx, h)
			if err != nil {
				return err
			}
			w.theirs[h], err = w.yield(ctx, h, w.held[h])
			if err != nil {
				return err
			}
			if undeclared := (client.Tail{From: h.span.From, To: cmp.Or(h.declared.From, h.span.To)}); undeclared.From < undeclared.To {
				w.held[h].Tails = append(w.held[h].Tails, undeclared) // in a dry run
			}
			for _, span := range append(withheld, h.barred...) {
				w.held[h].Tails = withoutTime(w.held[h].Tails, span)
			}
		}
	}
	return nil
}

// read returns what a source has of the window.
func (w *window) read(ctx context.Context, h *home) (*client.SourceReadings, error) {
	if !h.declared.Intersect(w.wide).Empty() {
		all, err := w.archive.Readings(ctx, client.Selection{Metric: h.name, Match: client.MatchMachines(h.machine), From: max(w.wide.From, w.horizon), To: w.wide.To})
		if err != nil {
			return nil, err
		}
		if at := slices.IndexFunc(all.Sources, func(s client.SourceReadings) bool { return max(s.Term, 1) == h.term }); at >= 0 {
			return &all.Sources[at], nil
		}
	}
	return &client.SourceReadings{}, nil
}

// viewsOf reads all that an exporter has in the window.
func (w *window) viewsOf(ctx context.Context, e *exporter) ([]*view, error) {
	b := batch{}
	maps.Copy(b, w.carried[e.address])
	if err := b.read(ctx, w.old, w.at(e.address), w.wide, &w.room); err != nil {
		return nil, err
	}
	views := w.views(e, b, w.wide)
	if w.KeptAll {
		if w.carry == nil {
			w.carry = map[address]batch{}
		}
		w.carry[e.address] = batch{}
		for _, v := range views {
			w.owed(v, w.To-w.margin, w.carry[e.address])
		}
		if len(views) == 0 {
			w.carry[e.address] = w.carried[e.address]
		}
	}
	return views, w.judgeHealth(ctx, e, views)
}

func (w *window) placeTargets(ctx context.Context) error {
	views, err := w.viewsOf(ctx, w.exporter)
	if err != nil {
		return err
	}
	for _, o := range w.outlets {
		own := slices.DeleteFunc(slices.Clone(views), func(v *view) bool { return v.Identity != o.life.Identity || o.span.Intersect(w.wide).Empty() })
		for i := 0; i < len(own) && o.report == ""; i++ {
			if err := w.declareUnscraped(ctx, o, own[i].unscraped); err != nil {
				return err
			}
		}
		eventsIn := w.eventsIn(o, func(t *client.Target) []event { return w.eventsFor(o, own, t) })
		if o.report == "" {
			if err := w.auditSaved(ctx, o, eventsIn); err != nil {
				return err
			}
		}
		w.place(o, eventsIn)
	}
	return nil
}

// streamEvents returns those of the window's stream, and what a sum must declare of its parts.
func (w *window) streamEvents(ctx context.Context) (events []event, summed *client.Summed, _ error) {
	b := batch{}
	var views []*view
	for _, a := range slices.SortedFunc(maps.Keys(w.stream.from), compareAddresses) {
		var more []*view
		var err error
		if w.stream.rule.Sum {
			more, err = w.viewsOf(ctx, cmp.Or(w.exporters[a], &exporter{address: a}))
		} else {
			err = w.readPlain(ctx, a, b)
		}
		if err != nil {
			return nil, nil, err
		}
		views = append(views, more...)
	}
	if !w.stream.rule.Sum {
		maps.DeleteFunc(b, func(_ string, s *origin.Series) bool { return !w.feeds(s, w.stream) })
		events = w.single(b)
	} else {
		events, summed = w.sums(w.stream, views)
	}
	return events, summed, nil
}

func (w *window) placeStream(ctx context.Context) error {
	events, summed, err := w.streamEvents(ctx)
	if err != nil {
		return err
	}
	for _, o := range w.outlets {
		w.place(o, w.eventsIn(o, func(*client.Target) []event { return slices.Clone(events) }))
		if err := w.declareSummed(ctx, o, summed); err != nil {
			return err
		}
	}
	return nil
}

// eventsIn returns an outlet's events as each of its homes takes them, and under nil as the old archive has them.
func (w *window) eventsIn(o *outlet, eventsFor func(*client.Target) []event) map[*home][]event {
	sorted := func(t *client.Target) []event {
		events := eventsFor(t)
		sortEvents(events)
		return within(events, model.Span{From: o.span.From, To: o.until})
	}
	all := map[*home][]event{nil: sorted(o.stream.Target)}
	for _, h := range o.homes {
		if w.held[h] == nil {
			continue
		} else if all[h] = slices.Clone(all[nil]); !h.Target.SelectsAs(o.stream.Target) {
			all[h] = sorted(h.Target)
		}
		for i, e := range all[h] {
			switch {
			case !e.isWhole() || !h.span.Contains(e.time):
			case e.isUnfit:
				all[h][i].verdict = stray
			case len(e.scrape.Values) > client.DefaultQuota && len(e.scrape.Values) > h.Target.Quota:
				all[h][i].verdict = stray // or it would take its run with it
				w.passOver(e.time, fmt.Errorf("one has %d samples: allow that with lacuna machines quota %s --target %s --samples %[1]d",
					len(e.scrape.Values), o.machine.name, strings.TrimPrefix(h.name, client.TargetPrefix)))
			}
		}
	}
	return all
}

// place adds the facts and the tally of the next outlet.
func (w *window) place(o *outlet, eventsIn map[*home][]event) {
	var tally Tally
	counts := map[verdict]*int64{whole: &tally.LeftOut, failed: &tally.Failed, short: &tally.Short, uncounted: &tally.Uncounted, doubtful: &tally.Doubtful}
	for i, e := range eventsIn[nil] {
		hasHome := slices.ContainsFunc(o.homes, func(h *home) bool {
			return w.held[h] != nil && !eventsIn[h][i].isUnfit && h.takes().Contains(e.time) && (!o.machine.isPart || !containsTime(h.barred, e.time))
		})
		if w.Intersect(o.span).Contains(e.time) && e.verdict != stray && (!e.isWhole() || !hasHome) {
			*counts[e.verdict]++
		}
	}
	for _, h := range o.homes {
		events, own := eventsIn[h], model.Span{From: h.slot(w.From), To: h.slot(w.To)}
		if w.held[h] == nil {
			continue
		}
		if w.To == w.span.To {
			own.To = w.lastSlotEnd(h)
		}
		taken := within(events, model.Span{To: cmp.Or(h.closes, model.Forever)})
		// An addition that ends in a hole is left so, for a retirement to close.
		endsInHole := h.addedTo != nil && !slices.ContainsFunc(within(taken, model.Span{From: h.closes - int64(h.Hold), To: h.closes}), event.isWhole)
		if w.wide.Contains(h.closes) && !endsInHole {
			empty, _ := scrape.New() // no samples have no fault
			taken = slices.Clone(taken)
			for i := len(taken) - 1; i >= 0 && taken[i].time >= h.slot(h.closes); i-- { // that slot is its successor's
				taken[i].verdict = stray
			}
			taken = append(taken, event{time: h.closes, scrape: empty})
		}
		p := placing{home: h, own: own.Intersect(h.span), held: w.held[h], tally: new(Tally), facts: &w.facts}
		if !slices.ContainsFunc(o.homes, func(before *home) bool { return before.name == h.name && before.span.To == h.span.From }) {
			taken = within(taken, model.Span{From: h.span.From, To: model.Forever}) // nothing is held into it
		}
		if p.place(taken, o.due, w.DryRun); h.addedTo != nil { // its scrapes are counted already
			p.tally = &Tally{Added: p.tally.Samples}
		}
		tally.Add(*p.tally)
		w.paces[h] = fastestPace(within(taken, h.span), h.interval)
		for _, span := range w.theirs[h] {
			tally.Yielded += int64(len(wholeOnes(within(events, span.Intersect(p.own)))))
		}
	}
	w.tallies = append(w.tallies, tally)
}

// lastSlotEnd returns up to where a task's last window takes a source: to the end of a tail that is about to end, as before a later part that was copied first.
func (w *window) lastSlotEnd(h *home) int64 {
	end := model.Ceil(w.To, int64(h.Period))
	for _, tail := range w.held[h].Tails {
		if tail.From <= end && end < tail.To && tail.To <= end+int64(h.Hold) && tail.To < w.wide.To {
			return tail.To
		}
	}
	return end
}

// write saves the runs, and only then the marks. A mark without its run would make a gap that no stored reading shows to be ours.
func (w *window) write(ctx context.Context) error {
	if err := cmp.Or(w.declarePaces(ctx), w.claimHoles(ctx)); err != nil {
		return err
	}
	result, err := w.send(ctx, &client.Write{Runs: w.facts.Runs})
	if err != nil {
		return err
	}
	var voided error // such a run is stored, so it needs its marks
	for _, refusal := range result.Refused {
		err := &client.Error{Code: refusal.Code, Message: refusal.Message}
		if err.Code != client.CodeVoided {
			return err
		}
		voided = err
	}
	_, err = w.send(ctx, &client.Write{Marks: w.facts.Marks}) // one that is refused lies in another's epoch, and leaves a tail
	return cmp.Or(err, voided)
}

func (w *window) send(ctx context.Context, facts *client.Write) (result client.WriteResult, err error) {
	for len(facts.Runs)+len(facts.Marks) > 0 {
		result, err = w.archive.Write(ctx, facts)
		if !client.HasCode(err, client.CodeOverloaded) || ctx.Err() != nil { // backlog may have to wait for long
			break
		}
	}
	return result, err
}

// passOver notes why some scrapes are not copied, and lets the copy go on.
func (t *task) passOver(from int64, why error) {
	t.refusal = cmp.Or(t.refusal, fmt.Errorf("the scrapes of %s from %s are not all copied: %w\nrun the command again once that is mended",
		t.outlets[0].machine.name, spell(from), why))
}
