package importer

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// columns are the indexes of the fields that make a row.
type columns struct {
	times, machines []int
	value           int
	// filters choose the rows of one series.
	filters []filter
	// metric is a column that names each row's metric, and host one that names its machine, though
	// no option says so. Each is -1 if there is none.
	metric, host int
	// rivals were empty when the column of values was chosen.
	rivals []int
}

// filter passes the rows that have a text in a column.
type filter struct {
	column int
	text   string
}

var (
	timeOfDay = regexp.MustCompile(`^\d\d?:\d\d`)
	meridiem  = regexp.MustCompile(`(?i)^[ap]\.?m\.?$`)
	// zoneField is an offset that no ordinary value looks like, a place, or a common abbreviation.
	zoneField = regexp.MustCompile(`^((UTC|GMT)?(\+\d\d:?|-0\d:?|-1[0-2]:)(00|30|45)|` +
		`(Africa|America|Antarctica|Asia|Atlantic|Australia|Etc|Europe|Indian|Pacific|US)/[\w/+-]+|` +
		`Z|UTC|GMT|[CEWM]ES?T|(A[CEWK]|NZ|[ACEHIMNP])[SD]T|[BJKG]ST|MSK|SAST|[CEW]AT|HKT|SGT|PKT|WIB|BRT|ART|ICT|PHT)$`)
	// likeZone is a field that could be a zone as well as a word or a value.
	likeZone = regexp.MustCompile(`^([A-Z]{2,4}T|(UTC|GMT)[-+]\d.*|(\+\d\d|-0\d)(00|30|45)?|-1[0-2]00)$`)
	// plainlyTime heads no count of seconds, as uptime does.
	plainlyTime   = regexp.MustCompile(`(?i)^_?(time|date|unix|epoch|ts$|t$)`)
	zoneHeading   = regexp.MustCompile(`(?i)^(tz|(time[ _]?)?zone|(utc[ _]?)?offset|am[ _/]?pm)$`)
	metricHeading = regexp.MustCompile(`(?i)^(_?field|__name__|metric([ _]?name)?|variable|parameter)$`)
	hostHeading   = regexp.MustCompile(`(?i)^(host([ _]?name)?|machine|instance|node|server)$`)
)

// continuesTime tells whether a field could be a later part of the time before it.
func continuesTime(field string) bool {
	return timeOfDay.MatchString(field) || meridiem.MatchString(field) || zoneField.MatchString(field)
}

// named returns the columns that have a name, or else that have it apart from case and spacing.
func named(header []string, name string) []int {
	loose := func(s string) string { return strings.Join(strings.Fields(strings.ReplaceAll(s, "_", " ")), " ") }
	var exact, alike []int
	for i, field := range header {
		if field == name {
			exact = append(exact, i)
		} else if strings.EqualFold(loose(field), loose(name)) {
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
		return 0, fmt.Errorf("%s: %d columns are called %q: give a position instead; %s", flag, len(found), name,
			l.describe())
	case err == nil && 1 <= position && position <= l.width:
		return position - 1, nil
	}
	return 0, fmt.Errorf("%s: there is no column %q; %s", flag, name, l.describe())
}

func (l *layout) columnsNamed(flag string, names []string) (found []int, err error) {
	for _, name := range names {
		i, err := l.column(flag, name)
		if err != nil {
			return nil, err
		}
		found = append(found, i)
	}
	return found, nil
}

func (l *layout) describe() string {
	if l.misaligned != "" {
		return fmt.Sprintf("%s, so give a position from 1 to %d", l.misaligned, l.width)
	} else if l.header == nil {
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
	l.value, l.metric, l.host = -1, -1, -1
	if l.machines, err = l.columnsNamed("--machine-column", o.MachineColumns); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(o.Where)) {
		i, err := l.column("--where", name)
		if err != nil {
			return err
		}
		l.filters = append(l.filters, filter{i, o.Where[name]})
	}
	if o.ValueColumn != "" {
		if l.value, err = l.column("--value-column", o.ValueColumn); err != nil {
			return err
		}
	}
	if l.times, err = l.columnsNamed("--time-column", o.TimeColumns); err != nil {
		return err
	}
	if l.times == nil {
		if l.times, err = l.findTime(rows); err != nil {
			return err
		}
	}
	if err := l.completeTime(rows, o.TimeColumns != nil); err != nil {
		return err
	}
	if l.value < 0 {
		if l.value, err = l.findValue(rows, o.Metric); err != nil {
			return err
		}
	}
	chosen := slices.Concat(l.times, l.machines, []int{l.value})
	if slices.Sort(chosen); len(slices.Compact(slices.Clone(chosen))) < len(chosen) {
		return fmt.Errorf("the time, the value and the machine need a column each; %s", l.describe())
	}
	l.metric = l.headed(metricHeading, rows)
	if l.machines == nil {
		l.host = l.headed(hostHeading, rows)
	}
	return nil
}

func (l *layout) isFree(i int) bool {
	return i != l.value && !slices.Contains(l.times, i) && !slices.Contains(l.machines, i) &&
		!slices.ContainsFunc(l.filters, func(f filter) bool { return f.column == i })
}

// headed returns a column of words that is not chosen yet and has a kind of heading, or -1.
func (l *layout) headed(heading *regexp.Regexp, rows []line) int {
	for _, i := range l.columnsWhere(rows, func(field string) bool { return field != "" && !isNumber(field) }) {
		if l.header != nil && heading.MatchString(l.header[i]) {
			return i
		}
	}
	return -1
}

// columnsWhere returns the columns not chosen yet in which some field passes a test.
func (l *layout) columnsWhere(rows []line, test func(string) bool) []int {
	var columns []int
	for i := range l.width {
		passes := func(r line) bool { return i < len(r.fields) && test(r.fields[i]) }
		if l.isFree(i) && slices.ContainsFunc(rows, passes) {
			columns = append(columns, i)
		}
	}
	return columns
}

func (l *layout) findTime(rows []line) ([]int, error) {
	found := l.columnsWhere(rows, couldBeTime)
	dates := l.columnsWhere(rows, func(field string) bool { return couldBeTime(field) && !isNumber(field) })
	clocks := l.columnsWhere(rows, timeOfDay.MatchString)
	if dates == nil && clocks != nil && (found == nil || l.date != "") {
		found = clocks[:1]
	}
	var headed []int
	for i, name := range l.header {
		if len(found) > 1 && dates == nil && !plainlyTime.MatchString(name) {
			continue
		}
		if isTimeHeading(name) && l.isFree(i) && (len(found) == 0 || slices.Contains(found, i)) {
			headed = append(headed, i)
		}
	}
	switch {
	case headed != nil:
		found = headed
	case dates != nil && l.header == nil:
		found = dates[:1]
	case dates != nil:
		found = dates
	case len(found) > 1:
		// A large value looks like Unix time. Only a field that can be none tells them apart.
		others := l.columnsWhere(rows, func(field string) bool { return isNumber(field) && !couldBePast(field) })
		found = slices.DeleteFunc(found, func(i int) bool { return slices.Contains(others, i) })
	}
	if len(found) != 1 {
		return nil, fmt.Errorf("cannot tell which column holds the time: name it with --time-column; %s", l.describe())
	}
	return found, nil
}

func couldBePast(field string) bool {
	t, err := (&timeReader{zone: time.UTC}).read(field)
	return errors.Is(err, errUndecided) || err == nil && t.at <= time.Now().Add(futureSlack).UnixMilli()
}

// completeTime adds the columns that hold the rest of the time: its time of day, AM or PM, and zone.
// Unless the columns were named, it refuses a column that may or may not be a zone.
func (l *layout) completeTime(rows []line, wereNamed bool) error {
	has := func(test func(string) bool) bool {
		return slices.ContainsFunc(rows, func(r line) bool {
			return slices.ContainsFunc(l.times, func(i int) bool { return i < len(r.fields) && test(r.fields[i]) })
		})
	}
	hasClock := func(field string) bool { return strings.Contains(field, ":") || len(field) > 8 && isNumber(field) }
	add := func(part *regexp.Regexp, heading func(string) bool) {
		for _, i := range l.columnsWhere(rows, part.MatchString) {
			if i == l.times[len(l.times)-1]+1 || l.header != nil && heading(l.header[i]) {
				l.times = append(l.times, i)
				return
			}
		}
	}
	if !has(hasClock) {
		add(timeOfDay, isTimeHeading)
	}
	// Unix time, and a time with an offset, mean the same in any zone.
	if !has(func(field string) bool {
		return isUnixTime(field) || offsetEnd.MatchString(field) || strings.HasSuffix(field, "Z")
	}) {
		add(meridiem, zoneHeading.MatchString)
		isZoned := func(field string) bool { return zoneName.MatchString(field) || zoneField.MatchString(field) }
		if !has(isZoned) {
			add(zoneField, zoneHeading.MatchString)
		}
		if i := l.possibleZone(rows); i >= 0 && !wereNamed && !has(isZoned) {
			return fmt.Errorf("column %d may hold the times' zone: name each column of the time with --time-column, "+
				"that one too if it does; %s", i+1, l.describe())
		}
	}
	if !has(timeOfDay.MatchString) || has(couldBeTime) || len(l.times) > 3 {
		l.date = ""
	} else if l.date == "" {
		return errors.New("the rows have times of day, and no date: give the day of the first row with --date")
	}
	return nil
}

// possibleZone returns a column that is headed like a zone, or follows the time and looks like one, or -1.
func (l *layout) possibleZone(rows []line) int {
	filled := l.columnsWhere(rows, func(field string) bool { return field != "" })
	unlike := l.columnsWhere(rows, func(field string) bool { return !likeZone.MatchString(field) })
	if l.value < 0 && len(filled) < 2 {
		return -1 // it is the value
	}
	for _, i := range filled {
		headed := l.header != nil && zoneHeading.MatchString(l.header[i]) && !strings.EqualFold(l.header[i], "zone") &&
			!strings.EqualFold(l.header[i], "offset")
		if headed || i == l.times[len(l.times)-1]+1 && !slices.Contains(unlike, i) {
			return i
		}
	}
	return -1
}

// findValue returns the column of values if no other could be meant. Columns that are empty so far
// are noted as rivals, since they may yet get numbers.
func (l *layout) findValue(rows []line, metric string) (int, error) {
	filled := l.columnsWhere(rows, func(field string) bool { return !noValue[strings.ToLower(field)] })
	numeric := l.columnsWhere(rows, isQuantity)
	var found, empty, byName []int
	for i := range l.width {
		name := field(l.header, i)
		switch {
		case !l.isFree(i):
		case slices.Contains(named(l.header, "value"), i):
			byName = append(byName, i)
		case slices.Contains(filled, i) && !slices.Contains(numeric, i):
		case name == metric && (name != "CPU" || !slices.Contains(l.header, "%idle")): // sysstat numbers its processors there
			byName = append(byName, i)
		case !slices.Contains(filled, i):
			empty = append(empty, i)
		case !hostHeading.MatchString(name):
			found = append(found, i)
		}
	}
	if byName != nil {
		found, empty = byName, nil
	} else if found == nil && len(empty) > 0 {
		found, empty = slices.DeleteFunc(slices.Clone(empty), func(i int) bool { return l.header != nil && l.header[i] == "" }), nil
	} else if found == nil {
		found = filled // so that the error shows the field that is no number
	}
	// A column without a name, among others that have one, numbers the rows.
	if len(found) != 1 || l.header != nil && l.header[found[0]] == "" && len(filled) > 1 {
		return 0, l.unclearValue()
	}
	l.rivals = empty
	return found[0], nil
}

func (l *layout) unclearValue() error {
	return fmt.Errorf("cannot tell which column holds the value: name it with --value-column; %s", l.describe())
}

var quantity = regexp.MustCompile(`^[-+−(<>~\p{Sc} ]*[.,]?\d`)

// isQuantity tells whether a field is a number, with or without a unit.
func isQuantity(field string) bool {
	return quantity.MatchString(field) && (isNumber(field) || !couldBeTime(field))
}

// under returns the layout of the rows under a later header, in which the same names may be
// elsewhere. Its error names a column that is not there.
func (l *layout) under(header []string, row line) (*layout, error) {
	next := *l
	next.header = header
	if l.separator == ' ' && row.timeAt >= 0 {
		next.header = spreadOverTime(slices.Clone(header), row)
	}
	next.width = len(next.header)
	sameName := func(a, b string) bool { return a == b || zoneField.MatchString(a) && zoneField.MatchString(b) }
	if slices.EqualFunc(next.header, l.header, sameName) {
		return &next, nil
	}
	var err error
	move := func(i int) int {
		if i < 0 {
			return i
		}
		if found := named(next.header, l.header[i]); len(found) == 1 {
			return found[0]
		}
		err = fmt.Errorf("it has no one column %q", l.header[i])
		return i
	}
	next.value, next.metric, next.host = move(l.value), move(l.metric), move(l.host)
	next.times, next.machines, next.filters, next.rivals = nil, nil, nil, nil
	for k, i := range l.times {
		if l.header[i] != "" {
			i = move(i)
		} else if k > 0 {
			i = next.times[k-1] + 1
		}
		next.times = append(next.times, i)
	}
	for _, i := range l.machines {
		next.machines = append(next.machines, move(i))
	}
	for _, f := range l.filters {
		next.filters = append(next.filters, filter{move(f.column), f.text})
	}
	return &next, err
}
