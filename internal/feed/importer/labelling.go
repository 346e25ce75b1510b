package importer

import (
	"hash/maphash"
	"regexp"
	"slices"
	"strings"
)

var (
	// stateHeading heads a column that describes a row, and stateText is a field that does.
	stateHeading = regexp.MustCompile(`(?i)(state|status|severity|health|quality|flags?|remarks?|comments?|notes?|message|reason|result|version|` +
		`(^|\PL)(date|(week)?day|week|month|quarter|time([ _]?zone)?|tz))$|^_(start|stop)$`)
	stateText = regexp.MustCompile(`(?i)^(true|false|wahr|falsch|vrai|faux|verdadero|falso|yes|no|ja|nein|y|n|on|off|up|down|day|night|` +
		`ok|success|warn(ing)?|crit(ical)?|error|fail(ed|ure)?|timeout|unknown)$`)
	// address begins with a digit, and is no figure.
	address = regexp.MustCompile(`(?i)^(\d+(/\d+){2}|\d+(\.\d+){3}(:\d+)?|([\da-f]{1,4}::?){2,}[\da-f]*[a-f][\da-f:.]*|\d[\da-f-]{7,})$`)
	// idHeading heads numbers that name something, and are no figures.
	idHeading = regexp.MustCompile(`(?i)^(core|port|.+[ _.]id)$`)

	labelSeed = maphash.MakeSeed()
)

// labelling follows the labels of one machine's rows, in the order of the files.
type labelling struct {
	// recent holds the hashes of the latest labels. The nth that came up is at n modulo its length, and has the tag n.
	recent  [32]uint64
	count   int
	columns []*labelColumn
}

// labelColumn follows a few texts of one column by itself, so that other columns cannot hide its pattern.
type labelColumn struct {
	called       string
	rows, blanks int64
	texts        []labelText
	calendar     calendarColumn
	// mayBePivot is set if an empty field may stand for the last text.
	mayBePivot bool
	last       string
	// Of the rows that have one of those texts for a third time or more, cyclic ones came as many rows later as the time before.
	cyclic, acyclic int64
}

type labelText struct {
	text           string
	isName         bool
	count, at, gap int64
}

// tag notes a row's labels, and returns a number that it shares only with rows that have the same.
func (in *input) tag(machine string, l *layout, record []string) uint8 {
	if l.labels == nil {
		return 0
	}
	m := in.labelling[machine]
	if m == nil {
		if in.labelling == nil {
			in.labelling = map[string]*labelling{}
		}
		m = &labelling{}
		in.labelling[strings.Clone(machine)] = m
	}
	var hash uint64
	for k, i := range l.labels {
		column, text := m.column(l.labelsCalled[k]), field(record, i)
		if slices.Contains(l.calendars, i) {
			text = column.calendar.label(l, record, text)
		}
		column.observe(text, field(l.header, i), i < l.times[0])
		if l.tagged[k] {
			hash = 31*hash + maphash.String(labelSeed, text)
		}
	}
	for n := m.count; n > max(m.count-len(m.recent), 0); n-- {
		if m.recent[n%len(m.recent)] == hash {
			return uint8(n)
		}
	}
	m.count++
	m.recent[m.count%len(m.recent)] = hash
	return uint8(m.count)
}

func (m *labelling) column(called string) *labelColumn {
	i := slices.IndexFunc(m.columns, func(c *labelColumn) bool { return c.called == called })
	if i < 0 {
		i, m.columns = len(m.columns), append(m.columns, &labelColumn{called: called})
	}
	return m.columns[i]
}

// observe notes a row's text. In a column before the time, a pivot table writes a name only in its first row.
func (c *labelColumn) observe(text, heading string, leads bool) {
	const followed, kept = 6, 3
	if c.rows == 0 && leads && text != "" {
		c.mayBePivot = true
	}
	if c.mayBePivot && text == "" {
		text = c.last
	} else if c.mayBePivot && text != c.last {
		c.last = strings.Clone(text)
	}
	if c.rows++; noValue[strings.ToLower(text)] {
		c.blanks++
		return
	}
	i := slices.IndexFunc(c.texts, func(t labelText) bool { return t.text == text })
	if i < 0 {
		// Beyond the first few, a text makes room if it has not come back by twice its row's number.
		if len(c.texts) == followed {
			if stale := slices.IndexFunc(c.texts[kept:], func(t labelText) bool { return t.count == 1 && c.rows > 2*t.at }); stale >= 0 {
				c.texts = slices.Delete(c.texts, kept+stale, kept+stale+1)
			}
		}
		if len(c.texts) < followed {
			isFigure := quantity.MatchString(text) && !address.MatchString(text)
			isName := idHeading.MatchString(heading) ||
				!stateHeading.MatchString(heading) && !stateText.MatchString(text) && !zoneField.MatchString(text) && !isFigure
			c.texts = append(c.texts, labelText{text: strings.Clone(text), isName: isName, count: 1, at: c.rows})
		}
		return
	}
	t := &c.texts[i]
	gap := c.rows - t.at
	if gap == t.gap && gap > 1 {
		c.cyclic++
	} else if t.gap != 0 {
		c.acyclic++
	}
	t.count, t.at, t.gap = t.count+1, c.rows, gap
}

// severalSeries returns a column in which two names recur, or any two texts come in a cycle, and those two.
func (m *labelling) severalSeries() (column, one, another string) {
	if m == nil {
		return "", "", ""
	}
	for _, c := range m.columns {
		cycles := c.cyclic >= 4 && c.cyclic > 2*c.acyclic
		texts := slices.DeleteFunc(slices.Clone(c.texts), func(t labelText) bool { return t.count < 2 || !t.isName && !cycles })
		if len(texts) > 1 && 2*c.blanks < c.rows {
			return c.called, texts[0].text, texts[1].text
		}
	}
	return "", "", ""
}
