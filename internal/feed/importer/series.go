package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A table may hold several series, and tell them apart in any column. So each row carries a tag for
// the text of the columns that could name a series, and rows whose tags take turns stop the import.

// numberedSeries heads a column whose numbers may name series.
var numberedSeries = regexp.MustCompile(`(?i)^(table|index|cpu|gpu|core|port|(.*[ _.])?id)$`)

// oneSeries heads a column whose text is the same in all rows of a series, as is Graphite's path.
var oneSeries = regexp.MustCompile(`(?i)^(units?|_measurement|tags|series)$`)

// noteLabels finds the free columns that may name a row's metric, machine or series, or mark it as a total.
func (l *layout) noteLabels(rows []line) {
	l.metric, l.hosts, l.labels, l.tagged, l.remarks, l.blanks = -1, nil, nil, nil, nil, nil
	l.calendars = nil
	l.hasClocks = l.timeHas(rows, hasClock)
	numeric := l.columnsWhere(rows, isNumber)
	for i := range l.width {
		name := field(l.header, i)
		if !l.isOpen(i) {
			continue
		}
		texts, totals := map[string]bool{}, 0
		for _, r := range rows {
			if texts[field(r.fields, i)] = true; isTotal(field(r.fields, i)) {
				totals++
			}
		}
		isText := !slices.Contains(numeric, i)
		isPath := l.header == nil && l.width == 3 && i == 0 && strings.Contains(rows[0].fields[0], ".")
		if len(texts) == 1 && texts[""] {
			l.blanks = append(l.blanks, i)
		}
		if isText && totals < len(rows) && totals <= max(len(rows)/4, 1) { // in many rows, such a word says how the values were made
			l.remarks = append(l.remarks, i)
		}
		switch {
		case isText && l.metric < 0 && metricHeading.MatchString(name):
			l.metric = i
		case l.machines == nil && (hostHeading.MatchString(name) || isText && (oneSeries.MatchString(name) || isPath)):
			l.hosts = append(l.hosts, i)
		case isText && l.isHeadedCalendar(i) && l.repeatsTime(rows, i):
		case isText || numberedSeries.MatchString(name) && !slices.ContainsFunc(rows, func(r line) bool {
			return strings.ContainsAny(field(r.fields, i), ".,")
		}):
			l.labels = append(l.labels, i)
			l.tagged = append(l.tagged, len(texts) < len(rows) || len(rows) < stepsNeeded)
			if isText && l.repeatsTime(rows, i) {
				l.calendars = append(l.calendars, i)
			}
		}
	}
	l.labelsCalled = l.called(l.labels...)
}

// turns follows the tags of a machine's rows, in order of time.
type turns struct {
	recent []turn
	last   row
	step   int64
	// taken counts the rows that return to a recent tag, and uneven those that also break the pace.
	rows, taken, uneven int64
	// Of the rows that return for a second time or more, cyclic ones took as long as the time before.
	cyclic, acyclic int64
	example         [2]row
}

// turn is the row at which a tag last came up, and how many rows that was after the time before.
type turn struct {
	tag     uint8
	at, gap int64
}

func (t *turns) observe(r row) {
	const remembered = 16
	step, tag := r.time-t.last.time, r.origin.tag()
	if t.rows++; t.rows == 1 || tag != t.last.origin.tag() {
		if i := slices.IndexFunc(t.recent, func(u turn) bool { return u.tag == tag }); i < 0 {
			t.recent = append(t.recent[max(len(t.recent)-remembered, 0):], turn{tag: tag, at: t.rows})
		} else {
			t.noteReturn(&t.recent[i])
			if t.taken, t.example = t.taken+1, [2]row{t.last, r}; 4*max(step, t.step) > 5*min(step, t.step) {
				t.uneven++
			}
		}
	}
	t.last, t.step = r, step
}

func (t *turns) noteReturn(u *turn) {
	gap := t.rows - u.at
	if gap == u.gap {
		t.cyclic++
	} else if u.gap != 0 {
		t.acyclic++
	}
	u.at, u.gap = t.rows, gap
}

// showSeveralSeries is false for a state that changes now and then, or in no cycle, while the rows keep their pace.
func (t *turns) showSeveralSeries() bool {
	const fewest = 4
	return t.taken >= fewest && (3*t.taken > 2*(t.rows-int64(len(t.recent))) && t.cyclic >= t.acyclic || 2*t.uneven > t.taken)
}

// refuseMixedSeries stops at a machine whose rows belong to several series.
func (j *job) refuseMixedSeries() error {
	const remedy = "choose one series with --where, tell them apart with --machine-column, or give --ignore-column if they are one"
	for _, s := range j.sources {
		if s.turns.showSeveralSeries() {
			return fmt.Errorf("the rows of %s take turns like several series, as at %s and %s, and differ in one of the columns %s: %s",
				s.machine, j.place(s.turns.example[0]), j.place(s.turns.example[1]), strings.Join(j.input.labels, ", "), remedy)
		}
		if column, one, another := j.input.labelling[s.machine].severalSeries(); column != "" {
			return fmt.Errorf("the rows of %s take turns or follow each other like several series, with %.60q and %.60q in the column %s: %s",
				s.machine, one, another, column, remedy)
		}
	}
	return nil
}
