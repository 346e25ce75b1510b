package importer

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/model"
)

var (
	// calendarWord is a weekday or a month, perhaps with a day or a year. Fr is one, and FR a country.
	calendarWord    = regexp.MustCompile(`^([A-Z][a-z]|[A-Za-z]{3,})\.?(?:[ -](\d+))?$`)
	calendarHeading = regexp.MustCompile(`(?i)^((week)?day([ _]?(of[ _]?week|name|type))?|dow|wochentag|month([ _]?name)?|monat)$`)
	plainClock      = regexp.MustCompile(`(?i)^\d\d?:(\d\d)(:\d\d)?( ?[ap]m)?$`)
	germanDays      = [...]string{"sonntag", "montag", "dienstag", "mittwoch", "donnerstag", "freitag", "samstag"}
)

// repeatsTime tells whether a column only shows a part of each row's time again, in whatever zone.
func (l *layout) repeatsTime(rows []line, column int) bool {
	repeats := false
	for _, r := range rows {
		text, times := field(r.fields, column), l.timesOf(r.fields)
		if text == "" || times == nil {
			continue
		}
		if l.isHeadedCalendar(column) {
			text = strings.ToUpper(text[:1]) + strings.ToLower(text[1:])
		}
		if repeats = isPartOfAny(text, times); !repeats {
			break
		}
	}
	return repeats
}

func (l *layout) isHeadedCalendar(column int) bool {
	return calendarHeading.MatchString(field(l.header, column))
}

// calendarColumn follows a column that began by showing a part of the time, as a name can by chance.
type calendarColumn struct {
	// first stands for every text that agrees with its row's time.
	first string
	// last is the text of the row before.
	last       string
	lastAgreed bool
	// recent are the latest texts that agreed, each with the time at which it came up.
	recent []shownAt
}

type shownAt struct {
	hash uint64
	at   int64
}

// takesTurns notes that a text comes up, and tells whether it is back sooner than any part of the time is.
func (c *calendarColumn) takesTurns(text string, t time.Time) (does bool) {
	const remembered, soonest = 16, 20 * model.Hour
	now := shownAt{maphash.String(labelSeed, text), t.UnixMilli()}
	if i := slices.IndexFunc(c.recent, func(s shownAt) bool { return s.hash == now.hash }); i >= 0 {
		from, to, between := min(c.recent[i].at, now.at), max(c.recent[i].at, now.at), c.recent[len(c.recent)-1].at
		does = to-from < soonest && from < between && between < to
		c.recent = slices.Delete(c.recent, i, i+1)
	}
	c.recent = append(c.recent[max(len(c.recent)-remembered, 0):], now)
	return does
}

// label returns the text by which a row's field may name a series.
func (c *calendarColumn) label(l *layout, record []string, text string) string {
	if text == "" && !calendarWord.MatchString(c.first) { // a second time may be left out
		return c.first
	}
	if text != c.last {
		times := l.timesOf(record)
		c.last, c.lastAgreed = strings.Clone(text), isPartOfAny(text, times) && !c.takesTurns(text, times[0])
	}
	if !c.lastAgreed {
		return text
	}
	c.first = cmp.Or(c.first, c.last)
	return c.first
}

func (l *layout) timesOf(record []string) []time.Time {
	return meanings(strings.TrimSpace(l.date + " " + l.timeIn(record)))
}

// meanings returns the times that a text stands for under each order of dates.
func meanings(text string) (times []time.Time) {
	for _, order := range orderNames {
		if t, err := (&timeReader{zone: time.UTC, excluded: ordersOtherThan(order)}).read(text); err == nil {
			times = append(times, time.UnixMilli(t.at).UTC())
		}
	}
	return times
}

func isPartOfAny(text string, times []time.Time) bool {
	return slices.ContainsFunc(times, func(t time.Time) bool { return isPartOf(text, t) })
}

func isPartOf(text string, t time.Time) bool {
	const furthestZone = 14 * time.Hour
	if m := plainClock.FindStringSubmatch(text); m != nil { // zones differ by quarters of an hour
		return slices.ContainsFunc([]int{0, 15, 30, 45}, func(ahead int) bool { return m[1] == fmt.Sprintf("%02d", (t.Minute()+ahead)%60) })
	}
	if meridiem.MatchString(text) {
		return true
	}
	if m := calendarWord.FindStringSubmatch(text); m != nil {
		return slices.ContainsFunc([]time.Time{t, t.Add(-furthestZone), t.Add(furthestZone)}, func(there time.Time) bool {
			if m[2] != "" && !slices.ContainsFunc([]string{"2", "02", "06", "2006"}, func(part string) bool { return m[2] == there.Format(part) }) {
				return false
			}
			return slices.ContainsFunc([]string{there.Weekday().String(), germanDays[there.Weekday()], there.Month().String()},
				func(name string) bool { return strings.HasPrefix(strings.ToLower(name), strings.ToLower(m[1])) })
		})
	}
	return slices.ContainsFunc(meanings(text), func(shown time.Time) bool { return shown.Sub(t).Abs() < 24*time.Hour+furthestZone })
}
