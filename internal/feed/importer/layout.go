package importer

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

// layout says where in a file the rows are.
type layout struct {
	separator rune
	// skip is the number of lines before the first row.
	skip int
	// header has a name for each column, which may be empty. It is nil if the file has none, or if
	// its names cannot be matched with the fields; misaligned then says why.
	header     []string
	misaligned string
	// firstHeading is the header as the file has it.
	firstHeading []string
	width        int
	// headerFields counts the header's fields, with any empty ones at its end.
	headerFields int
	// headerIsComment is set if the first header began with #.
	headerIsComment bool
	columns
	// date is the day of the first row, if the rows have only times of day.
	date string
	// isSysstat is set under sysstat's title. The date is that of the time of day since, if its header has one.
	isSysstat bool
	since     string
	// title counts sysstat's titles, and titleDate is the date in the last. headedAt is the time of day in the last header.
	title               int
	titleDate, headedAt string
	// restarts counts those that sar has noted before this header.
	restarts int
	zone     headedZone
}

// linesSniffed is how many of a file's lines are looked at to find its layout.
const linesSniffed = 100

var (
	timeHeading = regexp.MustCompile(`(?i)time|date|^(ts|t|ds|epoch|when|zeit|datum)$`)
	dateHeading = regexp.MustCompile(`(?i)^(date|day|datum|tag|jour|fecha)$`)
	// wholeTimeHeading needs no further name for the time of day.
	wholeTimeHeading = regexp.MustCompile(`(?i)time|stamp|^(ts|when|(uhr)?zeit)$|_at$`)
	// freeText heads a last column whose fields may have spaces and quotes in them.
	freeText = regexp.MustCompile(`(?im)(^| )(command|cmd|args|message|comment)\s*$`)
	// annotation begins a line above a header of InfluxDB's.
	annotation = regexp.MustCompile(`^#(group|datatype|default)$`)
	// hashedCell begins with # and is no comment: a number, or a spreadsheet's error.
	hashedCell = regexp.MustCompile(`^#(\d{1,6}|N/A|[A-Z/0]+[!?])$`)
)

func newCSV(in io.Reader, separator rune, hasFreeText bool) *csv.Reader {
	if separator == ' ' {
		in = replacing{in, '\t', ' '}
		if hasFreeText {
			in = replacing{in, '"', '\''}
		}
	}
	r := csv.NewReader(in)
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = separator, -1, true
	r.TrimLeadingSpace = separator != '\t' // which would swallow an empty field
	return r
}

// replacing reads one byte in place of another.
type replacing struct {
	io.Reader
	old, new byte
}

func (r replacing) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	for i, c := range b[:n] {
		if c == r.old {
			b[i] = r.new
		}
	}
	return n, err
}

// line is a record that has been looked at closely.
type line struct {
	fields []string
	// last is the number of its last line: a quoted field may have several.
	last int
	// timeAt is the first field that could be a time, or -1.
	timeAt int
	// numbers includes the fields that say that there is none, such as NaN.
	filled, numbers int
}

func newLine(record []string, separator rune) line {
	l := line{fields: slices.Clone(trimRecord(record, separator)), timeAt: -1}
	for i := range l.fields {
		field := strings.TrimSpace(l.fields[i])
		if l.fields[i] = field; field == "" {
			continue
		}
		l.filled++
		number := isNumber(field)
		// A large number may be Unix time, but gives way to a date.
		if (l.timeAt < 0 || !number && isNumber(l.fields[l.timeAt])) &&
			(couldBeTime(field) || timeOfDay.MatchString(field)) {
			if l.timeAt >= 0 {
				l.numbers++
			}
			l.timeAt = i
		} else if number || noValue[strings.ToLower(field)] {
			l.numbers++
		}
	}
	return l
}

// trimRecord takes off the empty field that spaces at the end of a line make.
func trimRecord(record []string, separator rune) []string {
	if n := len(record); separator == ' ' && n > 1 && record[n-1] == "" {
		return record[:n-1]
	}
	return record
}

func (l line) isComment() bool {
	return strings.HasPrefix(l.fields[0], "#") && !hashedCell.MatchString(l.fields[0])
}

func (l line) isRow() bool {
	return l.timeAt >= 0 && l.numbers > 0 && !l.isEvent() && !l.isBanner() && !l.isComment()
}

// names returns the line as a header, or nil if it can be none.
func (l line) names(separator rune) []string {
	// In sar's header, a time of day stands above the times.
	timed := l.timeAt == 0 && timeOfDay.MatchString(l.fields[0]) && l.filled >= 3 && l.numbers == 0
	if l.timeAt >= 0 && !timed || l.filled == 0 || l.numbers >= max(l.filled-1, 1) ||
		l.isEvent() || annotation.MatchString(l.fields[0]) || strings.Trim(strings.Join(l.fields, ""), "+-=| ") == "" {
		return nil
	}
	names := slices.Clone(l.fields)
	if names[0] = strings.TrimLeft(names[0], "# "); timed {
		if names[0] = "time"; meridiem.MatchString(names[1]) {
			names[1] = ""
		}
	}
	if separator == ' ' && names[0] == "" { // a # on its own is no column
		names = names[1:]
	}
	for i := range names {
		names[i] = strings.TrimSuffix(names[i], "[...]") // sadf's sign for columns that may repeat
	}
	for len(names) > 0 && names[len(names)-1] == "" {
		names = names[:len(names)-1]
	}
	return names
}

func splitLines(top string, separator rune) []line {
	var lines []line
	r := newCSV(strings.NewReader(top), separator, separator == ' ' && freeText.MatchString(top[:min(len(top), 4096)]))
	const commentsSniffed = 20 * linesSniffed
	for comments := 0; len(lines)-comments < linesSniffed && comments < commentsSniffed; {
		record, err := r.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			continue // a title may have any quotes
		}
		l := newLine(record, separator)
		l.last, _ = r.FieldPos(len(record) - 1)
		l.last += strings.Count(record[len(record)-1], "\n")
		if lines = append(lines, l); l.isComment() {
			comments++
		}
	}
	return lines
}

// couldBeTime tells whether a field looks like a date, with or without a time of day.
func couldBeTime(field string) bool {
	if len(field) < 6 || len(field) > 80 {
		return false
	}
	text, _ := tidy(field)
	_, err := (&timeReader{zone: noZone, takesOffsets: true}).read(text)
	return err == nil || errors.Is(err, errUndecided)
}

// sniff finds the layout of a file from its first lines.
func sniff(top string, o *Options) (*layout, error) {
	separator, lines, err := chooseSeparator(top, o)
	if err != nil {
		return nil, err
	} else if lines == nil {
		return nil, errors.New("found no rows with a time and a value: " +
			"columns must be separated by commas, semicolons, tabs, bars or spaces")
	}
	l := &layout{separator: separator, date: o.Date}
	first := firstRow(lines, separator)
	titles, rows := lines[:first], lines[first:]
	at := findHeader(titles, rows, separator, o)
	if at < 0 {
		// Without a header, only lines without a time or a number can be a title.
		for at+1 < len(lines) && (lines[at+1].timeAt < 0 && lines[at+1].numbers == 0 || lines[at+1].isBanner() ||
			lines[at+1].isComment() && lines[at+1].timeAt < 0) {
			at++
		}
	} else {
		l.header, l.firstHeading = lines[at].names(separator), lines[at].names(separator)
		l.headerFields, l.headerIsComment = len(lines[at].fields), lines[at].isComment()
	}
	if at >= 0 {
		l.skip = lines[at].last
	}
	for _, title := range lines[:at+1] {
		l.noteDate(title, o)
	}
	if l.header != nil {
		l.noteStart(lines[at])
	}
	rows = rowsUnderOneHeader(lines[at+1:], separator)
	if len(rows) == 0 {
		return nil, errors.New("found no rows with a time and a value")
	}
	l.align(rows)
	if err := l.chooseColumns(rows, o); err != nil {
		return nil, err
	}
	l.noteZone(l.header)
	return l, nil
}

// firstRow returns which line is the first row. A title may have a time and a number too, but it
// begins with words, stands above a header, and has another shape than the rows under that.
func firstRow(lines []line, separator rune) int {
	first := slices.IndexFunc(lines, line.isRow)
	if first < 0 {
		return len(lines)
	}
	title, rest := lines[first], lines[first+1:]
	next := slices.IndexFunc(rest, line.isRow)
	isHeader := func(l line) bool { return slices.ContainsFunc(l.names(separator), isTimeHeading) }
	if next > 0 && title.timeAt > 0 && !isNumber(title.fields[0]) && slices.ContainsFunc(rest[:next], isHeader) &&
		!slices.ContainsFunc(lines[:first], func(l line) bool { return isHeader(l) && len(l.fields) == len(title.fields) }) &&
		(rest[next].timeAt != title.timeAt || len(rest[next].fields) != len(title.fields)) {
		return first + 1 + next
	}
	return first
}

// rowsUnderOneHeader returns the lines that show what the columns hold: the rows up to another
// header or, if no line looks like a row, all.
func rowsUnderOneHeader(lines []line, separator rune) (rows []line) {
	for _, l := range lines {
		if l.isRow() {
			rows = append(rows, l)
		} else if len(rows) > 0 && len(l.names(separator)) > 1 && (!l.isComment() || len(l.fields) >= len(rows[0].fields)) {
			break
		}
	}
	if rows == nil {
		return lines
	}
	return rows
}

// findHeader returns which of the lines above the first row is the header, or -1.
func findHeader(titles, rows []line, separator rune, o *Options) int {
	// rrdtool ends each time with a colon, and gives that column no name.
	fewest := 2
	if len(rows) > 0 && strings.HasSuffix(rows[0].fields[0], ":") {
		fewest = 1
	}
	at, best := -1, 0
	for i, title := range titles {
		names := title.names(separator)
		if len(names) == 0 || title.filled < fewest {
			continue
		}
		score := title.filled
		if slices.ContainsFunc(names, isTimeHeading) {
			score += 1 << 20
		}
		for _, name := range slices.Concat([]string{o.ValueColumn}, o.MachineColumns, o.TimeColumns) {
			if name != "" && len(named(names, name)) > 0 {
				score += 1 << 24
			}
		}
		// A comment is the header only if no other line can be.
		if !title.isComment() && (score >= 1<<24 || len(rows) > 0 && len(title.fields) == len(rows[0].fields) &&
			(separator != ' ' || score >= 1<<20)) {
			score += 1 << 22
		}
		if score >= best {
			at, best = i, score
		}
	}
	return at
}

// isTimeHeading is false for a heading that spans other headings, like vmstat's ---timestamp---.
func isTimeHeading(name string) bool {
	return timeHeading.MatchString(name) && !strings.HasPrefix(name, "--")
}

// align makes the header as wide as the rows, or drops it if names and fields cannot be matched.
func (l *layout) align(rows []line) {
	widest := slices.MaxFunc(rows, func(a, b line) int { return len(a.fields) - len(b.fields) })
	if l.header == nil {
		l.width = len(rows[0].fields)
		return
	}
	if l.separator == ' ' && rows[0].timeAt >= 0 {
		l.header = spreadOverTime(l.header, rows[0], !slices.ContainsFunc(rows, rows[0].isProvedWholeBy))
		widest = rows[0]
	}
	l.width = len(l.header)
	tooMany := len(widest.fields) < l.width && widest.isRow()
	tooFew := len(widest.fields) > l.width && l.separator == ' ' && !l.endsInFreeText()
	if tooMany || tooFew {
		l.misaligned = fmt.Sprintf("the header has %d names for rows of %d fields", l.width, len(widest.fields))
		if tooFew {
			l.misaligned += " (a value with a space in it must be quoted)"
		}
	} else if l.separator == ' ' && !standsOver(l.header, widest) {
		l.misaligned = "the header's names do not stand one over each field"
	}
	if l.misaligned != "" {
		l.header, l.width = nil, len(widest.fields)
	}
}

// standsOver tells whether, in a header between spaces, the time's heading stands over the time and no
// other does.
func standsOver(header []string, row line) bool {
	if row.timeAt < 0 || isNumber(row.fields[row.timeAt]) && field(header, row.timeAt) != "" {
		return true // a large value may only look like a time
	}
	name := field(header, row.timeAt)
	if name == "" && row.timeAt > 0 || name != "" && !isTimeHeading(name) && slices.ContainsFunc(header, plainlyTime.MatchString) &&
		!clockHeading.MatchString(field(header, row.timeAt+1)) {
		return false
	}
	name = field(header, row.timeAt+1)
	return !timeOfDay.MatchString(field(row.fields, row.timeAt+1)) || timeOfDay.MatchString(row.fields[row.timeAt]) ||
		name == "" || isTimeHeading(name) || clockHeading.MatchString(name) || zoneField.MatchString(name) || likeZone.MatchString(name)
}

func (l *layout) endsInFreeText() bool {
	return l.separator == ' ' && len(l.header) > 0 && freeText.MatchString(l.header[len(l.header)-1])
}

// spreadOverTime adds empty names to a header between spaces, where a time takes more fields of a row
// than it has names. If a value maySplit into two fields, that could explain the count as well.
func spreadOverTime(header []string, row line, maySplit bool) []string {
	fields := 1
	for row.timeAt+fields < len(row.fields) && continuesTime(row.fields[row.timeAt+fields]) {
		fields++
	}
	lacking := len(row.fields) - len(header)
	if lacking > 0 && freeText.MatchString(header[len(header)-1]) {
		lacking = fields
		for _, name := range header[min(row.timeAt, len(header)):] {
			if lacking == 0 || !isTimeHeading(name) && !continuesTime(name) {
				break
			}
			lacking--
		}
	}
	at := row.timeAt + fields - lacking
	if lacking <= 0 || lacking > fields || at > len(header) || headsPartOfTime(header, row.timeAt, at) ||
		maySplit && mayHeadPartOfTime(header, row.timeAt, at) {
		return header
	}
	return slices.Insert(header, at, make([]string, lacking)...)
}

// mayHaveSplitValue tells whether two fields of a row between spaces could be one number, such as 1 234.
func (l line) mayHaveSplitValue() bool {
	for i := 1; i < len(l.fields); i++ {
		if isNumber(l.fields[i-1] + " " + l.fields[i]) {
			return true
		}
	}
	return false
}

// isProvedWholeBy tells whether another row has as many fields, none of which can be half a value.
func (l line) isProvedWholeBy(other line) bool {
	return len(other.fields) == len(l.fields) && !other.mayHaveSplitValue()
}

// mayHeadPartOfTime tells whether nothing shows that the name with some index heads a column after the time.
func mayHeadPartOfTime(header []string, timeAt, i int) bool {
	name := field(header, i)
	if i >= len(header)-1 || consistsOf(name, isFigureWord) {
		return false
	}
	return i == timeAt || !wholeTimeHeading.MatchString(header[i-1]) || headsZone(name) || continuesTime(name)
}

// headsPartOfTime tells whether the name with some index belongs over a time that begins at another, and so must not move.
func headsPartOfTime(header []string, timeAt, i int) bool {
	name := field(header, i)
	if i == timeAt {
		return plainlyTime.MatchString(name) || dateHeading.MatchString(name) || timeHeading.FindString(name) == name && name != ""
	}
	return dateHeading.MatchString(header[i-1]) && clockHeading.MatchString(name)
}
