package importer

import (
	"errors"
	"slices"
	"strings"
	"time"
)

// reports finds the day of rows that have only a time of day, in a file that may hold several of sysstat's
// reports, each with several tables. Every table begins at its report's start.
type reports struct {
	under *layout
	// tables has the days of each table of this report, by its header, and current those of the last row.
	tables  map[string]*days
	current *days
	// start is the day on which this report began and last that of the last row, both counted from the rows' date.
	start, last int
}

var (
	errTableAgain = errors.New("the table begins again with no title, so its rows may be of the same day or of another: " +
		"cut the file there, and import each part with its own --date")
	errTitleLeaps = errors.New("the date in the title above does not follow from --date and the rows before: " +
		"leave out --date, or cut the file there and import each part with its own")
)

// dayOf returns how many days after its date a row is. If isStated, that date is the first row's, and not that of each title.
func (r *reports) dayOf(c fields, at int64, clockOf func(string) (int64, error), isStated bool) (int, error) {
	l, before := c.under, r.under
	beginsAgain := false
	if l != before {
		if before == nil || l.title != before.title {
			if before != nil && isStated {
				passed, ok := daysBetween(before.titleDate, l.titleDate, r.last-r.start)
				if !ok {
					return 0, errTitleLeaps
				}
				r.start += passed
			}
			r.tables = map[string]*days{}
		}
		var name string
		if l.isSysstat {
			name = strings.Join(l.header, " ")
		}
		since, err := clockOf(l.since)
		hasStart := err == nil && l.since != ""
		if r.under, r.current = l, r.tables[name]; r.current == nil {
			r.current = &days{inOrder: l.isSysstat}
			r.tables[name] = r.current
			if hasStart && l.isSysstat {
				_, _ = r.current.of("", since) // the first time is never in doubt
			}
		} else {
			// A header amid a table has the time of the row before it, or of this one.
			beginsAgain = hasStart && l.headedAt == l.since && r.current.last != since && at < r.current.last
		}
	}
	day, err := r.current.of(c.machine, at)
	if err != nil {
		return 0, err
	}
	if before == nil && isStated {
		r.start = -day
	}
	if beginsAgain && r.start+day > r.last {
		return 0, errTableAgain
	}
	r.last = r.start + day
	return r.last, nil
}

// daysBetween returns the days from one title to the next, if the second is of the same day, or follows a report that ran so many days.
func daysBetween(first, second string, ran int) (int, bool) {
	for _, s := range dateSpellings {
		from, errFrom := time.Parse(s.layout, first)
		to, errTo := time.Parse(s.layout, second)
		if passed := int(to.Sub(from).Hours() / 24); errFrom == nil && errTo == nil && slices.Contains([]int{0, 1, ran, ran + 1}, passed) {
			return passed, true
		}
	}
	return 0, first == second
}
