package importer

import (
	"errors"
	"fmt"
	"math/bits"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

// order is a set of the ways to read a date such as 01/02/03.
type order uint8

const (
	dayFirst order = 1 << iota
	monthFirst
	yearFirst
	anyOrder = dayFirst | monthFirst | yearFirst
)

var orderNames = [...]string{"dmy", "mdy", "ymd"}

// ordersOtherThan returns the orders that naming one rules out.
func ordersOtherThan(name string) order {
	if i := slices.Index(orderNames[:], name); i >= 0 {
		return anyOrder &^ (1 << i)
	}
	return 0
}

func (o order) String() string {
	var names []string
	for i, name := range orderNames {
		if o&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, " or ")
}

// spelling is one way to write a time.
type spelling struct {
	layout string
	// order is set if the same text could be read in another.
	order order
	zoned bool
	// isDate is set if it has no time of day.
	isDate bool
	// mayBeSpan is set if an offset follows the minutes, as does the end of 08:00-08:15.
	mayBeSpan bool
	// isUsual is set if it is taken without question, unless its order is ruled out.
	isUsual bool
	// needsOption is set if it is so rare that it is taken only once its order is known.
	needsOption bool
}

// dateSpellings and clockSpellings combine to all that is understood.
var dateSpellings, clockSpellings = spellings()

func spellings() (dates, clocks []spelling) {
	for _, layout := range []string{
		"2006-01-02", "2006-1-2", "2006/1/2", "2006.1.2", "20060102",
		"2 Jan 2006", "2 January 2006", "2. Jan 2006", "2. January 2006", "2-Jan-2006", "2-Jan-06", "2/Jan/2006",
		"Jan 2 2006", "January 2 2006", "Jan. 2 2006", "2006-Jan-2",
	} {
		dates = append(dates, spelling{layout: layout})
	}
	dates = append(dates, spelling{layout: "2.1.2006", order: dayFirst, isUsual: true}, spelling{layout: "1.2.2006", order: monthFirst},
		spelling{layout: "2. 1. 2006", order: dayFirst, isUsual: true}, spelling{layout: "1. 2. 2006", order: monthFirst})
	for _, layout := range []string{"2/1/2006", "2-1-2006", "2/1/06", "2-1-06"} {
		dates = append(dates, spelling{layout: layout, order: dayFirst},
			spelling{layout: "1" + layout[1:2] + "2" + layout[3:], order: monthFirst})
	}
	dates = append(dates, spelling{layout: "2.1.06", order: dayFirst}, spelling{layout: "1.2.06", order: monthFirst, needsOption: true})
	for _, layout := range []string{"06/1/2", "06-1-2", "06.1.2"} {
		dates = append(dates, spelling{layout: layout, order: yearFirst})
	}
	for _, clock := range []string{
		" 15:04:05", "T15:04:05", " 15:04", "T15:04", " 3:04:05 PM", " 3:04 PM", " 3:04:05PM", " 3:04PM", "T150405", ":15:04:05", " 15.04.05",
		"-15:04:05", "-15:04", "-150405", "-1504", "_15:04:05", "_15:04", "_150405", "_1504",
	} {
		clocks = append(clocks, spelling{layout: clock})
		for _, zone := range []string{"Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " Z07"} {
			clocks = append(clocks, spelling{layout: clock + zone, zoned: true, mayBeSpan: !strings.Contains(clock, "05")})
		}
	}
	return dates, append(clocks, spelling{isDate: true})
}

var (
	weekday   = regexp.MustCompile(`^(MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]*\.?,? `)
	ordinal   = regexp.MustCompile(`(\d)(ST|ND|RD|TH)\b`)
	unixDate  = regexp.MustCompile(`^([A-Z]{3} \d\d?) (\d\d:\S+(?: \S+)?) (\d{4})$`)
	zoneName  = regexp.MustCompile(` \(?([A-Z]{3,5})\)?$`)
	endOfDay  = regexp.MustCompile(`([ T])24(:00(:00(\.0+)?)?($|[^:.,\d]))`)
	offsetEnd = regexp.MustCompile(`:\d\d(\.\d+)? ?[-+]\d\d:?\d\d$`)
	filler    = strings.NewReplacer(", ", " ", " AT ", " ", "A. M.", "AM", "P. M.", "PM", "A.M.", "AM", "P.M.", "PM",
		"UTC+", "+", "UTC-", "-", "GMT+", "+", "GMT-", "-")
)

// timeReader reads the times of one file, whose dates all have the same order.
type timeReader struct {
	zone *time.Location
	// excluded holds the orders that an option or a date has ruled out.
	excluded order
	// headed is the zone that the header names. It has been checked for the hour checkedHour.
	headed      headedZone
	checkedHour int64
	// days is added to each date.
	days int
	// takesOffsets is set if what looks like an offset is one: it has a column of its own, or only the look of a time matters.
	takesOffsets bool
	// lacksZone is set once a time was read whose zone nothing had named.
	lacksZone bool
	// used holds the spellings met so far.
	used []spelling
	// Clock times in [steadyFrom, steadyTo) are far from any change of the zone's offset.
	steadyFrom, steadyTo, offset int64
}

// instant is a time in Unix milliseconds. If the clock showed it twice, because it was put back,
// again is the second time.
type instant struct{ at, again int64 }

func (r *timeReader) knowsOrder() bool { return bits.OnesCount8(uint8(anyOrder&^r.excluded)) == 1 }

// isUnixTime tells whether a field that is a time counts from 1970, and so needs no zone.
func isUnixTime(field string) bool {
	return isNumber(strings.TrimSuffix(field, ":")) && !strings.HasPrefix(field, "19") &&
		!strings.HasPrefix(field, "20")
}

func (r *timeReader) read(field string) (instant, error) {
	field = strings.TrimSuffix(field, ":") // as rrdtool writes it
	whole, fraction, _ := strings.Cut(strings.Replace(field, ",", ".", 1), ".")
	if allDigits(whole) && allDigits(fraction) {
		if n, err := strconv.ParseInt(whole, 10, 64); err == nil {
			return r.fromNumber(whole, n, fraction)
		}
	}
	for _, s := range r.used {
		if t, err := time.Parse(s.layout, field); err == nil {
			return r.locate(field, t, s, "")
		}
	}
	if endOfDay.MatchString(field) {
		r.days++
		defer func() { r.days-- }()
		return r.read(endOfDay.ReplaceAllString(field, "${1}00$2"))
	}
	at := strings.LastIndexByte(field, ' ')
	if strings.Contains(field[at+1:], "/") && zoneField.MatchString(field[at+1:]) {
		if place := field[at+1:]; at < 0 || place != r.zone.String() {
			return instant{}, ask("time %.60q names its zone: give it with --timezone %s", field, place).
				answer("all rows are in that zone", "--timezone", place)
		}
		return r.read(field[:at])
	}
	text, name := tidy(field)
	for _, s := range r.used {
		if t, err := time.Parse(s.layout, text); err == nil {
			return r.locate(field, t, s, name)
		}
	}
	found, t, err := r.recognise(field, text)
	if err != nil {
		return instant{}, err
	}
	if found.order == 0 || r.knowsOrder() {
		r.used = append(r.used, found)
	}
	return r.locate(field, t, found, name)
}

func allDigits(text string) bool {
	for i := range len(text) {
		if !isDigit(text[i]) {
			return false
		}
	}
	return true
}

// tidy takes out of a time what does not bear on its meaning, and splits off the name of a zone.
func tidy(field string) (text, zone string) {
	text = strings.Join(strings.Fields(strings.ToUpper(field)), " ")
	text = filler.Replace(weekday.ReplaceAllString(text, ""))
	text = unixDate.ReplaceAllString(ordinal.ReplaceAllString(text, "$1"), "$1 $3 $2")
	if m := zoneName.FindStringSubmatch(text); m != nil {
		text, zone = strings.TrimSuffix(text, m[0]), m[1]
		if offsetEnd.MatchString(text) {
			zone = ""
		}
	}
	return text, zone
}

// recognise finds the spelling of a time, and learns the file's order of dates from it if it can.
func (r *timeReader) recognise(field, text string) (found spelling, t time.Time, err error) {
	var readable, possible order
	agree := true
	for _, date := range dateSpellings {
		s, parsed, ok := parseAs(date, text)
		switch {
		case !ok, date.needsOption && r.excluded != anyOrder&^s.order:
			continue
		case s.order == 0:
			return s, parsed, nil
		case date.isUsual && r.excluded&s.order == 0:
			r.excluded = anyOrder &^ s.order
			return s, parsed, nil
		}
		readable |= s.order
		if s.order&r.excluded == 0 {
			agree = agree && (possible == 0 || parsed.Equal(t))
			found, t, possible = s, parsed, possible|s.order
		}
	}
	switch {
	case readable == 0:
		return found, t, fmt.Errorf("%.40q is not a date and time that is understood: "+
			"write it like 2024-01-31 14:30:00 or as Unix time, or choose another --time-column",
			field)
	case possible == 0:
		return found, t, fmt.Errorf("date %.40q does not fit the order %s of the other dates or of --date-order: "+
			"spell all dates one way",
			field, anyOrder&^r.excluded)
	}
	if r.excluded = anyOrder &^ possible; agree {
		return found, t, nil
	}
	first := "the day or the month"
	if possible&yearFirst != 0 {
		first = "the year or another part"
	}
	q := ask("date %.40q %w: %s may come first, and no other date in the file tells: give --date-order %s",
		field, errUndecided, first, possible)
	for i, part := range []string{"day", "month", "year"} {
		if possible&(1<<i) != 0 {
			q = q.answer("the "+part+" comes first", "--date-order", orderNames[i])
		}
	}
	return found, t, q
}

// parseAs reads a time whose date has a given spelling.
func parseAs(date spelling, text string) (s spelling, t time.Time, ok bool) {
	if !beginsWith(text, date.layout) {
		return s, t, false
	}
	for _, clock := range clockSpellings {
		s = spelling{layout: date.layout + clock.layout, order: date.order, zoned: clock.zoned, isDate: clock.isDate, mayBeSpan: clock.mayBeSpan}
		if t, err := time.Parse(s.layout, text); err == nil {
			return s, t, true
		}
	}
	return s, t, false
}

// beginsWith tells whether text begins with a date of the given layout.
func beginsWith(text, layout string) bool {
	_, err := time.Parse(layout, text)
	var stopped *time.ParseError
	return err == nil || errors.As(err, &stopped) && stopped.LayoutElem == ""
}

// These are the start of 1970, in ticks of 100 ns since the years 1 and 1601.
const dotNetEpoch, windowsEpoch = 621_355_968e9, 116_444_736e9

// isTicks tells whether a number, as ticks, is a time between 1970 and 2070.
func isTicks(n, epoch int64) bool { return epoch <= n && n < epoch+100*365*86_400e7 }

// fromNumber reads a time that is all digits. Its size tells its unit, for the years 1973 to 5138.
func (r *timeReader) fromNumber(digits string, n int64, fraction string) (instant, error) {
	if size := len(digits); slices.Contains([]int{8, 12, 14}, size) && fraction == "" &&
		(digits[:2] == "19" || digits[:2] == "20") {
		if t, err := time.Parse("20060102150405"[:size], digits); err == nil {
			return r.locate(digits, t, spelling{isDate: size == 8}, "")
		}
	}
	// As Unix milliseconds, twelve digits would be before 2002.
	if t, err := time.Parse("060102150405", digits); err == nil && fraction == "" {
		if r.excluded != anyOrder&^yearFirst {
			return instant{}, ask("time %s %w: it may begin with a year of two digits: if so, give --date-order ymd",
				digits, errUndecided).answer("it does", "--date-order", "ymd")
		}
		return r.locate(digits, t, spelling{}, "")
	}
	switch {
	case n < 1e8:
		return instant{}, fmt.Errorf("time %s is too small to be Unix time: "+
			"it may count a spreadsheet's days, or seconds from an unknown start: write dates, or choose another --time-column",
			digits)
	case n < 1e11:
		ms, _ := strconv.Atoi((fraction + "000")[:3])
		return instant{at: n*1000 + int64(ms)}, nil
	case n < 1e14:
		return instant{at: n}, nil
	case n < 1e17:
		return instant{at: n / 1e3}, nil
	case isTicks(n, dotNetEpoch) || isTicks(n, windowsEpoch):
		return instant{}, fmt.Errorf("time %s %w: it may count the ticks of .NET or Windows, or nanoseconds to a time before 1991: "+
			"write dates or Unix milliseconds, or choose another --time-column", digits, errUndecided)
	}
	return instant{at: n / 1e6}, nil
}

// locate finds when the zone's clocks showed a time, which was parsed as UTC unless it is zoned.
func (r *timeReader) locate(field string, t time.Time, s spelling, name string) (instant, error) {
	zoned := s.zoned
	if s.mayBeSpan && !r.takesOffsets {
		if err := checkOffset(field, t, r.zone); err != nil {
			return instant{}, err
		}
	}
	t = t.Add(time.Duration(r.days) * 24 * time.Hour)
	clock := t.UnixMilli()
	if !zoned && name == "" && r.headed.text != "" {
		if hour := 1 + clock/3_600_000; hour != r.checkedHour {
			if err := r.headed.check(t, r.zone); err != nil {
				return instant{}, err
			}
			r.checkedHour = hour
		}
		if r.headed.isFixed {
			return instant{at: clock - r.headed.offset}, nil
		}
	}
	switch {
	case zoned || name == "UTC" || name == "GMT":
		return instant{at: clock}, nil
	case r.zone == noZone && name == "":
		r.lacksZone = true
		return instant{at: clock}, nil
	case s.isDate && name == "": // its midnight may be skipped, or shown twice
		return instant{at: wire.Reached(t, r.zone)}, nil
	case name == "" && r.steadyFrom <= clock && clock < r.steadyTo:
		return instant{at: clock - r.offset}, nil
	}
	const day = 24 * time.Hour
	var found []int64
	for _, near := range []time.Time{t.Add(-day), t.Add(day)} {
		_, offset := near.In(r.zone).Zone()
		at := t.Add(-time.Duration(offset) * time.Second)
		if called, actual := at.In(r.zone).Zone(); actual == offset && (name == "" || name == called) {
			found = append(found, at.UnixMilli())
		}
	}
	switch {
	case len(found) == 0 && name != "":
		return instant{}, fmt.Errorf("time %.40q names its zone as %s, and such names mean different zones in different "+
			"countries: give the place with --timezone, such as America/New_York",
			field, name)
	case len(found) == 0:
		return instant{}, fmt.Errorf("clocks in %s skipped the time %.40q when they were put forward: check --timezone",
			r.zone, field)
	case len(found) == 1:
		return instant{at: found[0]}, nil
	case found[0] != found[1]:
		return instant{found[0], found[1]}, nil
	}
	const hour = 3_600_000
	r.steadyFrom, r.steadyTo, r.offset = clock-6*hour, clock+6*hour, clock-found[0]
	return instant{at: found[0]}, nil
}
