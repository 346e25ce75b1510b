package importer

import (
	"bufio"
	"cmp"
	"io"
	"regexp"
	"strings"
)

// sarClock is the time that begins a line of sar's. Some locales add AM or PM, the zone, or both.
const sarClock = `^\d\d?:\d\d:\d\d;([^;\d]{1,4};)?(([A-Z]{3,5}|[-+]\d\d(\d\d)?);)?`

var (
	// sysstatTitle is the first line of sar and its kin. The date follows the machine's name.
	sysstatTitle = regexp.MustCompile(`(?m)^Linux\s+\S+\s+\(.*?\)\s+(\S+(?: \d\S*)*).*CPU\)\s*$`)
	sadfHeader   = regexp.MustCompile(`(?m)^# hostname;interval;timestamp;`)
	// toolTitle is a line of sysstat's or vmstat's above a header.
	toolTitle = regexp.MustCompile(`^(Linux\s.*CPU\)\s*$|procs\s+-+memory)`)
	// sarEvent and sadfEvent are lines of sysstat's that have a time, and are no rows. Their fields are joined by semicolons.
	sarEvent  = regexp.MustCompile(`(^|;)LINUX[-;]RESTART|` + sarClock + `(COM(;|$)|RESTART(;\D*)?$)`)
	sadfEvent = regexp.MustCompile(`^[^;]*;-1;[^;]*;COM( |;|$)`)
)

func (l line) isEvent() bool {
	if l.timeAt < 0 {
		return false
	}
	text := strings.Join(l.fields, ";")
	return sarEvent.MatchString(text) || sadfEvent.MatchString(text)
}

// isBanner tells whether the line is sysstat's first, which has the date.
func (l line) isBanner() bool {
	return strings.HasPrefix(l.fields[0], "Linux") && strings.HasSuffix(l.fields[len(l.fields)-1], "CPU)")
}

// noteDate takes the date from sysstat's title, for rows that have only a time of day.
func (l *layout) noteDate(title line, o *Options) {
	if !title.isBanner() {
		return
	}
	l.isSysstat, l.since = true, ""
	if m := sysstatTitle.FindStringSubmatch(strings.Join(title.fields, " ")); m != nil {
		l.title, l.titleDate, l.date = l.title+1, m[1], cmp.Or(o.Date, m[1])
	}
}

// noteStart takes the time at which sar began from its first header. The title has the date of that time.
func (l *layout) noteStart(header line) {
	l.headedAt = header.clock()
	l.since = cmp.Or(l.since, l.headedAt)
}

// clock returns the time of day with which a line begins, if any.
func (l line) clock() string {
	switch {
	case !timeOfDay.MatchString(l.fields[0]):
		return ""
	case meridiem.MatchString(field(l.fields, 1)):
		return l.fields[0] + " " + l.fields[1]
	}
	return l.fields[0]
}

// seekTable reads on to the first of sysstat's tables that has a column. It returns the text from
// there, under the last title, and how many lines that leaves out. The text is nil if there is no such table.
func seekTable(text *bufio.Reader, column string) (_ io.Reader, skipped int) {
	var title string
	for ; ; skipped++ {
		raw, err := text.ReadSlice('\n')
		if err != nil {
			return nil, 0
		}
		one := string(raw)
		names := strings.Fields(one)
		if strings.HasPrefix(one, "Linux") {
			title = one
			continue
		} else if sadfHeader.MatchString(one) {
			names = strings.Split(strings.TrimSpace(strings.ReplaceAll(one, "[...]", "")), ";")
		}
		if len(named(names, column)) > 0 {
			return io.MultiReader(strings.NewReader(title+one), text), skipped - strings.Count(title, "\n")
		}
	}
}
