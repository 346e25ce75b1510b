package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A table may hold several series, and tell them apart in any column, by any text. So a machine's rows
// are one series only if each unused column stays the same in them, or can name none.

// AllColumns, among the ignored ones, says that each machine's rows are one series.
const AllColumns = "*"

var (
	// sysstatKey heads the numbers by which sysstat tells a table's series apart.
	sysstatKey = regexp.MustCompile(`^(CPU|PID|TID|TGID|INTR|TTY|FAN|TEMP|IN|BUS)$`)
	influxOwn  = regexp.MustCompile(`^(result|table|_start|_stop)$`)
	rowHeading = regexp.MustCompile(`(?i)^(|#|n[or]\.?|row|line|index|id|unnamed: 0)$`)
)

// noteLabels finds the free columns that may name a row's metric, machine or series, or mark it as a total.
func (l *layout) noteLabels(rows []line) {
	l.metric, l.hosts, l.labels, l.remarks, l.blanks = -1, nil, nil, nil, nil
	l.hasClocks = l.timeHas(rows, hasClock)
	numeric := l.columnsWhere(rows, isNumber)
	filled := l.columnsWhere(rows, func(field string) bool { return field != "" })
	for i := range l.width {
		if !l.isOpen(i) {
			continue
		}
		name, isText, totals := field(l.header, i), !slices.Contains(numeric, i), 0
		for _, r := range rows {
			if isTotal(field(r.fields, i)) {
				totals++
			}
		}
		if !slices.Contains(filled, i) {
			l.blanks = append(l.blanks, i)
		}
		if isText && totals < len(rows) && totals <= max(len(rows)/4, 1) { // in many rows, such a word says how the values were made
			l.remarks = append(l.remarks, i)
		}
		if l.machines == nil && hostHeading.MatchString(name) {
			l.hosts = append(l.hosts, i)
		}
		if isText && l.metric < 0 && metricHeading.MatchString(name) {
			l.metric = i
		} else if !l.isFigureOfTool(i, isText, rows[0]) && (isText || !l.headsMeasure(i)) {
			l.labels = append(l.labels, i)
		}
	}
	l.labelsCalled = l.called(l.labels...)
}

// isFigureOfTool tells whether a known tool wrote the table, and names no series in a column.
func (l *layout) isFigureOfTool(i int, isText bool, row line) bool {
	name := field(l.header, i)
	begins := func(names ...string) bool { return slices.Equal(l.header[:min(len(names), len(l.header))], names) }
	switch {
	case l.isSysstat || begins("hostname", "interval", "timestamp"):
		isOfProcess := slices.Contains(l.header, "Command") // pidstat shows where a process last ran
		return !isText && (!sysstatKey.MatchString(name) || name == "CPU" && isOfProcess)
	case slices.Contains(l.header, "_time") && slices.Contains(l.header, "table"):
		return influxOwn.MatchString(name)
	}
	isVmstat, isRRD := begins("r", "b"), strings.HasSuffix(row.fields[0], ":")
	return isVmstat || isRRD
}

// unused is a column that gives no part of a row, in all files.
type unused struct {
	called, heading string
	machines        map[string]*course
	// varies is set by the first machine in whose rows it does, with the texts one and another.
	varies                bool
	machine, one, another string
	// remarks is in how many of a machine's rows it may have a text, among blanks. A single remark is no series.
	remarks int
	// mayBeMeasured is set if its heading leaves it to the figures: parts are numbered without fractions.
	mayBeMeasured, hasFraction bool
	// Row numbers and times go one way, from each of a machine's rows to the next.
	isSequence bool
}

// course is what an unused column has had in the rows of one machine.
type course struct {
	last            string
	file, direction int
	filled          int
	hadBlank        bool
}

// observe takes the unused fields of a row.
func (in *input) observe(machine string, l *layout, record []string) {
	for k, i := range l.labels {
		at := slices.IndexFunc(in.unused, func(u *unused) bool { return u.called == l.labelsCalled[k] })
		if at < 0 {
			at = len(in.unused)
			in.unused = append(in.unused, &unused{
				called: l.labelsCalled[k], heading: field(l.header, i), machines: map[string]*course{}, isSequence: true,
				mayBeMeasured: l.headsPart(i),
			})
			if noteHeading.MatchString(field(l.header, i)) {
				in.unused[at].remarks = 1
			}
		}
		if text := field(record, i); text != "" || field(record, l.value) != "" {
			in.unused[at].observe(machine, text, in.file)
		}
	}
}

func (u *unused) observe(machine, text string, file int) {
	c := u.machines[machine]
	if c == nil {
		c = &course{}
		u.machines[strings.Clone(machine)] = c
	}
	if text == "" || !isDigit(text[0]) && noValue[strings.ToLower(text)] {
		c.hadBlank = true
	} else {
		u.follow(c, text, file)
		if c.filled++; c.filled > 1 && text != c.last && !u.varies {
			u.varies, u.machine, u.one, u.another = true, strings.Clone(machine), c.last, strings.Clone(text)
		}
		if text != c.last {
			c.last = strings.Clone(text)
		}
	}
	if c.hadBlank && c.filled > u.remarks && !u.varies {
		u.varies, u.machine, u.one = true, strings.Clone(machine), c.last
	}
}

// follow notes whether a text fits a column of measurements, and one of row numbers or times.
func (u *unused) follow(c *course, text string, file int) {
	u.hasFraction = u.hasFraction || u.mayBeMeasured && fractional.MatchString(text)
	switch {
	case !u.isSequence:
	case c.filled == 0:
		u.isSequence = allDigits(text) && rowHeading.MatchString(u.heading) || !allDigits(text) && couldBeTime(text) && hasClock(text) ||
			isTimeHeading(u.heading) && couldBeTime(text)
	case c.file == file:
		direction := cmp.Or(cmp.Compare(len(text), len(c.last)), cmp.Compare(text, c.last))
		u.isSequence, c.direction = direction != 0 && direction != -c.direction, direction
	default:
		c.direction = 0
	}
	c.file = file
}

func (u *unused) mayNameSeries() bool {
	isMeasured := u.hasFraction && u.mayBeMeasured
	return u.varies && !isMeasured && (!u.isSequence || u.machines[u.machine].direction == 0)
}

// confirmOneSeries stops at a column that may tell several series apart among a machine's rows.
func (in *input) confirmOneSeries() error {
	doubtful := slices.DeleteFunc(slices.Clone(in.unused), func(u *unused) bool { return !u.mayNameSeries() })
	if len(doubtful) == 0 {
		return nil
	}
	var found complaints
	for _, u := range doubtful {
		found.add(func() string {
			return fmt.Sprintf("column %s has %.60q and %.60q for %s", u.called, u.one, u.another, u.machine)
		})
	}
	q := &Question{error: found.asError("the rows may be of several series, since other columns vary",
		"choose one series with --where, tell them apart with --machine-column, or give --ignore-column if they are one")}
	first := doubtful[0]
	return q.answer("they are one series", "--ignore-column", AllColumns).
		answer("you want only the first series", "--where", cmp.Or(first.heading, first.called)+"="+first.one)
}
