package importer

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// fields is the text of one row.
type fields struct {
	line                 int
	machine, time, value string
	// date is set if time is only a time of day. It is the day of the first row under the last title.
	date string
	// under is the layout of the rows under its header, which no longer changes.
	under *layout
	// metric is the metric that the row names, if the table has a column for that.
	metric string
}

// heading is a line among the rows that may be a header.
type heading struct {
	names     []string
	line      int
	isComment bool
	whole     line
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
		if isRow, err := t.isHashedRow(record, number); err != nil {
			return fields{}, err
		} else if !isRow && !t.isPlainRow(record) && t.isNote(record, number) {
			continue
		}
		if len(t.headings) > 0 {
			if err := t.followHeadings(record); err != nil {
				return fields{}, err
			}
		}
		if !t.hadRow {
			t.hadRow, t.firstFields = true, len(record)
		}
		if t.inOtherTable {
			t.skipped.Others++
			continue
		}
		if whole, err := t.isWhole(record, number); err != nil {
			return fields{}, err
		} else if !whole {
			if t.skipped.Short++; t.ShortRows != Skip || !t.namesMachineAndTime(record) {
				continue
			}
			return t.pickBlank(record, number)
		}
		if slices.ContainsFunc(t.filters, func(f filter) bool { return field(record, f.column) != f.text }) {
			t.skipped.Others++
			continue
		}
		if total, err := t.isTotalRow(record, number); err != nil {
			return fields{}, err
		} else if total {
			t.skipped.Notes++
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

func (l *layout) timeIn(record []string) string {
	text := field(record, l.times[0])
	for _, i := range l.times[1:] {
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
		under:  t.layout,
	}
	if t.metric >= 0 && c.metric != t.input.metric {
		return c, nil // it is only counted
	}
	for _, i := range t.times[1:] {
		if field(record, i) == "" && !noValue[strings.ToLower(c.value)] {
			return c, fmt.Errorf("line %d: a part of the time is empty, in column %d: fill it in, or take the row out", number, i+1)
		}
	}
	if slices.ContainsFunc(t.rivals, func(i int) bool { return isQuantity(field(record, i)) }) {
		return c, fmt.Errorf("line %d: %w", number, t.unclearValue())
	}
	for _, i := range t.blanks {
		if text := field(record, i); text != "" && text != "UTC" && (zoneField.MatchString(text) || meridiem.MatchString(text)) {
			return c, fmt.Errorf("line %d: column %d has %q, which may be part of the time: "+
				"fill that column in all rows, or give --ignore-column %[2]d", number, i+1, text)
		}
	}
	var err error
	if c.machine, err = t.machineIn(record, number); err == nil && !slices.Contains(t.IgnoredColumns, AllColumns) {
		t.input.observe(c.machine, t.layout, record)
	}
	return c, err
}

// namesMachineAndTime tells whether a row that is cut off still shows that a reading was due.
func (t *table) namesMachineAndTime(record []string) bool {
	isLost := func(i int) bool { return i >= len(record)-1 || field(record, i) == "" }
	isOther := func(f filter) bool { return !isLost(f.column) && field(record, f.column) != f.text }
	isNoName := func(i int) bool { return isLost(i) || isNumber(field(record, i)) || isTotal(field(record, i)) }
	return !slices.ContainsFunc(t.times, isLost) && couldBeTime(t.timeIn(record)) && !slices.ContainsFunc(t.machines, isNoName) &&
		!slices.ContainsFunc(t.filters, isOther) && (t.metric < 0 || field(record, t.metric) == t.input.metric)
}

// pickBlank takes such a row as one without a value.
func (t *table) pickBlank(record []string, number int) (c fields, err error) {
	c = fields{line: number, time: t.timeIn(record), date: t.date, metric: field(record, t.metric), under: t.layout}
	c.machine, err = t.machineIn(record, number)
	return c, err
}

func (t *table) machineIn(record []string, number int) (string, error) {
	machine := t.Machine
	for k, i := range t.machines {
		part := field(record, i)
		switch {
		case part == "":
			return "", fmt.Errorf("line %d: machine is empty in column %d: fill it in, or choose another --machine-column",
				number, i+1)
		case k == 0:
			machine = part
		default:
			machine += "/" + part
		}
	}
	return machine, nil
}

// isHashedRow tells whether a line that begins with # is a row all the same.
func (t *table) isHashedRow(record []string, number int) (bool, error) {
	first := field(record, 0)
	if !strings.HasPrefix(first, "#") || first == "#" || first[1] == ' ' || len(record) < t.width || t.inOtherTable ||
		!isNumber(field(record, t.value)) {
		return false, nil
	}
	if when := t.timeIn(record); !couldBeTime(when) && !timeOfDay.MatchString(when) {
		return false, nil
	}
	if hashedCell.MatchString(first) || slices.Contains(t.ignored, 0) {
		return true, nil
	}
	return false, fmt.Errorf("line %d begins with %.40q, and may be a row or a comment: "+
		"give --ignore-column 1 if such lines are rows, or put a space after the # of a comment", number, first)
}

// isTotalRow tells whether a line with a time and a value is marked as a total.
func (t *table) isTotalRow(record []string, number int) (bool, error) {
	for _, i := range slices.Concat(t.machines, t.hosts) {
		if slices.ContainsFunc(t.filters, func(f filter) bool { return f.column == i }) {
			continue
		}
		if total, err := t.namesTotal(field(record, i)); err != nil {
			return false, fmt.Errorf("line %d: %w", number, err)
		} else if total {
			return true, nil
		}
	}
	for _, i := range t.remarks {
		remark := field(record, i)
		isOfDay := remark != "" && t.hasClocks && !hasClock(t.timeIn(record))
		switch {
		case isOfDay && isTotal(remark) && sumLabel.MatchString(remark):
			return true, nil // a day's sum
		case isOfDay && !isTotal(remark) && summaryWord.MatchString(remark):
			return false, fmt.Errorf("line %d has only a date and says %.40q in column %d, so it may be a reading at midnight or a figure for the day: "+
				"give --ignore-column %[3]d if such rows are readings, or take them out", number, remark, i+1)
		case !isTotal(remark):
			continue
		}
		return false, fmt.Errorf("line %d says %q in column %d, and may be a reading or a total: "+
			"give --ignore-column %[3]d if such rows are readings, or take them out", number, remark, i+1)
	}
	return false, nil
}

// isPlainRow tells cheaply that a record is a row, as nearly all are.
func (t *table) isPlainRow(record []string) bool {
	when, value := field(record, t.times[0]), field(record, t.value)
	return len(record) == t.width && when != "" && isDigit(when[0]) && value != "" && isDigit(value[len(value)-1]) &&
		(isDigit(value[0]) || value[0] == '-') && !strings.HasPrefix(record[0], "#")
}

var (
	sumLabel    = regexp.MustCompile(`(?i)total|sum`)
	summaryWord = regexp.MustCompile(`(?i)\b((sub)?totals?|sum(mary)?|average|avg|mean|median|max(imum)?|min(imum)?|peak|daily)\b`)
	twoWords    = regexp.MustCompile(`\pL{2} \pL{2}`)
)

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
			next := *t.layout
			next.noteDate(l, t.Options)
			t.layout = &next
		}
	case l.isEvent() && slices.Contains(l.fields, "RESTART"):
		t.restarts++
	case l.isEvent(), toolTitle.MatchString(strings.Join(record, " ")):
	case t.isSysstat && t.date != "" && !isComment && !isDigit(first[0]) && l.numbers > 0: // a total, in any language
	case !timed && isTotal(first) && !couldBeTime(when),
		len(record) == 1 && isDigit(first[0]) && twoWords.MatchString(first) && !couldBeTime(first), // "24 rows in set"
		t.isSysstat && t.date != "" && !isComment && !isDigit(first[0]):
	case len(names) > 0 && (isComment || !timed && !isDigit(first[0]) && !isNumber(value) || l.timeAt == 0):
		dropped := max(len(t.headings)-7, 0)
		t.headings = append(t.headings[dropped:], heading{names, number, isComment, l})
	case !isComment && (timed || l.isRow() || couldBeTime(when) || isNumber(value) || isDigit(first[0])):
		return false
	}
	t.skipped.Notes++
	return true
}

// noteUnits takes the lines between a header and its rows. Units have a word under each column.
func (t *table) noteUnits(lines []heading) {
	for _, h := range lines {
		isUnits := !h.isComment && len(h.whole.fields) >= t.width
		for i, name := range h.names {
			isUnits = isUnits && (slices.Contains(t.times, i) || isUnit(name))
		}
		if !h.isComment && (isUnits || zoneInHeading(field(h.names, t.times[0])).isFixed) {
			t.noteZone(h.names)
		}
	}
}

// followHeadings looks for a header among the lines above a row, and reads on by its names.
func (t *table) followHeadings(record []string) error {
	headings, row := t.headings, newLine(record, t.separator)
	t.headings = nil
	if !t.hadRow {
		t.noteUnits(headings)
		return nil
	}
	var refusal error
	for k, h := range slices.Backward(headings) {
		familiar := slices.ContainsFunc(h.names, func(name string) bool {
			isSentence := h.isComment && len(strings.Fields(name)) > 3
			return isTimeHeading(name) && !isSentence || name != "" && len(named(t.header, name)) > 0
		})
		// A remark may have any words, but seldom as many as a row has fields.
		fits := len(h.names) == len(row.fields)
		err := errors.New("the rows above it have no usable one")
		if t.header != nil {
			var next *layout
			next, err = t.under(h.names, row, t.Options)
			fits = fits || next.width == len(row.fields) && (familiar || len(h.names) >= len(t.firstHeading))
			if err == nil && h.isComment && !t.headerIsComment && next.value != t.value {
				err = errors.New("it may be only a comment")
			}
			if err == nil && (fits || !h.isComment || next.endsInFreeText()) {
				next.noteStart(h.whole)
				next.restarts = t.restarts
				t.layout, t.inOtherTable = next, false
				t.noteUnits(headings[k+1:])
				return nil
			}
		} else if slices.Equal(h.names, t.firstHeading) ||
			t.width == 2 && slices.Contains([]string{"value", t.Metric}, field(h.names, t.value)) && zoneInHeading(field(h.names, t.times[0])).text == "" {
			return nil
		}
		switch {
		case t.header != nil && (t.isSysstat && h.whole.timeAt == 0 || h.isComment && t.separator == ';' && h.names[0] == t.header[0] && fits):
			t.inOtherTable = true // sysstat prints a table for each kind of activity
			return nil
		case !familiar && (!fits || h.isComment):
		case !fits && (h.isComment || len(h.names) < 2 || len(row.fields) == t.width && t.separator == ' '):
		default:
			refusal = cmp.Or(refusal, fmt.Errorf("line %d is another header, and %w: "+
				"cut the file there, and import each part with its own --value-column and --time-column; "+
				"if it is a remark, put # before it", h.line, err))
		}
	}
	return refusal
}

// hasStrayFields tells whether a row has more fields than the header, and one may have been parted by a separator in it.
func (t *table) hasStrayFields(record []string) bool {
	switch {
	case t.endsInFreeText():
		return t.value == t.width-2 && len(record) >= t.width && isNumber(field(record, t.value)+" "+field(record, t.value+1))
	case len(record) <= t.width:
		return false
	case strings.TrimSpace(strings.Join(record[t.width:], "")) != "":
		return true
	case len(record) <= t.headerFields || t.width == len(t.times)+len(t.machines)+1:
		return false
	}
	// The empty field at the end may be a remark that was pushed there.
	last := field(record, t.width-1)
	return len(record) != t.firstFields ||
		t.separator == ',' && t.Decimal != "point" && t.isOpen(t.width-1) && last != "" && allDigits(last) &&
			isNumber(field(record, t.width-2)+","+last) && !strings.Contains(field(record, t.value), ".")
}

// isWhole tells whether a row has all its fields, or is to be taken as if it had.
func (t *table) isWhole(record []string, number int) (bool, error) {
	if stray := t.hasStrayFields(record); stray && t.endsInFreeText() {
		return false, fmt.Errorf("line %d: the value may go on with %.40q: if so, take the space out of it; "+
			"if not, put a quote or another sign before that text", number, field(record, t.value+1))
	} else if stray {
		return false, fmt.Errorf("line %d has %d fields where %d are expected: a value with a %q in it must be quoted; "+
			"if every row ends with a separator, give --decimal point, or end the header with one too", number, len(record), t.width, t.separator)
	}
	last, unended := len(record)-1, t.isUnended()
	var doubt string
	switch {
	case len(record) < t.width && unended && t.ShortRows != Keep:
		return false, nil // the file was copied while it was being written
	case len(record) < t.width && (t.value <= last || t.separator == ' ' && t.width > len(t.times)+1):
		doubt = fmt.Sprintf("has %d fields where %d are expected, so it may be cut off, or its fields out of place",
			len(record), t.width)
	case unended && !t.isFree(last) && !strings.HasSuffix(field(record, last), "%"):
		doubt = fmt.Sprintf("has no line end, so %.40q may be cut off", field(record, last))
	}
	if doubt == "" || t.ShortRows == Keep || t.ShortRows == Skip {
		return doubt == "" || t.ShortRows == Keep, nil
	}
	if t.cutOff == nil {
		t.cutOff = ask("line %d %s: give --short-rows skip to leave such rows out, or --short-rows keep to take them as they are", number, doubt).
			answer("the file is whole", "--short-rows", Keep).answer("it may be cut off", "--short-rows", Skip)
	}
	return false, nil
}
