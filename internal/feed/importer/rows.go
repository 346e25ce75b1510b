package importer

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// fields is the text of one row.
type fields struct {
	line                 int
	machine, time, value string
	// date is set if time is only a time of day. It is the day of the first row under the last title.
	date string
	// metric is the metric that the row names, if the table has a column for that.
	metric string
}

// heading is a line among the rows that may be a header.
type heading struct {
	names     []string
	line      int
	isComment bool
}

// next returns the next row, or io.EOF.
func (t *table) next() (fields, error) {
	for {
		record, err := t.records.Read()
		if broken := (*csv.ParseError)(nil); errors.As(err, &broken) {
			return fields{}, fmt.Errorf("line %d: %w: a field with a quote in it must be quoted, and the quote doubled",
				t.skip+broken.StartLine, broken.Err)
		} else if err != nil {
			return fields{}, err
		}
		record = trimRecord(record, t.separator)
		number, _ := t.records.FieldPos(0)
		number += t.skip
		if !t.isPlainRow(record) && t.isNote(record, number) {
			continue
		}
		if len(t.headings) > 0 {
			if err := t.followHeadings(record); err != nil {
				return fields{}, err
			}
		}
		t.hadRow = true
		if t.inOtherTable {
			t.skipped.Others++
			continue
		}
		if whole, err := t.isWhole(record, number); err != nil {
			return fields{}, err
		} else if !whole {
			t.skipped.Short++
			continue
		}
		if slices.ContainsFunc(t.filters, func(f filter) bool { return field(record, f.column) != f.text }) {
			t.skipped.Others++
			continue
		}
		return t.pick(record, number)
	}
}

func field(record []string, i int) string {
	if i < 0 || i >= len(record) {
		return ""
	}
	return strings.TrimSpace(record[i])
}

func (t *table) timeIn(record []string) string {
	text := field(record, t.times[0])
	for _, i := range t.times[1:] {
		text += " " + field(record, i)
	}
	return text
}

// pick takes the fields of a row out of a record.
func (t *table) pick(record []string, number int) (fields, error) {
	c := fields{
		line:   number,
		time:   t.timeIn(record),
		date:   t.date,
		value:  field(record, t.value),
		metric: field(record, t.metric),
	}
	if heading := field(t.header, t.times[0]); heading != t.checkedHeading {
		t.checkedHeading, t.zoneInHeader = heading, zoneIn(heading)
	}
	if t.zoneInHeader != "" && t.Zone == time.UTC && endsInClock.MatchString(c.time) && !offsetEnd.MatchString(c.time) {
		return c, fmt.Errorf("the header names the zone of the times as %s: "+
			"give the place with --timezone, such as Europe/Berlin",
			t.zoneInHeader)
	}
	if slices.ContainsFunc(t.rivals, func(i int) bool { return isQuantity(field(record, i)) }) {
		return c, fmt.Errorf("line %d: %w", number, t.unclearValue())
	}
	c.machine = t.Machine
	for k, i := range t.machines {
		part := field(record, i)
		switch {
		case part == "":
			return c, fmt.Errorf("line %d: machine is empty in column %d: fill it in, or choose another --machine-column",
				number, i+1)
		case k == 0:
			c.machine = part
		default:
			c.machine += "/" + part
		}
	}
	if host := field(record, t.host); host != t.onlyHost && host != "" {
		if t.onlyHost != "" {
			return c, fmt.Errorf("line %d: the column %q has both %q and %q, whose rows --machine would mix: "+
				"give it as --machine-column, or choose one with --where", number, t.header[t.host], t.onlyHost, host)
		}
		t.onlyHost = strings.Clone(host)
	}
	return c, nil
}

var endsInClock = regexp.MustCompile(`(?i):\d\d([.,]\d+)?( ?[AP]M)?$`)

// zoneIn returns the zone that a heading names, as vmstat's does, unless that is UTC.
func zoneIn(heading string) string {
	for word := range strings.FieldsFuncSeq(heading, func(r rune) bool { return strings.ContainsRune(" ()[]", r) }) {
		if zoneField.MatchString(word) && !slices.Contains([]string{"UTC", "GMT", "Z", "Etc/UTC"}, word) {
			return word
		}
	}
	return ""
}

// isPlainRow tells cheaply that a record is a row, as nearly all are.
func (t *table) isPlainRow(record []string) bool {
	when, value := field(record, t.times[0]), field(record, t.value)
	return len(record) == t.width && when != "" && isDigit(when[0]) && value != "" && isDigit(value[len(value)-1]) &&
		(isDigit(value[0]) || value[0] == '-') && !strings.HasPrefix(record[0], "#")
}

var totalLabel = regexp.MustCompile(`(?i)^(grand |sub)?(totals?|sum|average|mean)\b:?$`)

// isNote tells whether a line among the rows is plainly none: it is blank, a comment, a title, a
// header, units, a total, or a remark.
func (t *table) isNote(record []string, number int) bool {
	at := slices.IndexFunc(record, func(field string) bool { return strings.TrimSpace(field) != "" })
	if at < 0 {
		return true
	}
	first, when, value := field(record, at), t.timeIn(record), field(record, t.value)
	isComment, timed := strings.HasPrefix(first, "#"), when != "" && isDigit(when[0])
	if !isComment && timed && len(record) == t.width && (noValue[strings.ToLower(value)] || isNumber(value)) {
		return false
	}
	l := newLine(record, t.separator)
	names := l.names(t.separator)
	switch {
	case l.isBanner():
		if t.date != "" {
			t.noteDate(l, t.Options)
		}
	case l.isEvent(), !timed && totalLabel.MatchString(first) && !couldBeTime(when):
	case len(names) > 0 && (isComment || !timed && !isDigit(first[0]) && !isNumber(value) || l.timeAt == 0):
		t.headings = append(t.headings[max(len(t.headings)-7, 0):], heading{names, number, isComment})
	case isComment:
	case timed || l.isRow() || couldBeTime(when) || isNumber(value) || isDigit(first[0]):
		return false
	}
	t.skipped.Notes++
	return true
}

// followHeadings looks for a header among the lines above a row, and reads on by its names.
func (t *table) followHeadings(record []string) error {
	headings, row := t.headings, newLine(record, t.separator)
	t.headings = nil
	if !t.hadRow {
		return nil // these are units, under the first header
	}
	var refusal error
	for _, h := range slices.Backward(headings) {
		familiar := slices.ContainsFunc(h.names, func(name string) bool {
			return isTimeHeading(name) || name != "" && len(named(t.header, name)) > 0
		})
		// A remark may have any words, but seldom as many as a row has fields.
		fits := len(h.names) == len(row.fields)
		err := errors.New("the rows above it have no usable one")
		if t.header != nil {
			var next *layout
			next, err = t.under(h.names, row)
			fits = fits || next.width == len(row.fields)
			if err == nil && (fits || !h.isComment || next.endsInFreeText()) {
				t.layout, t.inOtherTable = next, false
				return nil
			}
		} else if t.width == 2 || slices.Equal(h.names, t.firstHeading) {
			return nil
		}
		switch {
		case !familiar && (!fits || h.isComment || t.width == 2 || t.separator == ' '):
		case !fits && (h.isComment || len(h.names) < 2 || len(row.fields) == t.width && t.separator == ' '):
		case h.isComment && t.separator == ';' && t.header != nil && h.names[0] == t.header[0]:
			t.inOtherTable = true // sadf prints a table for each kind of activity
			return nil
		default:
			refusal = cmp.Or(refusal, fmt.Errorf("line %d is another header, and %w: "+
				"cut the file there, and import each part with its own --value-column and --time-column", h.line, err))
		}
	}
	return refusal
}

// isWhole tells whether a row has all its fields, or is to be taken as if it had.
func (t *table) isWhole(record []string, number int) (bool, error) {
	if len(record) > t.width && !t.endsInFreeText() && strings.TrimSpace(strings.Join(record[t.width:], "")) != "" {
		return false, fmt.Errorf("line %d has %d fields where %d are expected: a value with a %q in it must be quoted",
			number, len(record), t.width, t.separator)
	}
	last, unended := len(record)-1, t.isUnended()
	text := field(record, last)
	var doubt string
	switch {
	case len(record) < t.width && unended && t.ShortRows != Keep:
		return false, nil // the file was copied while it was being written
	case len(record) < t.width && (t.value <= last || t.separator == ' ' && t.width > len(t.times)+1):
		doubt = fmt.Sprintf("has %d fields where %d are expected, so it may be cut off, or its fields out of place",
			len(record), t.width)
	case unended && !t.isFree(last):
		if why := t.endings.doubt(text, t.size); why != "" {
			doubt = "has no line end, and " + why + ", so it may be cut off"
		} else {
			t.skipped.Unended++
		}
	}
	t.endings.note(text)
	if doubt == "" || t.ShortRows == Keep || t.ShortRows == Skip {
		return doubt == "" || t.ShortRows == Keep, nil
	}
	return false, fmt.Errorf("line %d %s: give --short-rows skip to leave such rows out, or --short-rows keep to take "+
		"them as they are",
		number, doubt)
}
