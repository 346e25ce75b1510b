package importer

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// layout says where in a file the rows are.
type layout struct {
	separator rune
	// skip is the number of lines before the first row.
	skip int
	// header is nil if the file has none.
	header []string
	width  int
	// These are indexes of columns. machine is -1 if there is no such column.
	times          []int
	value, machine int
}

// linesSniffed is how many of a file's lines are looked at to find its layout.
const linesSniffed = 100

var timeHeading = regexp.MustCompile(`(?i)time|date|^(ts|t|ds|epoch|when|zeit|datum)$`)

func newCSV(in io.Reader, separator rune) *csv.Reader {
	r := csv.NewReader(in)
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = separator, -1, true
	r.TrimLeadingSpace = separator != '\t' // which would swallow an empty cell
	return r
}

// line is a record near the top of a file.
type line struct {
	cells []string
	// last is the number of its last line: a quoted cell may have several.
	last int
	// timeAt is the first cell that could be a time, or -1.
	timeAt          int
	filled, numbers int
}

func (l line) isRow() bool     { return l.timeAt >= 0 && l.numbers > 0 }
func (l line) isHeading() bool { return l.timeAt < 0 && l.filled >= 2 && l.numbers < l.filled-1 }

func splitLines(top string, separator rune) []line {
	var lines []line
	clock := &timeReader{zone: time.UTC}
	r := newCSV(strings.NewReader(top), separator)
	r.ReuseRecord = false
	for len(lines) < linesSniffed {
		cells, err := r.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			continue // a title may have any quotes
		}
		l := line{cells: cells, timeAt: -1}
		l.last, _ = r.FieldPos(len(cells) - 1)
		l.last += strings.Count(cells[len(cells)-1], "\n")
		for i := range cells {
			if cells[i] = strings.TrimSpace(cells[i]); cells[i] == "" {
				continue
			}
			l.filled++
			if l.timeAt < 0 && clock.couldRead(cells[i]) {
				l.timeAt = i
			} else if isNumber(cells[i]) {
				l.numbers++
			}
		}
		lines = append(lines, l)
	}
	return lines
}

// couldRead tells whether a cell looks like a time.
func (r *timeReader) couldRead(cell string) bool {
	if len(cell) < 6 || len(cell) > 80 {
		return false
	}
	text, _ := tidy(cell)
	_, err := r.read(text)
	return err == nil || errors.Is(err, errUndecided)
}

// sniff finds the layout of a file from its first lines.
func sniff(top string, o *Options) (*layout, error) {
	var l layout
	var lines []line
	best := 0
	// A comma may also be a decimal sign, and a space part of a time, so they lose a tie.
	for _, separator := range ";\t|, " {
		split, score := splitLines(top, separator), 0
		for _, one := range split {
			switch {
			case one.isRow():
				score += 2
			case separator != ' ' && len(one.cells) > 1:
				score++
			}
		}
		if score > best && (separator != ' ' || best == 0) {
			l.separator, lines, best = separator, split, score
		}
	}
	if best == 0 {
		return nil, errors.New("found no rows with a time and a value: columns must be separated by commas, semicolons, tabs, bars or spaces")
	}
	first := slices.IndexFunc(lines, line.isRow)
	if first < 0 {
		first = len(lines)
	}
	if at := findHeader(lines[:first], o); at >= 0 {
		l.header, l.skip, l.width = lines[at].cells, lines[at].last, len(lines[at].cells)
		l.header[0] = strings.TrimLeft(l.header[0], "# ")
		lines = lines[at+1:]
	} else {
		// Without a header, only lines without a time or a number can be a title.
		for len(lines) > 0 && lines[0].timeAt < 0 && lines[0].numbers == 0 {
			l.skip, lines = lines[0].last, lines[1:]
		}
		if len(lines) == 0 {
			return nil, errors.New("found no rows with a time and a value")
		}
		l.width = len(lines[0].cells)
	}
	return &l, l.chooseColumns(lines, o)
}

// findHeader returns which of the lines above the first row is the header, or -1.
func findHeader(lines []line, o *Options) int {
	at, best := -1, 0
	for i, l := range lines {
		if !l.isHeading() {
			continue
		}
		score := l.filled
		if slices.ContainsFunc(l.cells, timeHeading.MatchString) {
			score += 1 << 20
		}
		for _, name := range append([]string{o.ValueColumn, o.MachineColumn}, o.TimeColumns...) {
			if name != "" && len(named(l.cells, name)) > 0 {
				score += 1 << 24
			}
		}
		if score >= best {
			at, best = i, score
		}
	}
	return at
}

// named returns the columns that have a name, or else that have it apart from case and spacing.
func named(header []string, name string) []int {
	loose := func(s string) string { return strings.Join(strings.Fields(strings.ReplaceAll(s, "_", " ")), " ") }
	var exact, alike []int
	for i, cell := range header {
		if cell == name {
			exact = append(exact, i)
		} else if strings.EqualFold(loose(cell), loose(name)) {
			alike = append(alike, i)
		}
	}
	if len(exact) > 0 {
		return exact
	}
	return alike
}

func (l *layout) column(flag, name string) (int, error) {
	found := named(l.header, name)
	position, err := strconv.Atoi(name)
	switch {
	case len(found) == 1:
		return found[0], nil
	case len(found) > 1:
		return 0, fmt.Errorf("%s: %d columns are called %q: give a position instead; %s", flag, len(found), name, l.describe())
	case err == nil && 1 <= position && position <= l.width:
		return position - 1, nil
	}
	return 0, fmt.Errorf("%s: there is no column %q; %s", flag, name, l.describe())
}

func (l *layout) describe() string {
	if l.header == nil {
		return fmt.Sprintf("the file has no header, so give a position from 1 to %d", l.width)
	}
	var names []string
	for i, name := range l.header[:min(l.width, 40)] {
		names = append(names, fmt.Sprintf("%d %.60q", i+1, name))
	}
	return "the columns are " + strings.Join(names, ", ")
}

// chooseColumns finds the columns that the options name, and the others if there is no doubt.
func (l *layout) chooseColumns(rows []line, o *Options) (err error) {
	l.machine = -1
	if o.MachineColumn != "" {
		if l.machine, err = l.column("--machine-column", o.MachineColumn); err != nil {
			return err
		}
	}
	l.value = -1
	if o.ValueColumn != "" {
		if l.value, err = l.column("--value-column", o.ValueColumn); err != nil {
			return err
		}
	}
	for _, name := range o.TimeColumns {
		i, err := l.column("--time-column", name)
		if err != nil {
			return err
		}
		l.times = append(l.times, i)
	}
	if l.times == nil {
		if l.times, err = l.findTime(rows); err != nil {
			return err
		}
	}
	if l.value < 0 {
		l.value, err = l.findValue(rows, o.Metric)
	}
	if err == nil && (slices.Contains(l.times, l.value) || slices.Contains(l.times, l.machine) || l.value == l.machine) {
		err = fmt.Errorf("the time, the value and the machine need a column each; %s", l.describe())
	}
	return err
}

// columnsWhere returns the columns not chosen yet in which some cell passes a test.
func (l *layout) columnsWhere(rows []line, test func(string) bool) []int {
	var columns []int
	for i := range l.width {
		free := i != l.machine && i != l.value && !slices.Contains(l.times, i)
		if free && slices.ContainsFunc(rows, func(r line) bool { return i < len(r.cells) && test(r.cells[i]) }) {
			columns = append(columns, i)
		}
	}
	return columns
}

var timeOfDay = regexp.MustCompile(`^\d\d?:\d\d`)

func (l *layout) findTime(rows []line) ([]int, error) {
	found := l.columnsWhere(rows, (&timeReader{zone: time.UTC}).couldRead)
	if l.header == nil {
		found = found[:min(len(found), 1)]
	} else {
		var headed []int
		for i, name := range l.header {
			if timeHeading.MatchString(name) && i != l.value && (len(found) == 0 || slices.Contains(found, i)) {
				headed = append(headed, i)
			}
		}
		if len(headed) > 0 {
			found = headed
		}
	}
	if len(found) != 1 {
		return nil, fmt.Errorf("cannot tell which column holds the time: name it with --time-column; %s", l.describe())
	}
	if clock := found[0] + 1; slices.Contains(l.columnsWhere(rows, timeOfDay.MatchString), clock) {
		hasClock := func(cell string) bool { return strings.Contains(cell, ":") || len(cell) > 8 && allDigits(cell) }
		if !slices.Contains(l.columnsWhere(rows, hasClock), found[0]) {
			found = append(found, clock)
		}
	}
	return found, nil
}

func (l *layout) findValue(rows []line, metric string) (int, error) {
	for _, name := range []string{metric, "value"} {
		if found := named(l.header, name); len(found) == 1 {
			return found[0], nil
		}
	}
	found := l.columnsWhere(rows, func(string) bool { return true })
	if len(found) > 1 {
		found = l.columnsWhere(rows, func(cell string) bool { return cell != "" })
	}
	if len(found) > 1 {
		found = l.columnsWhere(rows, isNumber)
	}
	if len(found) != 1 {
		return 0, fmt.Errorf("cannot tell which column holds the value: name it with --value-column; %s", l.describe())
	}
	return found[0], nil
}
