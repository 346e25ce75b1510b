package importer

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/model"
)

// Rows that have only a time of day pass midnight where that goes back. A silence of a whole day leaves no trace, so
// the days must be given: by a dated title above each of sysstat's tables, or by a first and a last that fit the midnights.

// days finds the day of such rows, in one file.
type days struct {
	under *layout
	// clocks has those of this report, and all those of the file.
	clocks map[clockKey]*clock
	all    []*clock
	// offset is the day on which the report began, counted from the rows' date.
	offset int
}

// clockKey names one of sysstat's tables, which all begin at their report's start, or else a machine.
type clockKey struct{ table, machine string }

// clock follows the times of day of rows that come oldest first.
type clock struct {
	machine               string
	first, last           int64
	midnights, restarts   int
	wentBack, leapt, runs bool
}

// clockSlack is the most by which clocks are put back.
const clockSlack = model.Hour

func (c *clock) advance(at int64, isOneDay bool) {
	if !c.runs {
		c.first, c.last, c.runs = at, at, true
	}
	step := at - c.last
	if step < -clockSlack && (!isOneDay || step <= -model.Day/2) {
		c.midnights++
	}
	c.last, c.wentBack, c.leapt = at, c.wentBack || step < 0, c.leapt || step > model.Day/2
}

var errSeveralTitles = errors.New("--date cannot stand for titles with several dates: " +
	"leave it out, and give --date-order if that is asked for; or cut the file there, and import each part with its own --date")

// of returns how many days after its date a row is. timeOf reads a time of day.
func (d *days) of(row fields, at int64, timeOf func(string) (int64, error), o *Options) (int, error) {
	l, before := row.under, d.under
	if before == nil || l.title != before.title {
		if before != nil && o.Date != "" && l.titleDate != before.titleDate {
			return 0, errSeveralTitles
		}
		d.clocks = map[clockKey]*clock{}
	}
	d.under = l
	key := clockKey{machine: row.machine}
	if l.isSysstat {
		key = clockKey{table: strings.Join(l.header, " ")}
	}
	c := d.clocks[key]
	if c == nil {
		key.machine = strings.Clone(key.machine)
		c = &clock{machine: cmp.Or(key.machine, "the table")}
		d.clocks[key], d.all = c, append(d.all, c)
	}
	if l.isSysstat && l != before {
		if goesOn := c.passHeader(l, at, timeOf); !goesOn && o.LastDate == "" {
			return 0, errors.New("the table begins again with no title, so its rows may be of any day: " +
				"give the days of the first and the last row with --date FIRST..LAST, or cut the file there")
		}
	}
	c.advance(at, !l.isSysstat && o.LastDate == o.Date)
	if !l.isSysstat && o.LastDate != o.Date && c.wentBack && c.leapt && c.midnights == 0 {
		return 0, errors.New("the rows have only times of day, and their order does not tell on which day this one is: " +
			"put the date in each row, or sort each machine's rows oldest first")
	}
	if before == nil && o.Date != "" { // that is the day of the first row, and not of the title
		d.offset = -c.midnights
	}
	return d.offset + c.midnights, nil
}

// passHeader moves on to a header of sysstat's, and tells whether the last title still dates the rows under it. It does for
// a day, at a header that follows a restart or has the time of a row beside it.
func (c *clock) passHeader(l *layout, next int64, timeOf func(string) (int64, error)) bool {
	orNext := func(text string) int64 {
		if at, err := timeOf(text); err == nil && text != "" {
			return at
		}
		return next
	}
	headed := orNext(l.headedAt)
	if !c.runs {
		c.advance(orNext(l.since), false)
		c.restarts = l.restarts
		return true
	}
	// A table that begins again within the hour only repeats rows.
	follows := headed == c.last || headed == next || l.restarts != c.restarts || headed == c.first
	c.advance(headed, false)
	c.restarts = l.restarts
	return follows && int64(c.midnights)*model.Day+headed < c.first+model.Day
}

// confirm checks the midnights that were found against the last day.
func (d *days) confirm(o *Options) error {
	if d.under == nil || d.under.isSysstat && o.LastDate == "" {
		return nil
	}
	first, _ := time.Parse(time.DateOnly, o.Date)
	for _, c := range d.all {
		last := first.AddDate(0, 0, d.offset+c.midnights).Format(time.DateOnly)
		if o.LastDate == "" {
			return ask("the rows have only times of day, which cannot show a day without rows: give the last row's day too, with --date FIRST..LAST").
				answer("the last row is of "+last, "--date", o.Date+".."+last)
		} else if last != o.LastDate {
			return fmt.Errorf("by the midnights that they pass, the rows of %s end on %s, and not on %s as --date says: "+
				"put the date in each row, or import each day or machine with its own --date", c.machine, last, o.LastDate)
		}
	}
	return nil
}
