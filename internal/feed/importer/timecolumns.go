package importer

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

var (
	timeOfDay = regexp.MustCompile(`^\d\d?:\d\d`)
	meridiem  = regexp.MustCompile(`(?i)^[ap]\.? ?m\.?$`)
	// zoneField is an offset that no ordinary value looks like, a place, or a common abbreviation.
	zoneField = regexp.MustCompile(`^((UTC|GMT)?(\+\d\d:?|-0\d:?|-1[0-2]:)(00|30|45)|` +
		`(Africa|America|Antarctica|Asia|Atlantic|Australia|Etc|Europe|Indian|Pacific|US)/[\w/+-]+|` +
		`Z|UTC|GMT|[CEWM]ES?T|(A[CEWK]|NZ|[ACEHIMNP])[SD]T|[BJKG]ST|MSK|SAST|[CEW]AT|HKT|SGT|PKT|WIB|BRT|ART|ICT|PHT)$`)
	// likeZone is a field that could be a zone as well as a word or a value.
	likeZone = regexp.MustCompile(`^([A-Z]{2,4}[TZ]|WITA|(UTC|GMT)[-+]\d.*|(\+\d\d|-0\d)(00|30|45)?|-1[0-2]00)$`)
	// likeOffset is a number of hours, minutes or seconds by which a zone could differ from UTC.
	likeOffset = regexp.MustCompile(`^[-+]?(1?\d([.,](0+|50*|75))?|\d{1,4}0|\d\d?:\d\d(:00)?)$`)
	// likeHalfDay could be AM or PM in some language.
	likeHalfDay = regexp.MustCompile(`^([\pL.]{1,2}|[\pL.]{1,6}\.)$`)
	twelveHours = regexp.MustCompile(`(^|[ T])(0?[1-9]|1[0-2]):\d\d(:\d\d([.,]\d+)?)?$`)
	partOfDate  = regexp.MustCompile(`^\W?(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec|\d{1,4}[-/]\w{1,3}[-/]\d{1,4})\W?$`)
	// plainlyTime heads the time of a row, and no other time or count of seconds.
	plainlyTime    = regexp.MustCompile(`(?i)^_*(time|date|unix|epoch|stamp|ts|t)([ _/]?(time|stamp|utc|[mun]?s|sec))*_*( ?[(\[,].*)?$`)
	instantHeading = regexp.MustCompile(`(?i:stamp|epoch|unix|(^|[ _])(at|ts|date|when)$)|\p{Ll}At$`)
	clockHeading   = regexp.MustCompile(`(?i)^(time([ _]of[ _]day)?|clock|hours?|hh.*|uhrzeit|zeit|heure|hora)( ?[(\[,].*)?$`)
	zoneHeading    = regexp.MustCompile(`(?i)^(tz.*|time[ _]?zone.*|(utc|gmt)[ _]?off(set)?.*|am[ _/]?pm)$`)
	// mayHeadZone has other meanings too. It takes whole words, also in camel case.
	mayHeadZone = regexp.MustCompile(`(?i:offset|(^|\PL|time|zeit|local|utc|gmt)(zone|tz)s?($|[^\pL\d]|name|id))|` +
		`\p{Ll}(Zone|T[Zz])($|\D)|^([Zz]one|[Tt]z)\p{Lu}`)
	// plainWord is like a zone only by its capitals, unless it is a rareZone.
	plainWord = regexp.MustCompile(`^[A-Z]+$`)
	rareZone  = regexp.MustCompile(`^([MOW]ES?Z|(AZ|BR|CHA|CL|FJ|IR|LH|PY|UY|I|S)[SD]T|(AF|ALM|AM|AZ|BN|BO|BT|CL|CO|CV|EC|FJ|KG|` +
		`MM|MU|MV|MY|NP|PE|PG|PY|RE|SC|SR|TJ|TM|TR|UY|UZ|VE|YEK|HAS|HAD|WAS|WI|NOV|OMS|KRA|IRK|YAK|VLA|MAG|SAM|ULA)T|WITA)$`)
)

// continuesTime tells whether a field could be a later part of the time before it.
func continuesTime(field string) bool {
	return timeOfDay.MatchString(field) || meridiem.MatchString(field) || zoneField.MatchString(field)
}

func (l *layout) findTime(rows []line) ([]int, error) {
	found := l.columnsWhere(rows, couldBeTime)
	dates := l.columnsWhere(rows, func(field string) bool { return couldBeTime(field) && !isNumber(field) })
	clocks := l.columnsWhere(rows, timeOfDay.MatchString)
	if dates == nil && clocks != nil && (found == nil || l.date != "") {
		found = clocks[:1]
	}
	var headed []int
	for i, name := range l.header {
		if len(found) > 1 && !plainlyTime.MatchString(name) {
			continue
		}
		if isTimeHeading(name) && l.isFree(i) && (len(found) == 0 || slices.Contains(found, i)) {
			headed = append(headed, i)
		}
	}
	switch {
	case headed != nil:
		found = headed
	case dates != nil:
		found = dates
	case len(found) > 1:
		// A large value looks like Unix time. Only a field that can be none tells them apart.
		others := l.columnsWhere(rows, func(field string) bool { return isNumber(field) && !couldBePast(field) })
		found = slices.DeleteFunc(found, func(i int) bool { return slices.Contains(others, i) })
	}
	if len(found) != 1 {
		return nil, l.unclearTime()
	}
	return found, nil
}

func (l *layout) unclearTime() error {
	return fmt.Errorf("cannot tell which column holds the time: name it with --time-column; %s", l.describe())
}

// hasRivalTime tells whether a column of Unix times disagrees with dates that no heading calls the time.
// A large figure is no rival: it is far from the dates, and has no heading of a time. Nor is one that stands still.
func (l *layout) hasRivalTime(rows []line, o *Options) bool {
	if plainlyTime.MatchString(field(l.header, l.times[0])) || l.date != "" || l.timeHas(rows, isUnixTime) {
		return false
	}
	return slices.ContainsFunc(l.columnsOf(rows, func(field string) bool { return isNumber(field) && couldBePast(field) }), func(i int) bool {
		name := field(l.header, i)
		isNear, differs, moves := true, false, len(rows) == 1
		dates := timeReader{zone: o.Zone, excluded: ordersOtherThan(o.DateOrder), takesOffsets: true}
		if z := zoneInHeading(field(l.header, l.times[0])); z.isFixed {
			dates.headed = z
		}
		for _, r := range rows {
			unix, err := (&timeReader{zone: o.Zone}).read(field(r.fields, i))
			if err != nil {
				continue
			}
			moves = moves || field(r.fields, i) != field(rows[0].fields, i)
			date, err := dates.read(l.timeIn(r.fields))
			if err != nil { // the order of the date is not known yet, so any recent time may be near
				date.at, differs = time.Now().UnixMilli(), true
			}
			apart := time.Duration(max(unix.at-date.at, date.at-unix.at)) * time.Millisecond
			isNear, differs = isNear && apart < 366*24*time.Hour, differs || apart >= time.Minute && unix.at != date.again
		}
		return differs && moves && (isNear || instantHeading.MatchString(name))
	})
}

func couldBePast(field string) bool {
	t, err := (&timeReader{zone: noZone, takesOffsets: true}).read(field)
	return errors.Is(err, errUndecided) || err == nil && t.at <= time.Now().Add(futureSlack).UnixMilli()
}

// timeHas tells whether some part of some row's time passes a test.
func (l *layout) timeHas(rows []line, test func(string) bool) bool {
	return slices.ContainsFunc(rows, func(r line) bool {
		return slices.ContainsFunc(l.times, func(i int) bool { return test(field(r.fields, i)) })
	})
}

// columnsOf returns the open columns that have some text, all of which passes a test.
func (l *layout) columnsOf(rows []line, test func(string) bool) []int {
	unlike := l.columnsWhere(rows, func(field string) bool { return field != "" && !test(field) })
	return slices.DeleteFunc(l.columnsWhere(rows, func(field string) bool { return field != "" }),
		func(i int) bool { return slices.Contains(unlike, i) })
}

func (l *layout) followsTime(i int) bool { return i == l.times[len(l.times)-1]+1 }

// completeTime adds the columns that hold the rest of the time: its time of day, AM or PM, zone, and a
// date in words. Unless the columns were named, it refuses a column that may or may not be part of it.
func (l *layout) completeTime(rows []line, wereNamed bool) error {
	for _, part := range []struct {
		what string
		add  func([]line, bool) (doubtful int)
	}{{"time of day", l.addClock}, {"AM or PM", l.addHalfDay}, {"zone", l.addZone}} {
		if i := part.add(rows, wereNamed); i >= 0 && !wereNamed {
			return fmt.Errorf("column %d may hold the times' %s: name each column of the time with --time-column, "+
				"that one too if it does; %s", i+1, part.what, l.describe())
		}
	}
	if !l.timeHas(rows, timeOfDay.MatchString) || l.timeHas(rows, couldBeTime) || len(l.times) > 3 || l.addDateInWords(rows[0]) {
		l.date = ""
	} else if dated := l.columnsOf(rows, partOfDate.MatchString); len(dated) > 0 {
		return fmt.Errorf("column %d has a part of a date, but no whole date is understood: "+
			"write it like 2024-01-31, or name each column of the time with --time-column", dated[0]+1)
	} else if l.date == "" {
		return errors.New("the rows have times of day, and no date: give the days of the first and the last row with --date FIRST..LAST")
	}
	return nil
}

// hasClock tells whether a time is more than a date.
func hasClock(field string) bool {
	return strings.Contains(field, ":") || len(field) > 8 && isNumber(field)
}

func (l *layout) addClock(rows []line, wereNamed bool) (doubtful int) {
	if l.timeHas(rows, hasClock) {
		return -1
	}
	clocks := l.columnsWhere(rows, timeOfDay.MatchString)
	// Beside rows that share a date, a clock is hardly a duration.
	sharesDate := len(rows) > 1 && field(rows[0].fields, l.times[0]) == field(rows[1].fields, l.times[0]) && len(clocks) == 1
	for _, i := range clocks {
		name := field(l.header, i)
		if clockHeading.MatchString(name) || plainlyTime.MatchString(name) ||
			l.followsTime(i) && (name == "" || sharesDate && !wereNamed) {
			l.times = append(l.times, i)
			return -1
		}
	}
	for _, i := range l.columnsOf(rows, isQuantity) {
		if slices.Contains(clocks, i) || clockHeading.MatchString(field(l.header, i)) && !l.mustBeValue(rows) {
			return i
		}
	}
	return -1
}

// mustBeValue tells whether only one column is left, and the values have none yet.
func (l *layout) mustBeValue(rows []line) bool {
	return l.value < 0 && len(l.columnsWhere(rows, func(field string) bool { return field != "" })) < 2
}

func (l *layout) addHalfDay(rows []line, wereNamed bool) (doubtful int) {
	if slices.ContainsFunc(rows, func(r line) bool { return !twelveHours.MatchString(l.timeIn(r.fields)) }) {
		return -1
	}
	for _, i := range l.columnsOf(rows, meridiem.MatchString) {
		if !wereNamed || l.followsTime(i) || zoneHeading.MatchString(field(l.header, i)) {
			l.times = append(l.times, i)
			return -1
		}
	}
	for _, i := range l.columnsOf(rows, likeHalfDay.MatchString) {
		if l.followsTime(i) && field(l.header, i) == "" {
			return i
		}
	}
	return -1
}

func (l *layout) addZone(rows []line, _ bool) (doubtful int) {
	// Unix time, and a time with a zone, mean the same whatever another column says.
	if l.timeHas(rows, func(field string) bool {
		return isUnixTime(field) || offsetEnd.MatchString(field) || strings.HasSuffix(field, "Z") ||
			zoneName.MatchString(field) || zoneField.MatchString(field)
	}) {
		return -1
	}
	zones, utc := l.columnsOf(rows, zoneField.MatchString), l.columnsOf(rows, func(field string) bool { return field == "UTC" })
	for _, i := range l.columnsWhere(rows, zoneField.MatchString) {
		name := field(l.header, i)
		if l.followsTime(i) || zoneHeading.MatchString(name) || mayHeadZone.MatchString(name) || slices.Contains(utc, i) {
			l.times = append(l.times, i)
			return -1
		}
	}
	if l.mustBeValue(rows) {
		return -1
	}
	numeric := l.columnsWhere(rows, isNumber)
	alike, offsets := l.columnsOf(rows, likeZone.MatchString), l.columnsOf(rows, likeOffset.MatchString)
	words := l.columnsOf(rows, func(field string) bool {
		return plainWord.MatchString(field) && !rareZone.MatchString(field) && !zoneField.MatchString(field)
	})
	for _, i := range l.columnsWhere(rows, func(field string) bool { return field != "" }) {
		name := field(l.header, i)
		if slices.Contains(zones, i) || zoneHeading.MatchString(name) || slices.Contains(offsets, i) && mayHeadZone.MatchString(name) ||
			slices.Contains(alike, i) && (l.followsTime(i) || name == "" || mayHeadZone.MatchString(name) ||
				!slices.Contains(numeric, i) && !slices.Contains(words, i)) {
			return i
		}
	}
	return -1
}

// addDateInWords widens a time of day to the longest run of fields around it that is a date and a time.
func (l *layout) addDateInWords(row line) bool {
	const mostFields = 7
	for size := mostFields; size > 1; size-- {
		for from := max(slices.Max(l.times)-size+1, 0); from <= l.times[0] && from+size <= min(len(row.fields), l.width); from++ {
			var run []int
			for i := from; i < from+size && (l.isOpen(i) || slices.Contains(l.times, i)); i++ {
				run = append(run, i)
			}
			text := strings.Join(row.fields[from:from+size], " ")
			if _, name := tidy(text); len(run) == size && couldBeTime(text) && (name == "" || zoneField.MatchString(name)) {
				l.times = run
				return true
			}
		}
	}
	return false
}
