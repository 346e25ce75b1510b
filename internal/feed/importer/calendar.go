package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

var (
	// calendarWord is a weekday or a month, perhaps with a year.
	calendarWord = regexp.MustCompile(`^([a-z]{2,})\.?([ -]\d+)?$`)
	plainClock   = regexp.MustCompile(`^\d\d?:(\d\d)(:\d\d)?( ?[ap]m)?$`)
	germanDays   = [...]string{"sonntag", "montag", "dienstag", "mittwoch", "donnerstag", "freitag", "samstag"}
)

// repeatsTime tells whether a column only shows a part of each row's time again, in whatever zone.
func (l *layout) repeatsTime(rows []line, column int) bool {
	repeats := false
	for _, r := range rows {
		text, times := strings.ToLower(field(r.fields, column)), meanings(strings.TrimSpace(l.date+" "+l.timeIn(r.fields)))
		if text == "" || times == nil {
			continue
		}
		if repeats = slices.ContainsFunc(times, func(t time.Time) bool { return isPartOf(text, t) }); !repeats {
			break
		}
	}
	return repeats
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
			return slices.ContainsFunc([]string{there.Weekday().String(), germanDays[there.Weekday()], there.Month().String()},
				func(name string) bool { return strings.HasPrefix(strings.ToLower(name), m[1]) })
		})
	}
	return slices.ContainsFunc(meanings(text), func(shown time.Time) bool { return shown.Sub(t).Abs() < 24*time.Hour+furthestZone })
}
