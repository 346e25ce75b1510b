package wire

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"time"
)

// LoadZone returns the time zone of an IANA name, or UTC for none.
func LoadZone(name string) (*time.Location, error) {
	zone, err := time.LoadLocation(name)
	if err != nil || name == "Local" || name == "localtime" { // those would differ from node to node
		return nil, Invalidf("tz=%.60q is no time zone: give a name such as Europe/London or UTC", name)
	}
	return zone, nil
}

// Calendar cuts time at the midnights of a zone.
type Calendar struct {
	// A bucket has Count units: d for days, w for weeks from Monday, mo for months, or y for years.
	Count int
	Unit  string
	Zone  *time.Location
}

var (
	calendarStep  = regexp.MustCompile(`^([1-9][0-9]{0,3})(d|w|mo|y)$`)
	calendarNames = map[string]string{"day": "1d", "week": "1w", "month": "1mo", "year": "1y"}
)

// isCalendar tells whether a step follows the calendar. Without a zone, 1d, 1w and 1y are fixed durations.
func isCalendar(step, zone string) bool {
	parts := calendarStep.FindStringSubmatch(step)
	return calendarNames[step] != "" || parts != nil && (zone != "" || parts[2] == "mo")
}

// ParseCalendar reads a step such as day, week, month, year, 2w or 3mo, and the name of a zone.
func ParseCalendar(step, zone string) (c Calendar, err error) {
	parts := calendarStep.FindStringSubmatch(cmp.Or(calendarNames[step], step))
	if parts == nil {
		return c, Invalidf("%.60q is no calendar step: write day, week, month or year, or a number such as 3mo", step)
	}
	c.Count, _ = strconv.Atoi(parts[1])
	c.Unit = parts[2]
	c.Zone, err = LoadZone(zone)
	return c, err
}

// String spells the step.
func (c Calendar) String() string {
	step := strconv.Itoa(c.Count) + c.Unit
	for name, named := range calendarNames {
		if step == named {
			return name
		}
	}
	return step
}

// maxCalendarBuckets is over a century of days.
const maxCalendarBuckets = 40_000

// Edges returns the edges of the buckets of a range, from and to included. Buckets count from the beginning of the
// unit in which from lies, and the first and the last are cut to the range.
func (c Calendar) Edges(from, to int64) ([]int64, error) {
	first := time.UnixMilli(from).In(c.Zone)
	year, month, day := first.Date()
	months, days := 0, c.Count
	switch c.Unit {
	case "w":
		day, days = day-(int(first.Weekday())+6)%7, 7*c.Count
	case "mo":
		day, months, days = 1, c.Count, 0
	case "y":
		month, day, months, days = time.January, 1, 12*c.Count, 0
	}
	edges := []int64{from}
	for i := 1; len(edges) <= maxCalendarBuckets; i++ {
		edge := Reached(time.Date(year, month+time.Month(i*months), day+i*days, 0, 0, 0, 0, time.UTC), c.Zone)
		if edge >= to {
			return append(edges, to), nil
		}
		if edge > edges[len(edges)-1] { // a zone may have skipped a whole day
			edges = append(edges, edge)
		}
	}
	return nil, TooLargef("the range has over %d calendar buckets: shorten it, or lengthen the step",
		maxCalendarBuckets)
}

// instantsOf returns when a zone's clocks show a time, which is given as if in UTC: once, twice if they are put
// back over it, or never if they skip it. It also returns when they first show that time or a later one.
func instantsOf(wall time.Time, zone *time.Location) (instants []int64, reached int64) {
	const day = 24 * time.Hour // more than any zone's offset
	reached = MaxTime + int64(Day)
	for t := wall.Add(-day).In(zone); t.Before(wall.Add(day)); {
		_, offset := t.Zone()
		_, end := t.ZoneBounds()
		if !end.After(t) { // the offset lasts
			end = wall.Add(day)
		}
		switch at := wall.Add(-time.Duration(offset) * time.Second); {
		case at.Before(t):
			reached = min(reached, t.UnixMilli())
		case at.Before(end):
			instants, reached = append(instants, at.UnixMilli()), min(reached, at.UnixMilli())
		}
		t = end
	}
	return instants, reached
}

// Reached returns when a zone's clocks first show a time, which is given as if in UTC, or else skip past it.
func Reached(wall time.Time, zone *time.Location) int64 {
	_, reached := instantsOf(wall, zone)
	return reached
}

// parsePlainTime reads a month, a date, or a date and time without an offset, if the text is one of those.
func parsePlainTime(text string, zone *time.Location) (ms int64, ok bool, _ error) {
	for _, layout := range []string{time.DateOnly, "2006-01"} {
		if date, err := time.Parse(layout, text); err == nil {
			return Reached(date, zone), true, nil
		}
	}
	for _, layout := range []string{"2006-01-02T15:04:05", "2006-01-02T15:04", time.DateTime, "2006-01-02 15:04"} {
		wall, err := time.Parse(layout, text)
		if err != nil {
			continue
		}
		instants, _ := instantsOf(wall, zone)
		if len(instants) != 1 {
			return 0, true, fmt.Errorf("the clocks of %s change around %q, and show it %d times: "+
				"add the offset, as in 2027-01-05T14:00:00+01:00", zone, text, len(instants))
		}
		return instants[0], true, nil
	}
	return 0, false, nil
}
