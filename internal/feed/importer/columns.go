package importer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// columns are the indexes of the fields that make a row.
type columns struct {
	times, machines []int
	value           int
	// filters choose the rows of one series.
	filters []filter
	// metric is a column that names each row's metric, or -1, and hosts name its machine, though
	// no option says so.
	metric int
	hosts  []int
	// labels may name a row's series, and remarks may mark it as a total.
	labels, remarks []int
	labelsCalled    []string
	// hasClocks is set if the first rows have times of day.
	hasClocks bool
	// blanks were empty when the columns of the time were chosen.
	blanks []int
	// ignored have no bearing on the rows, as an option says.
	ignored []int
	// rivals were empty when the column of values was chosen.
	rivals []int
}

// filter passes the rows that have a text in a column.
type filter struct {
	column int
	text   string
}

var (
	metricHeading = regexp.MustCompile(`(?i)^(_?field|__name__|metric([ _]?name)?|variable|parameter)$`)
	hostHeading   = regexp.MustCompile(`(?i)^(host([ _]?name)?|machine|instance|node|server)$`)
)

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
	l.value = -1
	ignored := slices.DeleteFunc(slices.Clone(o.IgnoredColumns), func(name string) bool { return name == AllColumns })
	if l.ignored, err = l.columnsNamed("--ignore-column", ignored); err != nil {
		return err
	}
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
	isGuess := l.times == nil
	if isGuess {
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
	if isGuess && l.hasRivalTime(rows, o) {
		return l.unclearTime()
	}
	l.noteLabels(rows)
	return l.refuseFinerTime(rows, o)
}

// isOpen tells whether no option or choice has said what a column is.
func (l *layout) isOpen(i int) bool { return l.isFree(i) && !slices.Contains(l.ignored, i) }

func (l *layout) isFree(i int) bool {
	return i != l.value && !slices.Contains(l.times, i) && !slices.Contains(l.machines, i) &&
		!slices.ContainsFunc(l.filters, func(f filter) bool { return f.column == i })
}

// columnsWhere returns the columns not chosen yet in which some field passes a test.
func (l *layout) columnsWhere(rows []line, test func(string) bool) []int {
	var columns []int
	for i := range l.width {
		passes := func(r line) bool { return i < len(r.fields) && test(r.fields[i]) }
		if l.isOpen(i) && slices.ContainsFunc(rows, passes) {
			columns = append(columns, i)
		}
	}
	return columns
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
		case !l.isOpen(i):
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

var (
	quantity = regexp.MustCompile(`^[-+−(<>~\p{Sc} ]*[.,]?\d`)
	// noQuantity begins with a digit all the same: it is an address, a version or a sentence.
	noQuantity = regexp.MustCompile(`^\d+\.\d{1,2}\.\d|^\d+\.\d+\.\d{1,2}(\.|$)|^\d+ \pL{2,} \pL{2}`)
)

// isQuantity tells whether a field is a number, with or without a unit.
func isQuantity(field string) bool {
	return quantity.MatchString(field) && (isNumber(field) || !couldBeTime(field) && !noQuantity.MatchString(field))
}

// under returns the layout of the rows under a later header, in which the same names may be
// elsewhere, and other columns beside them. Its error names a column that is not there, or is in doubt.
func (l *layout) under(header []string, row line, o *Options) (*layout, error) {
	next := *l
	next.header, next.headerFields = header, max(l.headerFields-l.width, 0)
	if l.separator == ' ' && row.timeAt >= 0 {
		next.header = spreadOverTime(slices.Clone(header), row, !slices.Equal(header, l.firstHeading) && row.mayHaveSplitValue())
	}
	next.width = len(next.header)
	next.headerFields += next.width
	sameName := func(a, b string) bool {
		return a == b || zoneField.MatchString(a) && zoneField.MatchString(b) // as vmstat heads its times
	}
	if slices.EqualFunc(next.header, l.header, sameName) {
		next.noteZone(next.header)
		return &next, nil
	}
	var err error
	move := func(i int) int {
		if found := named(next.header, l.header[i]); len(found) == 1 {
			return found[0]
		}
		err = fmt.Errorf("it has no one column %q", l.header[i])
		return i
	}
	next.columns = columns{value: move(l.value)}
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
	for _, i := range l.ignored {
		next.ignored = append(next.ignored, named(next.header, l.header[i])...)
	}
	if err == nil && l.separator == ' ' && !standsOver(next.header, row) {
		err = errors.New("its names do not stand one over each field")
	}
	if err == nil {
		err = cmp.Or(next.completeTime([]line{row}, o.TimeColumns != nil), next.refuseFinerTime([]line{row}, o))
		next.noteLabels([]line{row})
		next.noteZone(next.header)
	}
	return &next, err
}

// called returns the names of some columns, or their positions if they have none.
func (l *layout) called(columns ...int) (names []string) {
	for _, i := range columns {
		if name := field(l.header, i); name != "" {
			names = append(names, fmt.Sprintf("%.60q", name))
		} else {
			names = append(names, strconv.Itoa(i+1))
		}
	}
	return names
}
