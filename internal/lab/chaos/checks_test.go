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

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	scrapes "github.com/lacuna-archive/lacuna/model/scrape"
)

// broken is a promise that the archive has not kept. Shrinking keeps to the same promise.
type broken struct{ promise, detail string }

func (b broken) Error() string { return b.promise + ": " + b.detail }

func breaks(promise, format string, args ...any) error {
	return broken{promise, fmt.Sprintf(format, args...)}
}

func clock(t int64) string {
	if t >= model.MaxTime {
		return "ever"
	}
	return time.UnixMilli(t).UTC().Format("15:04:05.999")
}

func spell(s model.Span) string { return clock(s.From) + " to " + clock(s.To) }

// dawn is before all history.
var dawn = midnight.Add(-3 * time.Hour).UnixMilli()

// recent is before any producer starts.
var recent = midnight.Add(-8 * time.Minute).UnixMilli()

// drawQuestions returns those that a run asks again and again. Each still needs its end.
func (f *federation) drawQuestions() []client.Query {
	questions := []client.Query{
		{Metric: jobs, From: recent, Step: client.Duration(step), By: []string{"site"}, Then: "avg", Across: "sum"},
		{Metric: jobs, From: dawn, Step: client.Hour, By: []string{"site"}, Then: "avg", Across: "sum"},
		{Metric: queue, From: recent, Step: client.Duration(step), By: []string{"machine"}, Then: "max", Across: "sum"},
		{Metric: slots, From: recent, Step: client.Duration(step), By: []string{"site", "account"}, Then: "avg", Across: "sum"},
		{Metric: slots, From: dawn, Step: client.Hour, By: []string{"account"}, Then: "avg", Across: "sum"},
	}
	for i := range 10 {
		q := client.Query{
			Metric: oneOf(f.world, jobs, jobs, queue), From: recent, Step: oneOf[client.Duration](f.world, 10, 30, 60, 600, 3600) * client.Second,
			By: oneOf(f.world, nil, []string{"site"}, []string{"site"}, []string{"machine"}, []string{"rack"}),
		}
		if i >= 5 {
			q.Metric, q.Match = slots, oneOf(f.world, "", "", `{account=~"atlas|guest.*"}`, `{partition!="long"}`, `{site="ayr",account="cms"}`)
			q.By = append(q.By, oneOf(f.world, nil, []string{"account"}, []string{"account", "partition"}, []string{"exported_site"})...)
			q.Step = min(q.Step, oneOf(f.world, client.Minute, client.Hour))
		}
		if q.Step >= client.Minute {
			q.From = dawn
		}
		if q.Across = oneOf(f.world, "sum", "sum", "min", "max", "avg", "count"); f.random.IntN(3) == 0 {
			q.Over = oneOf(f.world, "min", "max", "last", "sum", "avg")
		} else {
			q.Then = oneOf(f.world, "avg", "integral", "min", "max", "p50")
		}
		questions = append(questions, q)
	}
	return questions
}

// usefulQuestions leaves out those on series while there are none.
func (f *federation) usefulQuestions() []client.Query {
	metrics := f.metrics()
	return slices.DeleteFunc(slices.Clone(f.questions), func(q client.Query) bool { return !slices.Contains(metrics, q.Metric) })
}

func describe(q client.Query) string {
	return fmt.Sprintf("%s%s by=%v across=%s then=%s over=%s", q.Metric, q.Match, q.By, q.Across, q.Then, q.Over)
}

// look asks one node one question, and now and then for readings. A refusal is no fault until all is healed.
func (f *federation) look() {
	if f.base != nil && len(f.restored) == 0 {
		return // nobody may have told the nodes that they lack anything
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	node := f.nodes[f.detail.IntN(len(f.nodes))]
	questions, metrics := f.usefulQuestions(), f.metrics()
	q := questions[f.detail.IntN(len(questions))]
	if q.Step == client.Duration(step) && f.detail.IntN(3) == 0 { // the present may be answered while the past is refused
		q.From = model.Floor(now(), step) - step
	}
	f.schedule()
	q.Tolerance = f.schedulers.tolerance()
	_, err := f.ask(ctx, node, q, now())
	if err == nil && f.detail.IntN(4) == 0 {
		_, err = f.read(ctx, node, metrics[f.detail.IntN(len(metrics))], `{site!="big"}`)
	}
	if texts := f.usefulExpressions(); err == nil && len(texts) > 0 && f.detail.IntN(3) == 0 {
		end := model.Floor(now(), step)
		_, err = f.evaluate(ctx, node, expression(texts[f.detail.IntN(len(texts))], model.Span{From: end - 12*step, To: end}))
	}
	if errors.As(err, new(broken)) {
		f.fail(err)
	}
	if err == nil && f.detail.IntN(3) == 0 {
		f.glanceAtHistories(node, false)
	}
}

// cell is what an answer said of one group and bucket.
type cell struct {
	observed, lower, upper  float64
	stored, missing, inTail int64
	inventory               uint64
	// hidden has the steps in which a scrape beyond its limits may have been missing. Its arrival corrects those.
	hidden map[*source][]int64
}

func cellOf(s *client.Series, i int) cell {
	return cell{observed: s.Observed[i], lower: s.Lower[i], upper: s.Upper[i], stored: s.Stored[i], missing: s.Missing[i], inTail: s.InTail[i]}
}

type cellKey struct {
	question, group string
	bucket          model.Span
}

// ask holds each cell of the time up to a moment against the truth, and against what it was before.
func (f *federation) ask(ctx context.Context, node *client.Client, q client.Query, to int64) (*client.Answer, error) {
	q.To, q.Detail = model.Floor(to, step), "holes"
	a, err := node.Query(ctx, q)
	if client.HasCode(err, client.CodeNoMatch) {
		a, err = &client.Answer{}, nil
	}
	if lacking := refusedLabel(ctx, node, q.Metric, err); slices.Contains(q.By, lacking) {
		q.By = slices.DeleteFunc(slices.Clone(q.By), func(name string) bool { return name == lacking })
		return f.ask(ctx, node, q, to)
	}
	if !slices.Contains(q.By, "machine") && f.isRefusedForTwoNames(err) {
		q.By = append([]string{"machine"}, q.By...)
		return f.ask(ctx, node, q, to)
	}
	if q.Over != "" && q.Metric == queue && isRefusedForHandover(ctx, node, err) {
		q.Over, q.Then = "", "max"
		return f.ask(ctx, node, q, to)
	}
	if err != nil {
		return nil, err
	}
	if err := f.learnSeams(ctx, node, a); err != nil {
		return nil, err
	}
	groups := f.groupsOf(q)
	all := maps.Clone(groups)
	for i := range a.Series {
		series := &a.Series[i]
		name := groupName(q, func(label string) string { return series.Labels[label] })
		isStray := groups != nil && groups[name] == nil && !series.Unseen && !slices.Contains(q.By, "machine")
		if isStray && slices.Max(series.Stored) > 0 {
			return nil, breaks("no group is made up", "%s has readings in %q", describe(q), name)
		}
		if err := f.checkSeries(q, a.Inventory, series, name, groupAmong(q, all, name, groups[name])); err != nil {
			return nil, err
		}
		delete(groups, name)
	}
	for name, group := range groups {
		if unseen := unseenFor(a, group[0]); unseen != nil {
			err = f.checkSeries(q, a.Inventory, unseen, name, groupAmong(q, all, name, group))
		} else if slices.ContainsFunc(group, func(s strand) bool { return s.mustBeListed(q) }) {
			err = breaks("every group is answered", "%s lacks %q", describe(q), name)
		}
		if err != nil {
			return nil, err
		}
	}
	return a, cmp.Or(f.checkNaming(q, a), f.checkMarks(ctx, node, q, a))
}

func (f *federation) checkSeries(q client.Query, inventory uint64, series *client.Series, name string, g group) error {
	for i := range series.Stored {
		begin := q.From + int64(i)*int64(q.Step)
		key := cellKey{describe(q), name, model.Span{From: begin, To: min(begin+int64(q.Step), q.To)}}
		c := cellOf(series, i)
		c.inventory = inventory
		if c.missing > 0 {
			c.hidden = g.hiddenBreaches(key.bucket)
		}
		if err := cmp.Or(f.checkTruth(q, g, key.bucket, c), f.checkProgress(key, c)); err != nil {
			return fmt.Errorf("%w, in %s, group %q (unseen: %v), %s", err, key.question, name, series.Unseen, spell(key.bucket))
		}
	}
	return nil
}

// unseenFor returns the unseen series with the most labels that a strand fits, if any.
func unseenFor(a *client.Answer, s strand) (best *client.Series) {
	most := -1
	for i := range a.Series {
		name := a.Series[i].Labels["machine"]
		mayStandFor := a.Series[i].Unseen && !isRefused(name) || s.machine.hasSiteOfRefused(name)
		if n, fits := fitsUnseen(a.Series[i].Labels, s.label); fits && n > most && mayStandFor {
			best, most = &a.Series[i], n
		}
	}
	return best
}

// fitsUnseen tells whether some labels agree with those that an unseen series fixes, and how many those are.
func fitsUnseen(unseen map[string]string, label func(string) string) (fixed int, fits bool) {
	for name, value := range unseen {
		switch {
		case name == scrapes.UnseenLabel || value == scrapes.UnseenLabel:
		case name == "machine" && isRefused(value):
		case label(name) != value:
			return 0, false
		default:
			fixed++
		}
	}
	return fixed, true
}

// mustBeListed tells whether an answer is wrong to have no series for it.
func (s strand) mustBeListed(q client.Query) bool {
	if s.metric != slots && s.while == nil {
		return s.machine.known && !s.excused(unclear, stepOf(q.To-1))
	}
	for t := max(q.From, s.start()); t < q.To; t += step {
		if _, must := s.isLabelled(t); must && s.isClear(stepOf(t)) && len(s.appendAt(nil, t)) > 0 {
			return true
		}
	}
	return false
}

func groupName(q client.Query, label func(string) string) string {
	var values []string
	for _, name := range q.By {
		values = append(values, label(name))
	}
	return strings.Join(values, "/")
}

// strands returns those of a metric that pass some matchers. They are split by the labels of those, and by some others.
func (f *federation) strands(metric string, matchers []*labels.Matcher, by ...string) (all []strand) {
	for _, m := range f.machines {
		if s := m.source(metric); s != nil {
			all = append(all, s.strands()...)
		}
	}
	for _, name := range changingLabels {
		if slices.Contains(by, name) || slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == name }) {
			var split []strand
			for _, s := range all {
				split = append(split, s.under(name)...)
			}
			all = split
		}
	}
	return slices.DeleteFunc(all, func(s strand) bool {
		return slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name != "__name__" && !m.Matches(s.label(m.Name)) })
	})
}

var promQL = parser.NewParser(parser.Options{})

// groupsOf returns nil for a question whose truth depends on how many readings were taken.
func (f *federation) groupsOf(q client.Query) map[string][]strand {
	if q.Over == "sum" || q.Over == "avg" {
		return nil
	}
	groups := map[string][]strand{}
	matchers, err := promQL.ParseMetricSelector(q.Metric + q.Match)
	f.must(err)
	for _, s := range f.strands(q.Metric, matchers, q.By...) {
		if !slices.Contains(q.By, "machine") || !s.machine.hasTwoNames() {
			name := groupName(q, s.label)
			groups[name] = append(groups[name], s)
		}
	}
	return groups
}

func near(a, b float64) bool { return a == b || math.Abs(a-b) <= 1e-9*math.Abs(b) }

func (f *federation) checkTruth(q client.Query, g group, bucket model.Span, c cell) error {
	truth := g.truthOf(q, bucket)
	isEmpty := math.IsNaN(c.observed) || c.observed == 0
	switch {
	case len(g.strands) == 0:
		return nil
	case len(c.hidden) > 0:
		return nil
	case truth.isNone() && !isEmpty && c.missing == 0:
		return breaks("complete means equal", "there was no such series, and the cell is %+v", c)
	case truth.isNone(), truth.optional && isEmpty:
		return nil
	}
	f.checked++
	return c.holdAgainst(truth, near)
}

func (c cell) holdAgainst(truth figure, near func(a, b float64) bool) error {
	if truth.isNone() {
		return nil
	}
	notAbove := func(v float64) bool { return v <= truth.most || near(v, truth.most) }
	notBelow := func(v float64) bool { return v >= truth.least || near(v, truth.least) }
	isWrong := func(v float64) bool { return !notAbove(v) || !notBelow(v) }
	if c.missing == 0 && (isWrong(c.observed) || isWrong(c.lower) || isWrong(c.upper)) {
		return breaks("complete means equal", "the truth is %v, and the cell %+v", truth, c)
	}
	if !notAbove(c.lower) || !notBelow(c.upper) {
		return breaks("bounds contain the truth", "the truth is %v, and the cell %+v", truth, c)
	}
	return nil
}

// checkProgress compares with the last answer. While producers may correct the past, only one inventory's count.
func (f *federation) checkProgress(key cellKey, c cell) error {
	was, asked := f.cells[key]
	f.cells[key] = c
	isAtSeam := slices.ContainsFunc(f.twinSeams, func(seam model.Span) bool { return !seam.Intersect(key.bucket).Empty() })
	if !asked || (f.correcting || isAtSeam) && was.inventory != c.inventory {
		return nil
	}
	if c.stored < was.stored || c.missing > was.missing || c.inTail > was.inTail {
		return breaks("counts never go back", "the cell was %+v, and is %+v", was, c)
	}
	if (c.lower < was.lower || c.upper > was.upper) && !f.hasBreachCome(was, c) {
		return breaks("bounds never move outwards", "the cell was %+v, and is %+v", was, c)
	}
	return nil
}

// hasBreachCome tells whether a cell has got a scrape beyond its limits. If faults keep the readings from being read, its counts must do.
func (f *federation) hasBreachCome(was, c cell) bool {
	if len(was.hidden) == 0 || was.inventory == c.inventory || was.stored == c.stored {
		return false
	}
	isRead := f.readAll()
	for s, steps := range was.hidden {
		if slices.ContainsFunc(steps, s.isShown) {
			return true
		}
	}
	return !isRead
}

// corrected says that the past has just been corrected, so that earlier answers no longer bind.
func (f *federation) corrected() { clear(f.cells) }

// held is what the archive has of a source, under all its names and in all its terms.
type held struct {
	times   []int64
	holes   []model.Span
	scrapes []storedScrape
	// beforeSlots has the true scrapes from before the exporter had slots, as in a relay's backlog. They can have its queue.
	beforeSlots []storedScrape
	// counted has those of the times that are not retracted.
	counted []int64
}

// readings returns all that the archive has of some sources. A void loses none of that.
func readings(ctx context.Context, node *client.Client, s client.Selection) ([]client.SourceReadings, error) {
	s.From, s.To = dawn, now()+model.Hour
	all, err := node.Readings(client.AsStored(ctx), s)
	if client.HasCode(err, client.CodeNoMatch) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return all.Sources, nil
}

// read checks that each reading was taken and is stored once, and that none has gone which was shown before.
func (f *federation) read(ctx context.Context, node *client.Client, metric, match string) (map[*source]*held, error) {
	all, err := readings(ctx, node, client.Selection{Metric: stream(metric), Match: match, Scrapes: metric == slots})
	if err != nil {
		return nil, err
	}
	found := map[*source]*held{}
	for _, m := range f.machines {
		if s := m.source(metric); s != nil && s.hasBegun() && (match == "" || m.site != "big") {
			found[s] = &held{}
		}
	}
	for _, r := range all {
		s := f.sourceOf(r.Machine, metric)
		if s == nil && isUnnamed(r.Machine) && len(r.Runs) == 0 || f.cloud.has(r.Machine) { // that has its own checks
			continue
		} else if s == nil {
			return nil, breaks("no reading is made up", "there is no machine %s", r.Machine)
		}
		if !s.hasBegun() || r.Target != "" && metric != slots && metric != heldJobs { // the parts of a sum, or a queue that is read with its scrapes
			continue
		}
		if err := f.gather(found[s], s, &r); err != nil {
			return nil, err
		}
	}
	for s, h := range found {
		slices.Sort(h.times)
		if len(slices.Compact(slices.Sorted(slices.Values(h.counted)))) < len(h.counted) {
			return nil, breaks("a reading counts once", "%v has one twice", s)
		}
		if len(slices.Compact(slices.Clone(h.times))) < len(h.times) {
			return nil, breaks("a reading is stored once", "%v has a second copy of one, in retracted time", s)
		}
		for t := range s.shown {
			if err := f.checkStays(ctx, s, h, t); err != nil {
				return nil, err
			}
		}
		for _, t := range h.times {
			s.shown[t] = true
		}
	}
	return found, nil
}

// checkStays looks for a reading that was shown. A lost archive and its successor may each have had another twin's in one slot.
// Only one can count then, and a restore must have set the other aside.
func (f *federation) checkStays(ctx context.Context, s *source, h *held, t int64) error {
	if _, stored := slices.BinarySearch(h.times, t); stored {
		return nil
	}
	hasTwin := slices.ContainsFunc(h.times, func(other int64) bool { return max(other-t, t-other) == twinLag && stepOf(other) == stepOf(t) })
	if hasTwin && slices.ContainsFunc(f.backups, func(b *backup) bool { return b.wasRestored && b.shown[s][t] }) {
		if aside, err := f.readAside(ctx, s.metric); err != nil || slices.Contains(aside[s], t) {
			return err
		}
	}
	return breaks("a reading that was shown stays", "%v has lost that of %s", s, clock(t))
}

func (f *federation) gather(h *held, s *source, r *client.SourceReadings) error {
	var retracted []model.Span
	for _, gap := range r.Gaps {
		h.holes = append(h.holes, model.Span{From: gap.From, To: gap.To})
	}
	for _, tail := range r.Tails {
		span := model.Span{From: tail.From, To: cmp.Or(tail.To, model.MaxTime)}
		if h.holes = append(h.holes, span); tail.Retracted() {
			retracted = append(retracted, span)
		}
	}
	taken := s.takenSoFar()
	for _, run := range r.Runs {
		for i := 0; s.metric == heldJobs && i < len(run.Scrapes); i++ {
			run.Values = append(run.Values, append(slices.Clip(run.Scrapes[i].Values), math.NaN())[0])
		}
		for i, t := range run.Times {
			at := model.Span{From: t, To: t + 1}
			_, wasTaken := slices.BinarySearch(taken, t)
			var value any
			var isOwn, isOfClone, isFalse bool
			if clone := cmp.Or(s.machine.clone, s.machine).source(s.metric); s.metric == slots {
				value, isFalse = run.Scrapes[i].Values[:min(12, len(run.Scrapes[i].Values))], run.Scrapes[i].Digest() == falseScrape().Digest()
				var metrics []string
				if metrics, isOwn = s.gave(t, run.Scrapes[i]); isOwn && wasTaken {
					h.scrapes = append(h.scrapes, storedScrape{r.Machine, r.Term, t, metrics})
				} else {
					if isOwn {
						h.beforeSlots = append(h.beforeSlots, storedScrape{r.Machine, r.Term, t, metrics})
					}
					_, isOfClone = clone.gave(t, run.Scrapes[i]) // or a relay's, from before it had slots
					series, _ := run.Scrapes[i].List.Series()    // only for the message
					value = fmt.Sprintf("%v for %q", value, series[:min(12, len(series))])
				}
			} else {
				value, isFalse = run.Values[i], run.Values[i] == falseValue
				isOwn, isOfClone = value == s.valueAt(t), clone != s && value == clone.valueAt(t)
			}
			isRetracted := slices.ContainsFunc(retracted, func(span model.Span) bool { return touch(span, at) })
			switch {
			case wasTaken && isOwn:
				if h.times = append(h.times, t); !isRetracted {
					h.counted = append(h.counted, t)
				}
			case isOfClone:
			case isFalse && f.isMistaken(s):
			case isRetracted:
			case isFalse:
				return breaks("a reset stands", "%s of %s has the dropped reading of %s", s.metric, r.Machine, clock(t))
			default:
				return breaks("no reading is made up", "%s of %s has %v at %s, when the truth was %v (taken then: %v)",
					s.metric, r.Machine, value, clock(t), s.valueAt(t), wasTaken)
			}
		}
	}
	return nil
}

const exactlyTheLost, allCount = "exactly the lost readings are missing", "a reading that came counts"

// checkExact demands every reading and a complete level, in all time up to a moment that has no excuse.
func (f *federation) checkExact(ctx context.Context, until int64) error {
	found := map[*source]*held{}
	for _, metric := range f.metrics() { // before the listing, which must have their terms
		some, err := f.read(ctx, f.admin, metric, "")
		if err != nil {
			return err
		}
		maps.Copy(found, some)
	}
	aside, err := f.readAside(ctx, slots, queue)
	if err != nil {
		return err
	}
	listing, err := f.admin.Machines(ctx, "")
	if client.HasCode(err, client.CodeNoMatch) {
		listing, err = &client.Listing{}, nil
	}
	if err != nil {
		return err
	}
	takenIn, err := f.readSubstitutes(ctx, listing, aside)
	if err != nil {
		return err
	}
	terms := termsByName(listing)
	for _, m := range f.machines {
		if m.clone == m || len(terms[m.name]) == 0 && !m.known && f.feeder(m.name).isOff() {
			continue
		}
		if len(terms[m.name]) == 0 {
			return breaks(exactlyTheLost, "%s is not listed", m.name)
		}
		m.excuseSeams(terms[m.name])
		rack := terms[m.name][len(terms[m.name])-1].Labels["rack"]
		if may, _ := m.hasLabel("rack", rack, now()+model.Hour); !may && m.planned < now() {
			return breaks("a change stands", "%s is still in rack %q", m.name, rack)
		}
	}
	for s, h := range found {
		var asSeries []int64
		setAside := aside[s]
		if target := s.machine.source(slots); s.metric == queue && s.machine.cedesQueue {
			asSeries, setAside = found[target].timesWith(queue), slices.Concat(setAside, aside[target])
		} else if s.metric == queue && found[target] != nil { // its flags may name it both ways
			asSeries = slices.DeleteFunc(found[target].timesWith(queue), func(t int64) bool { return !hasQueueAsSeries(termAt(terms[s.machine.name], t)) })
		}
		if err := cmp.Or(s.checkProfiles(h, terms), s.checkWhole(h, slices.Concat(asSeries, takenIn[s]), setAside, terms[s.machine.name], until)); err != nil {
			return err
		}
	}
	for _, metric := range f.metrics() {
		if err := f.checkLevels(ctx, metric, found, until); err != nil {
			return err
		}
	}
	return nil
}

func termsByName(listing *client.Listing) map[string][]client.Machine {
	terms := map[string][]client.Machine{}
	for _, term := range listing.Machines {
		terms[term.Name] = append(terms[term.Name], term)
	}
	return terms
}

// learnSeams looks up those that an answer has shown of a target which breaks a limit, since their tails may hide that.
func (f *federation) learnSeams(ctx context.Context, node *client.Client, a *client.Answer) error {
	for _, r := range a.Sources {
		if m := f.byName[r.Machine]; m != nil && r.Target == nodeTarget && r.Term > m.termsSeen && m.source(slots).everBreaksLimit() {
			listing, err := node.Machines(ctx, client.MatchMachines(m.name))
			if err != nil {
				return err
			}
			m.excuseSeams(listing.Machines)
		}
	}
	return nil
}

// excuseSeams allows for producers that do not read in every slot. A term does not see what the one before it held.
func (m *machine) excuseSeams(terms []client.Machine) {
	const reason = "a pause crosses a seam"
	m.termsSeen = len(terms)
	for _, s := range m.sources {
		s.dropExcuses(reason)
		for _, term := range terms {
			if term.Since != nil && !strings.HasPrefix(m.name, "a") {
				s.excuse(vague, reason, model.Span{From: *term.Since - 1, To: *term.Since + 1})
			}
		}
	}
}

// checkWhole takes the times at which the archive has its readings as series or in substitutes, and those at which it has set them aside.
func (s *source) checkWhole(h *held, asSeries, aside []int64, terms []client.Machine, until int64) error {
	for _, t := range s.takenSoFar() {
		// A producer keeps one reading in a slot.
		period := int64(1)
		for _, term := range terms {
			if term.Since == nil || *term.Since <= t {
				period = max(1, int64(term.Streams[s.listedAs()].Period))
			}
		}
		if s.excused(vague, stepOf(t)) { // it may not know of a shorter period yet
			period = step
		}
		i, _ := slices.BinarySearch(h.times, model.Floor(t, period))
		stored := i < len(h.times) && h.times[i] < model.Floor(t, period)+period
		isNear := func(at int64) bool {
			return max(at-t, t-at) <= twinLag+1 || model.Floor(at, period) == model.Floor(t, period)
		}
		switch {
		case t >= until || t < s.begun.Load() || stored || slices.ContainsFunc(asSeries, isNear) || s.excused(lost, stepOf(t)):
		case slices.ContainsFunc(aside, isNear):
			return breaks(allCount, "%v has one of %s that counts in no answer", s, clock(t))
		default:
			return breaks(exactlyTheLost, "%v lacks the reading of %s; its holes are %v", s, clock(t), spellAll(h.holes))
		}
	}
	for _, hole := range h.holes {
		// A hole may begin where the slot of the last reading ends, which is within that reading's step.
		for t := model.Ceil(max(hole.From, dawn, s.begun.Load()), step); t < min(hole.To, until); t += step {
			if !s.excused(vague, stepOf(t)) {
				return breaks(exactlyTheLost, "%v has a hole from %s, and nothing was lost at %s", s, spell(hole), clock(t))
			}
		}
	}
	return nil
}

func spellAll(spans []model.Span) (all []string) {
	for _, s := range spans {
		all = append(all, spell(s))
	}
	return all
}

// longestHold is how far a hole can reach into later levels.
const longestHold = 2 * step

// checkLevels finds doubt that is no listed hole, such as that of pauses.
func (f *federation) checkLevels(ctx context.Context, metric string, found map[*source]*held, until int64) error {
	q := client.Query{
		Metric: metric, From: recent, Step: client.Duration(step),
		By: []string{"machine"}, Then: "avg", Across: "sum",
	}
	a, err := f.ask(ctx, f.admin, q, until)
	if err != nil {
		return err
	}
	for _, series := range a.Series {
		s := f.sourceOf(series.Labels["machine"], metric)
		for i, missing := range series.Missing {
			t := q.From + int64(i)*step
			around := model.Span{From: t - longestHold, To: t + 2*step}
			if s == nil && missing > 0 {
				return breaks(exactlyTheLost, "%s keeps %s incomplete at %s", series.Labels["machine"], metric, clock(t))
			} else if s == nil {
				continue
			}
			ceded := metric == queue && s.machine.cedesQueue && s.machine.source(slots).excused(vague, around)
			if missing > 0 && !s.excused(vague, around) && !s.hasUnknown(around) && !ceded {
				return breaks(exactlyTheLost, "the level of %s of %s is incomplete at %s; its holes are %v",
					metric, series.Labels["machine"], clock(t), spellAll(found[s].holes))
			}
		}
	}
	return nil
}

// allAnswers returns, as plain JSON values, what a node says of the time up to a moment.
func (f *federation) allAnswers(ctx context.Context, node *client.Client, until int64) (plain map[string]any, err error) {
	answers := map[string]any{}
	for _, q := range f.usefulQuestions() {
		a, err := f.ask(ctx, node, q, until)
		if err != nil {
			return nil, err
		}
		a.Inventory = 0
		answers[describe(q)+" step="+q.Step.String()] = a
	}
	for _, text := range f.usefulExpressions() {
		// All its instants have settled, so none is left out of the first answer alone.
		answers[text], err = f.evaluate(ctx, node, expression(text, model.Span{From: midnight.Add(-5 * time.Minute).UnixMilli(), To: until - 6*step}))
		if err != nil {
			return nil, err
		}
	}
	text, err := json.Marshal(answers)
	f.must(err)
	return plain, json.Unmarshal(text, &plain)
}

// difference names the first place at which two plain JSON values differ, if any.
func difference(path string, a, b any) string {
	switch a := a.(type) {
	case map[string]any:
		if b, ok := b.(map[string]any); ok && len(a) == len(b) {
			for _, key := range slices.Sorted(maps.Keys(a)) {
				if d := difference(path+"/"+key, a[key], b[key]); d != "" {
					return d
				}
			}
			return ""
		}
	case []any:
		if b, ok := b.([]any); ok && len(a) == len(b) {
			for i := range a {
				if d := difference(fmt.Sprint(path, "/", i), a[i], b[i]); d != "" {
					return d
				}
			}
			return ""
		}
	default:
		if a == b {
			return ""
		}
	}
	first, _ := json.Marshal(a) // both came from JSON
	second, _ := json.Marshal(b)
	return fmt.Sprintf("%s is %.700s, and was %.700s", path, second, first)
}
