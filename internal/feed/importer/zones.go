package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Times without an offset get their zone from their heading or from an option, and never from a title, comment or remark.

// noZone stands for a zone that was not given. Times are read by it as in UTC, but only to find what else is lacking.
var noZone = time.FixedZone("UTC", 0)

// headedZone is what the heading of the times says of their zone.
type headedZone struct {
	// text is empty if the heading is plain. Otherwise it states the zone if isFixed, or else is not understood.
	text string
	// offset is the milliseconds by which the clock is ahead of UTC, if isFixed.
	offset  int64
	isFixed bool
}

var (
	word      = regexp.MustCompile(`\p{Lu}+\p{Ll}*|[\pL\pM]+|\pN+|[+−±]`)
	camelCase = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
	bracketed = regexp.MustCompile(`[(\[].*`)
	// timeWord says that a column holds times, or how they are written.
	timeWord = regexp.MustCompile(`(?i)^((date)?time(stamp)?|date|stamp|ts|ds|when|at|on|of|the|and|day|week|month|clock|hour|epoch|unix|` +
		`start|begin|end|stop|period|interval|(sampl|measur|record|collect|creat|observ|updat|generat|receiv|insert|upload|poll|logg?)(ed?)?|` +
		`reading|event|taken|seen|` +
		`(uhr)?zeit(stempel|punkt)?|datum|heure|horodatage|fecha|hora|` +
		`y+|m+|d+|h+|s+|f+|j+|t+|yyyymmdd|hhmm(ss)?|[mnu]s|(milli)?sec(onds?)?|am|pm|iso|8601|rfc|3339)$`)
	statedOffset = regexp.MustCompile(`(?i)(?:^|UTC ?|GMT ?|[ (\[])([-+−])(\d\d?)(?::?(\d\d))?(?:$|[)\]])`)
	statedUTC    = regexp.MustCompile(`(?i)(^|[^\pL])(utc|gmt|z|zulu)($|[^\pL])`)
	// mentionOfUTC has a denial, a slash before another name, or a sign and hours.
	mentionOfUTC = regexp.MustCompile(`(?i)(no[nt]?[ _-]?)?(?:utc|gmt)(?:(/)|[ _]*(?:(\+|plus|_)|[−\p{Pd}]|minus) *(\d\d?))?`)
	noteHeading  = regexp.MustCompile(`(?i)^(notes?|comments?|remarks?|events?|info|description|bemerkung|kommentar)$`)
	// signedClock is a time of day with what may be an offset.
	signedClock = regexp.MustCompile(`:\d\d(\.\d+)? ?-\d|(^|[\s(])-\d\d:?\d\d\b`)
)

func consistsOf(text string, isKnown func(word string) bool) bool {
	return !slices.ContainsFunc(word.FindAllString(text, -1), func(w string) bool { return !isKnown(w) })
}

func zoneInHeading(heading string) headedZone {
	text := camelCase.ReplaceAllString(heading, "$1 $2")
	if m := statedOffset.FindStringSubmatch(text); m != nil && consistsOf(strings.Replace(text, m[0], " ", 1), timeWord.MatchString) {
		hours, _ := strconv.ParseInt(m[2], 10, 64)
		minutes, _ := strconv.ParseInt("0"+m[3], 10, 64)
		z := headedZone{text: heading, offset: (60*hours + minutes) * 60_000, isFixed: hours <= 14 && minutes < 60}
		if m[1] != "+" {
			z.offset = -z.offset
		}
		return z
	}
	switch {
	case consistsOf(text, timeWord.MatchString):
		return headedZone{}
	case consistsOf(statedUTC.ReplaceAllString(text, " "), timeWord.MatchString):
		return headedZone{text: "UTC", isFixed: true}
	}
	return headedZone{text: heading}
}

// headsZone tells whether a later column of the time has its zone, or AM and PM.
func headsZone(name string) bool {
	return zoneHeading.MatchString(name) || mayHeadZone.MatchString(name)
}

// noteZone takes the zone of the times from a header or a row of units.
func (l *layout) noteZone(names []string) {
	var found headedZone
	for k, i := range l.times {
		name := field(names, i)
		if k > 0 && headsZone(name) {
			continue
		}
		if z := zoneInHeading(name); z.text != "" && (found.text == "" || found.isFixed) {
			z.isFixed = z.isFixed && (found.text == "" || z.offset == found.offset)
			found = z
		}
	}
	l.zone = cmp.Or(found, l.zone)
}

func askZone(hasUsualZone bool) error {
	lack := "the times have no zone: give --timezone or set LACUNA_TIMEZONE"
	if hasUsualZone {
		lack = "the heading of the times may name a zone, so LACUNA_TIMEZONE does not apply: give --timezone"
	}
	return ask("%s, with UTC or a place such as Europe/Berlin", lack).
		answer("the times are in UTC", "--timezone", "UTC").answer("the times are in this computer's zone", "--timezone", "Local")
}

// check tells whether a clock's time, parsed as UTC, can be read by the heading and by the zone of --timezone.
func (z headedZone) check(clock time.Time, zone *time.Location) error {
	// A header outlasts a change of the clocks, so what the place has in either season will do.
	var names []string
	var offsets []int
	for _, months := range []int{0, -4, -8} {
		name, offset := clock.Add(-time.Duration(z.offset)*time.Millisecond).AddDate(0, months, 0).In(zone).Zone()
		names, offsets = append(names, name), append(offsets, offset)
	}
	isOtherName := func(name string) bool {
		return zoneField.MatchString(name) && !statedUTC.MatchString(name) && !slices.Contains(names, name) && !strings.ContainsAny(names[0], "+-")
	}
	isOtherOffset := func(m []string) bool {
		hours, _ := strconv.Atoi(m[4])
		if m[3] == "" {
			hours = -hours
		}
		if m[2] == "" && m[4] == "" {
			return m[1] == "" && offsets[0] != 0
		}
		return !slices.ContainsFunc(offsets, func(offset int) bool { return offset/3600 == hours })
	}
	switch {
	case zone == noZone || z.text == "UTC":
	case !z.isFixed && zone.String() != "UTC" && slices.ContainsFunc(mentionOfUTC.FindAllStringSubmatch(z.text, -1), isOtherOffset):
		return ask("the header says %.60q, so the times may not be those of %s: give --timezone UTC "+
			"if they are in UTC, or else take the zone out of the header", z.text, zone).answer("the times are in UTC", "--timezone", "UTC")
	case z.isFixed && int64(offsets[0])*1000 != z.offset, !z.isFixed && slices.ContainsFunc(word.FindAllString(z.text, -1), isOtherName):
		return fmt.Errorf("the header names the zone of the times as %.60q, which is not that of %s then: "+
			"correct --timezone or the header; an offset in the header needs no --timezone", z.text, zone)
	}
	return nil
}

// checkOffset refuses an offset that follows the minutes after a dash, as the end of a span does, unless --timezone has it too.
func checkOffset(field string, t time.Time, zone *time.Location) error {
	_, offset := t.Zone()
	_, stated := t.In(zone).Zone()
	if offset > 0 || offset == stated || offset == 0 && !strings.HasSuffix(field, "-00:00") || mentionOfUTC.MatchString(field) {
		return nil
	}
	q := ask("time %.40q may be a span, and not a time with an offset from UTC: "+
		"write only the time at which each value was read, or if it is an offset give its place with --timezone", field)
	if hours := -offset / 3600; offset%3600 == 0 && hours <= 12 {
		return q.answer("it is an offset, and the same all year", "--timezone", fmt.Sprint("Etc/GMT+", hours))
	}
	return q
}
