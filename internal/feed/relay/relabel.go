package relay

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A term cannot begin in a slot that has a reading. So a change that comes in time begins one, and for all other time
// the spool is told under which labels each source must count.

const (
	// A value lapses once it has not been seen for leastLapse and for lapseIntervals.
	leastLapse, lapseIntervals = int64(2 * wire.Minute), 4
	// A request may be overtaken by those of mostOvertaken later.
	mostOvertaken = int64(15 * wire.Minute)
	// mostChanges is how many of a machine's are remembered.
	mostChanges = 64
)

// relabelling is a machine's labels during one transaction.
type relabelling struct {
	*request
	*machineLabels
	machine string
	fed     []fedSource
	// affected is the time of which anything has come or changed.
	affected model.Span
}

// fedSource is one that has had a delivery, and the time of that.
type fedSource struct {
	*spool.Source
	model.Span
}

// change is the beginning of a tenure.
type change struct {
	tenure
	name string
}

// noteFed gives a delivery's source its labels.
func (r *request) noteFed(d *delivery, source *spool.Source) {
	if r.passLabels(d.machine, source); len(r.PassLabels) == 0 || d.machine == r.Unnamed {
		return
	}
	m, span := r.relabellingOf(d.machine), model.Span{}
	if from := d.begins(); from != 0 {
		span = model.Span{From: from, To: max(from+1, d.ran.To)}
		for _, s := range d.samples {
			span = hull(span, instant(s.time))
		}
	}
	m.fed, m.affected = append(m.fed, fedSource{source, span}), hull(m.affected, span)
}

func hull(a, b model.Span) model.Span {
	return model.Span{From: earlier(a.From, b.From), To: max(a.To, b.To)}
}

// pace returns the interval of the sender, which a transaction without a request lacks.
func (m *relabelling) pace() int64  { return cmp.Or(m.interval, int64(m.Interval)) }
func (m *relabelling) hold() int64  { return cadence.Hold(m.pace()) }
func (m *relabelling) lapse() int64 { return max(leastLapse, lapseIntervals*m.pace()) }

// period returns that of the source which has come furthest.
func (m *relabelling) period() int64 {
	family := m.tx.Family(m.machine)
	if len(family) == 0 {
		return periodFor(m.pace())
	}
	return int64(slices.MaxFunc(family, func(a, b *spool.Source) int {
		return cmp.Or(cmp.Compare(a.Next, b.Next), cmp.Compare(a.Period, b.Period))
	}).Period)
}

// hear takes in the request's sightings.
func (m *relabelling) hear() {
	for i := range m.passed {
		l, isConfirmed := &m.passed[i], false
		held := m.given.latest().labels[l.name]
		for _, seen := range m.sightings[m.machine] {
			for _, s := range seen.samples {
				switch {
				case !isReal(s):
					l.end(seen.witness, seen.values[i], s.Timestamp)
				case s.Timestamp >= l.mixed:
					l.shown = l.with(seen.witness, seen.values[i], s.Timestamp, m.hold())
					m.newest, m.affected = max(m.newest, s.Timestamp), hull(m.affected, instant(s.Timestamp))
				}
			}
			isConfirmed = isConfirmed || seen.values[i] == held
		}
		if isConfirmed || held == "" {
			l.missed = 0
		} else if len(m.sightings[m.machine]) > 0 {
			m.miss(l, held)
		}
	}
}

// miss lets a value lapse once others' samples have come without it for long enough. In a backlog, its own may only be behind.
func (m *relabelling) miss(l *passedLabel, held string) {
	last, _ := l.lastOf(held, model.Forever)
	if m.newest <= last+m.hold() {
		return
	}
	if l.missed = earlier(l.missed, m.now); m.now < l.missed+m.lapse()-m.hold() || m.newest < last+m.lapse() {
		return
	}
	next := showing{first: m.newest}
	for _, s := range l.shown {
		if s.value != "" && s.last > max(last, next.last) {
			if next.value, next.first, next.last = s.value, m.newest, s.last; s.first > last {
				next.first = s.first
			}
		}
	}
	l.shown, l.missed = l.with(byRelay, next.value, next.first, 0), 0
}

func (m *relabelling) tenuresOf(l *passedLabel) []tenure {
	return l.tenures(m.given, l.name, m.forgotten, m.lapse())
}

// begin gives a new machine the labels of its first round of scrapes.
func (m *relabelling) begin() {
	if len(m.given) > 0 || len(m.fed) == 0 {
		return
	}
	var labels map[string]string
	for i := range m.passed {
		for _, t := range m.tenuresOf(&m.passed[i]) {
			if name := m.passed[i].name; t.since <= cmp.Or(m.affected.From, m.newest)+m.hold()*one(labels[name] == "") {
				labels = withLabel(labels, name, t.value)
			}
		}
	}
	m.given = timeline{{labels: labels, since: m.affected.From}}
	for _, source := range m.fed {
		source.Labels = labels
	}
}

// agree tells the spool whatever it takes for the machine to count as its series have shown.
func (m *relabelling) agree() {
	tenures := make([][]tenure, len(m.passed))
	for i := range m.passed {
		tenures[i] = m.tenuresOf(&m.passed[i])
	}
	m.goOn(tenures)
	for _, source := range m.fed {
		switch changed := m.given.latest().from; {
		case changed != 0 && source.Start == 0: // it may have missed changes
			m.place(source.Source, model.Span{From: earlier(source.Tick(source.From), changed), To: model.Forever})
		case !source.Empty() && source.From < changed:
			m.place(source.Source, model.Span{From: source.Tick(source.From), To: changed})
		}
	}
	for i, all := range tenures {
		for k, t := range all {
			until := int64(model.MaxTime)
			if k+1 < len(all) {
				until = all[k+1].since
			}
			m.revise(m.passed[i].name, t, until)
		}
	}
	m.placeUnexplained()
	for i := 1; i < len(m.given); i++ {
		if seam := m.given[i].from; m.affected.From <= seam+m.hold() && seam-m.hold() <= m.affected.To {
			m.placeAround(i)
		}
	}
}

// placeUnexplained has samples count under their own value, if the machine has another and nothing says which series showed
// that, as in an earlier release's spool. It may have been theirs, and so have changed.
func (m *relabelling) placeUnexplained() {
	latest := m.given.latest().labels
	for _, l := range m.passed {
		held := latest[l.name]
		if held == "" || slices.ContainsFunc(l.shown, func(s showing) bool { return s.value == held && s.witness != byRelay }) {
			continue
		}
		last, _ := l.lastOf(held, model.Forever)
		for _, s := range l.shown {
			if s.value != held && s.value != "" && s.first > last {
				m.placeOwn(s.witness, m.affected.Intersect(model.Span{From: s.first, To: s.last + 1}), latest)
			}
		}
	}
}

// goOn makes the changes that follow the latest.
func (m *relabelling) goOn(tenures [][]tenure) {
	var changes []change
	for i, all := range tenures {
		if len(all) == 0 && m.passed[i].mixed != 0 {
			all = []tenure{{since: m.newest}}
		}
		for k, t := range all {
			if t.since > m.given.latest().since || k == len(all)-1 {
				changes = append(changes, change{t, m.passed[i].name})
			}
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.since, b.since) })
	var planned timeline
	for _, c := range changes {
		latest := m.given.latest()
		if len(planned) > 0 {
			latest = planned.latest()
		}
		if latest.labels[c.name] == c.value {
			continue
		}
		from := max(model.Floor(c.since, m.period()), latest.from)
		if c.after != 0 { // the first samples with the new value may yet come
			from = min(from, model.Ceil(max(c.after, latest.since+1, latest.from+1), m.period()))
		}
		if len(planned) > 0 && (from == latest.from || c.since == latest.since) {
			from, planned = latest.from, planned[:len(planned)-1]
		}
		planned = append(planned, labelsFrom{withLabel(latest.labels, c.name, c.value), from, max(c.since, latest.since)})
	}
	for _, next := range planned {
		next.from = m.tx.Relabel(m.machine, next.labels, max(next.from, m.given.latest().from))
		m.given = append(m.given, next)
		for _, source := range m.tx.Family(m.machine) {
			m.place(source, m.given.span(len(m.given)-1))
		}
	}
}

// place has a source count under the labels that are given for some time.
func (m *relabelling) place(source *spool.Source, span model.Span) {
	m.affected = hull(m.affected, span)
	for i := range m.given {
		if part := span.Intersect(m.given.span(i)); !part.Empty() {
			m.tx.Place(source, part, m.withEveryLabel(m.given[i].labels))
		}
	}
}

// revise gives the whole machine a tenure's value where it has been given another, unless that is only in a slot that the two share.
func (m *relabelling) revise(name string, t tenure, until int64) {
	for i := 0; i < len(m.given); i++ {
		span := m.given.span(i)
		if m.given[i].labels[name] == t.value || span.Intersect(model.Span{From: t.since, To: t.last + 1}).Empty() {
			continue
		}
		period := m.period()
		wrong := span.Intersect(model.Span{From: model.Floor(t.since, period), To: model.Floor(until, period)})
		if wrong.Empty() || wrong.To <= t.since+period && m.given.at(wrong.To)[name] == t.value {
			continue
		}
		m.given = m.given.with(name, t.value, wrong, t.since)
		for _, source := range m.tx.Family(m.machine) {
			m.place(source, wrong)
		}
	}
}

// placeAround has the samples that lie on the wrong side of a change count under their own values. Those that keep the old
// value for longer than a hold disagree with their machine.
func (m *relabelling) placeAround(i int) {
	seam, period := m.given[i].from, m.period()
	before, after := m.given.at(seam-1), m.given.at(seam)
	for _, l := range m.passed {
		for _, s := range l.shown {
			span := model.Span{From: s.first, To: s.last + 1}
			switch {
			case before[l.name] == after[l.name]:
			case s.value == after[l.name] && (s.value != "" || s.first >= m.given[i].since):
				m.placeOwn(s.witness, span.Intersect(model.Span{From: seam - period, To: seam}), after)
			case s.value == before[l.name] && s.value != "":
				m.placeOwn(s.witness, span.Intersect(model.Span{From: seam, To: min(seam+m.hold(), m.given.span(i).To)}), before)
			}
		}
	}
}

// placeOwn has a witness's sources count under the values that it has shown in some time, and otherwise under some labels.
func (m *relabelling) placeOwn(by witness, span model.Span, labels map[string]string) {
	if span.Empty() {
		return
	}
	labels = m.withEveryLabel(labels)
	for _, l := range m.passed {
		for _, s := range l.shown {
			if s.witness == by && s.value != "" && s.first < span.To && span.From <= s.last {
				labels[l.name] = s.value
			}
		}
	}
	for _, source := range m.tx.Family(m.machine) {
		if by.isKin(witnessOf(source)) {
			m.tx.Place(source, span.Whole(int64(source.Period)), labels)
		}
	}
}

// prune forgets what no request will overtake any more.
func (m *relabelling) prune() {
	if extra := len(m.given) - mostChanges; extra > 0 {
		m.given, m.forgotten = m.given[extra:], max(m.forgotten, m.given[extra].from)
	}
	for i := range m.passed {
		kept, forgotten := m.passed[i].pruned(m.newest - patienceAt(m.pace(), longMemory))
		m.passed[i].shown, m.forgotten = kept, max(m.forgotten, forgotten)
	}
}
