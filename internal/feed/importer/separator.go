package importer

import (
	"regexp"
	"slices"
	"strings"
)

// separators has the signs by the names that [Options.Separator] takes.
var separators = map[string]rune{"comma": ',', "semicolon": ';', "tab": '\t', "bar": '|', "space": ' '}

var (
	// commaInNumber begins a number that has a comma in it. An offset such as +0100 is no number, but -08 may be.
	commaInNumber = regexp.MustCompile(`^[-+−]?(0\d?|[1-9][\d.]*),\d`)
	commaInClock  = regexp.MustCompile(`\d:\d\d:\d\d,\d+$`)
)

// chooseSeparator returns the separator that is stated or found, and the lines of the top of a file.
func chooseSeparator(top string, o *Options) (separator rune, lines []line, err error) {
	if stated, ok := separators[o.Separator]; ok {
		return stated, splitLines(top, stated), nil
	}
	separator, lines = findSeparator(top)
	if separator != ',' || hasHeaderWithCommas(lines) {
		return separator, lines, nil
	}
	for _, l := range splitLines(top, ' ') {
		for i, text := range l.fields {
			hasDecimals := commaInNumber.MatchString(text) && isNumber(text) || commaInClock.MatchString(text) && isNumber(field(l.fields, i+1))
			if hasDecimals && l.isRow() && slices.ContainsFunc(lines, line.isRow) {
				return 0, nil, ask("line %d: the comma in %.40q may be a decimal sign, or part two columns: give --separator space or --separator comma",
					l.last, text).answer("spaces part the columns", "--separator", "space").answer("commas do", "--separator", "comma")
			}
		}
	}
	return separator, lines, nil
}

// hasHeaderWithCommas tells whether a line above the first row names each of its fields, and can be no title.
func hasHeaderWithCommas(lines []line) bool {
	first := firstRow(lines, ',')
	if first == len(lines) {
		return false
	}
	row := lines[first]
	return slices.ContainsFunc(lines[:first], func(l line) bool {
		names := l.names(',')
		return len(names) > 1 && len(l.fields) == len(row.fields) && !l.isComment() &&
			(plainlyTime.MatchString(field(names, row.timeAt)) || !strings.Contains(strings.Join(names, ""), " "))
	})
}

// findSeparator returns the separator that makes the most rows of the top of a file, and its lines.
func findSeparator(top string) (separator rune, lines []line) {
	if at := sysstatTitle.FindStringIndex(top[:min(len(top), 4096)]); at != nil && !sadfHeader.MatchString(top) {
		return ' ', splitLines(top, ' ')
	}
	best := 0
	// A comma may also be a decimal sign, and a space part of a time, so they lose a tie.
	for _, candidate := range ";\t|, " {
		split, rows, parted := splitLines(top, candidate), 0, 0
		for _, one := range split {
			if one.isRow() {
				rows++
			} else if len(one.fields) > 1 && !one.isComment() {
				parted++
			}
		}
		score := 2*rows + parted
		// Spaces part nearly any line. They win only if the other separator was in a few titles.
		if candidate == ' ' && (rows == 0 || slices.ContainsFunc(lines, line.isRow) || best >= rows+parted/2+1) {
			continue
		}
		if score > best || candidate == ' ' {
			separator, lines, best = candidate, split, score
		}
	}
	return separator, lines
}
