package importer

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/model"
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
	// spellings are those that the titles' dates may have, once --date has needed them.
	spellings []spelling
}

var (
	errTableAgain = errors.New("the table begins again with no title, so its rows may be of the same day or of another: " +
		"cut the file there, and import each part with its own --date")
	errTitleOrder = errors.New("the date in the title above may have the day or the month first: give --date-order")
	errTitleLeaps = errors.New("the date in the title above does not follow from --date and the rows before: " +
		"leave out --date, or cut the file there and import each part with its own")
)

// dayOf returns how many days after its date a row is. With --date, that date is the first row's, and not that of each title.
func (r *reports) dayOf(c fields, at int64, clockOf func(string) (int64, error), o *Options) (int, error) {
	l, before, isStated := c.under, r.under, o.Date != ""
	beginsAgain := false
	if l != before {
		if before == nil || l.title != before.title {
			if before != nil && isStated {
				passed, err := r.daysBetween(before.titleDate, l.titleDate, r.last-r.start, o)
				if err != nil {
					return 0, err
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
			// After a restart that follows the last row, the table goes on.
			if restart, err := clockOf(l.restartedAt); err == nil && l.restartedAt != "" && restart > r.current.last &&
				(since-restart+model.Day)%model.Day <= model.Hour {
				beginsAgain = false
			}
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
func (r *reports) daysBetween(first, second string, ran int, o *Options) (int, error) {
	if first == second {
		return 0, nil
	}
	if r.spellings == nil {
		r.spellings = titleSpellings(first, o)
	}
	var found []int
	for _, s := range r.spellings {
		from, errFrom := parseTitleDate(s, first)
		if to, errTo := parseTitleDate(s, second); errFrom == nil && errTo == nil {
			found = append(found, int(to.Sub(from).Hours()/24))
		}
	}
	switch found = slices.Compact(found); {
	case len(found) > 1:
		return 0, errTitleOrder
	case len(found) == 0 || !slices.Contains([]int{0, 1, ran, ran + 1}, found[0]):
		return 0, errTitleLeaps
	}
	return found[0], nil
}

// titleSpellings returns the ways to read the first title's date that agree best with --date and --date-order.
func titleSpellings(date string, o *Options) []spelling {
	excluded := ordersOtherThan(o.DateOrder)
	stated, _ := (&timeReader{zone: time.UTC, excluded: excluded}).read(o.Date)
	left := dateSpellings
	for _, isUnlikely := range []func(spelling) bool{
		func(s spelling) bool {
			t, err := parseTitleDate(s, date)
			return err != nil || time.UnixMilli(stated.at).Sub(t).Abs() > 24*time.Hour
		},
		func(s spelling) bool { return s.order&excluded != 0 },
		func(s spelling) bool { return s.order == yearFirst },
		func(s spelling) bool { return s.order == monthFirst && strings.Contains(date, ".") },
	} {
		if fewer := slices.DeleteFunc(slices.Clone(left), isUnlikely); len(fewer) > 0 {
			left = fewer
		}
	}
	return left
}

// parseTitleDate reads a title's date, whatever its locale puts between three numbers.
func parseTitleDate(s spelling, date string) (time.Time, error) {
	if parts := strings.FieldsFunc(date, func(r rune) bool { return r < '0' || r > '9' }); len(parts) == 3 {
		date = strings.Join(parts, "/")
	}
	return time.Parse(s.layout, date)
}
