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

// headedZone is what the lines above the rows say of the zone of times that name none.
type headedZone struct {
	// text is as the file has it. It is empty if those lines say nothing.
	text string
	// offset is the milliseconds by which the clock is ahead of UTC, if isFixed.
	offset  int64
	isFixed bool
	// mayBeUTC is set if the time's own heading has UTC in it, beside something that leaves the zone open.
	mayBeUTC bool
}

var (
	headedOffset = regexp.MustCompile(`(?i)(?:^|UTC ?|GMT ?|[ (\[])([-+−])(\d\d?)(?::?(\d\d))?(?:$|[ )\]])`)
	headedUTC    = regexp.MustCompile(`(?i)(^|[^a-z])(utc|gmt|z|zulu|universal time)($|[^a-z])`)
	// signedPlace has the opposite sign to that of its offset.
	signedPlace  = regexp.MustCompile(`(?i)Etc/GMT[-+][1-9]\d?`)
	minutesApart = regexp.MustCompile(`^(30|45|1/2|½)`)
	spelledZone  = regexp.MustCompile(`(?i)(standard|daylight|summer) time|local|\)\(-?[1-9]\d*\)`)
	gluedZone    = regexp.MustCompile(`[a-z]([A-Z]{3,4})$`)
	gluedDenial  = regexp.MustCompile(`No[nt]?(UTC|GMT)$`)
	headingWord  = regexp.MustCompile(`[A-Za-z]+/[A-Za-z_/]+|[A-Za-z]+`)
	// anyOffset is an offset in any spelling, and noOffset one of zero.
	anyOffset = regexp.MustCompile(`(?i)(utc|gmt)[ _]*([+−±\p{Pd}][ _]*\d|([1-9]|1[0-4])($|\D))|(^|[ (\[,/])[+−\p{Pd}]\d|[(\[] *[+−\p{Pd}] *\d`)
	noOffset  = regexp.MustCompile(`(?i)(utc|gmt) *[+−±\p{Pd}] *00?([:.]?00?)? ?h?($|[ )\]]|[.,]($|\D))`)
	// besideUTC is a pace, a date or another time, which only looks like an offset after UTC.
	besideUTC = regexp.MustCompile(`(?i)(utc|gmt)(?:[ _]*| +\p{Pd} +)` +
		`(?:[1-3]?\d[ _-]?(?:m|mins?|minutes?|m?s|secs?|seconds?|d|days?)|\d+[-/.]\d+[-/.]\d+|\d\d?:\d\d(?::\d\d)? (?:utc|gmt))($|[^a-z/.]|[/.]($|[^a-z]))`)
	// qualifier makes another zone of UTC or an offset, and denied is what the times are said not to be.
	qualifier = regexp.MustCompile(`(?i)(^|[^a-z])(plus|minus|ahead|behind|dst|daylight|summer|no[nt]?[ _-](in )?(utc|gmt))($|[^a-z])`)
	denied    = regexp.MustCompile(`\b(?i:not?|without) (in )?((?i:local|dst|daylight|summer)|[A-FH-TV-Z][A-Z]+)( time)?`)
	// otherThanUTC has the word, but is no claim that the times are in UTC.
	otherThanUTC = regexp.MustCompile(`(?i)no[nt]?[ _-](in )?(utc|gmt)`)
	// gmtInWinter names the zone of places such as London.
	gmtInWinter  = regexp.MustCompile(`(?i)gmt ?/ ?[bi]st|[bi]st ?/ ?gmt|gmt (standard|daylight|summer) time`)
	offsetInName = regexp.MustCompile(`(?i)(utc|gmt)_(\d\d?)$`)
	// looseOffset has a sign, hours, minutes or a fraction, and a word that makes a pace of them.
	looseOffset = regexp.MustCompile(`(?i)(?:utc|gmt)[ _]*(?:(\+|plus)|[−\p{Pd}]|minus)[ _]*(\d\d?)(?:[:.h ]?(00|30|45)|[.,](5|75))?` +
		`(\d|[ _-]?(?:h[a-z]* (?:av|mean)|(?:m|mins?|minutes?|m?s|secs?|seconds?|d|days?)(?:$|[^a-z/.])))?`)
	// zoneInWords is a zone in a sentence, and zoneLabel has what follows a word that announces one.
	zoneInWords = regexp.MustCompile(`(?i)\b(standard|daylight( savings?)?|summer|winter|local|eastern|central|mountain|pacific|european)[ _-]?time|` +
		`\b(time|date)\w*( (\w+ ){0,3}(are|is|in) | ?[:=(] ?)local($|[,;)]|\.$|\. | to | \()|(orts|lokal|sommer|winter)zeit|\b(heure|hora) local|` +
		`\b(all times|times are|timestamps are)( are)?( in)?( us)? (eastern|central|mountain|pacific)\b`)
	// namedTime is a place's time in a sentence about the times, and notTheClock a word that only begins like time.
	namedTime   = regexp.MustCompile(`\b(?i:all times|times are|timestamps are)(?i: are)?(?i: in)? ((?:[A-Z]\w* ){1,2})[Tt]ime\b`)
	placeless   = regexp.MustCompile(`(?i)utc|gmt|zulu|universal|greenwich|unix|epoch|posix`)
	notTheClock = regexp.MustCompile(`(?i)time(rs?|outs?|lines?|[ _-]?series)\b`)
	zoneLabel   = regexp.MustCompile(`(?i)\b(?:time[ _-]?zone|zeitzone|fuseau horaire|tz\W*[:=]|(?:utc|gmt|tz)[ _-]?offset)[\s:="']*(.*\w.*)`)
	shiftedUTC  = regexp.MustCompile(`(?i)\b(utc|gmt) *([+−±\p{Pd}]|plus|minus) *\d|\b(ahead of|behind|not( in)?) (utc|gmt)\b`)
	titleWord   = regexp.MustCompile(`\w[\w/+-]*`)
	ofTime      = regexp.MustCompile(`(?i)time|date|zeit|zone|heure|hora|\bin\b|\d:\d\d`)
	cityTime    = regexp.MustCompile(`\b(?:([A-Z][a-z]+) )?([A-Z][a-z]+) [Tt]ime\b`)
	// remark is what a heading adds to its name, and format a word that such a remark may have without being a zone.
	remark = regexp.MustCompile(`[(\[,].*`)
	format = regexp.MustCompile(`(?i)^([ymdhsfjt/]+|[nu]s|(milli)?sec(onds?)?|min|iso|rfc|unix|epoch|date|time(stamp)?|datetime|am|pm|am/pm|` +
		`string|text|pdh|[ct]sv|start|begin|end|stop)$`)
)

// zoneInHeading returns the zone that the heading of a time names, or may name.
func zoneInHeading(heading string) headedZone {
	if spelledZone.MatchString(denied.ReplaceAllString(heading, "")) {
		return headedZone{text: heading}
	}
	if place := signedPlace.FindString(heading); place != "" {
		return headedZone{text: place}
	}
	if m := headedOffset.FindStringSubmatch(heading); m != nil {
		before, after, _ := strings.Cut(heading, m[0])
		if rest := before + " " + after; isQualified(rest) || hasSeasons(rest) || strings.HasSuffix(m[0], " ") && minutesApart.MatchString(after) {
			return headedZone{text: heading}
		}
		hours, _ := strconv.ParseInt(m[2], 10, 64)
		minutes, _ := strconv.ParseInt("0"+m[3], 10, 64)
		z := headedZone{text: heading, offset: (60*hours + minutes) * 60_000, isFixed: true}
		if m[1] != "+" {
			z.offset = -z.offset
		}
		return z
	}
	if headedUTC.MatchString(heading) {
		if isQualified(heading) || hasOtherZone(denied.ReplaceAllString(heading, "")) {
			return headedZone{text: heading}
		}
		return headedZone{text: "UTC", isFixed: true}
	}
	for _, word := range headingWord.FindAllString(heading, -1) {
		standsOut := likeZone.MatchString(word) && (word == heading || heading != strings.ToUpper(heading))
		if zoneField.MatchString(word) || zoneField.MatchString(strings.ToUpper(word)) ||
			!format.MatchString(word) && (standsOut || isCity(word)) {
			return headedZone{text: word}
		}
	}
	if m := gluedZone.FindStringSubmatch(heading); m != nil && zoneField.MatchString(m[1]) {
		if gluedDenial.MatchString(heading) {
			return headedZone{text: heading}
		}
		return zoneInHeading(m[1])
	}
	if zoneInWords.MatchString(heading) || hasOtherZone(heading) {
		return headedZone{text: heading}
	}
	isStrange := func(word string) bool { return !format.MatchString(word) }
	if added := remark.FindString(heading); anyOffset.MatchString(added) || slices.ContainsFunc(headingWord.FindAllString(added, -1), isStrange) {
		return headedZone{text: heading}
	}
	return headedZone{}
}

// isQualified tells whether a text has an offset, or words that change the meaning of one.
func isQualified(text string) bool {
	text = noOffset.ReplaceAllString(denied.ReplaceAllString(text, ""), "$1 ; ")
	text = besideUTC.ReplaceAllString(text, "$1 ; $2")
	return anyOffset.MatchString(text) || qualifier.MatchString(text)
}

// hasOtherZone tells whether a text has the name of a zone that is not UTC, whatever marks are around it.
func hasOtherZone(text string) bool {
	isOther := func(word string) bool {
		if rareZone.MatchString(word) || slices.Contains([]string{"ET", "CT", "MT", "PT"}, word) { // most of these are other words too
			return strings.HasSuffix(word, "Z") || ofTime.MatchString(text)
		}
		return zoneField.MatchString(word) && !headedUTC.MatchString(word)
	}
	return slices.ContainsFunc(titleWord.FindAllString(text, -1), func(word string) bool {
		return isOther(word) || word == strings.ToUpper(word) && slices.ContainsFunc(strings.Split(word, "/"), isOther)
	})
}

// hasSeasons tells whether a text names a city whose clocks change. Windows shows such a zone with its winter's offset all year.
func hasSeasons(text string) bool {
	return slices.ContainsFunc(headingWord.FindAllString(text, -1), func(word string) bool {
		zone := zoneOfCity(word)
		if zone == nil {
			return false
		}
		winter := time.Date(time.Now().Year(), time.January, 1, 0, 0, 0, 0, zone)
		return winter.IsDST() != winter.AddDate(0, 6, 0).IsDST()
	})
}

// zoneOfCity returns the zone that is named after a word, or nil.
func zoneOfCity(word string) *time.Location {
	city := []byte(strings.ToLower(word))
	for i, c := range city {
		if 'a' <= c && c <= 'z' && (i == 0 || city[i-1] == '_') {
			city[i] -= 'a' - 'A'
		}
	}
	for _, region := range []string{"Africa", "America", "Asia", "Australia", "Europe", "Pacific", "US"} {
		if zone, err := time.LoadLocation(region + "/" + string(city)); err == nil {
			return zone
		}
	}
	return nil
}

func isCity(word string) bool { return zoneOfCity(word) != nil }

// zoneInTitle returns a zone other than UTC that a title or a comment names. It may be that of the rows or not.
func zoneInTitle(title line) headedZone {
	text := strings.Join(title.fields, " ")
	for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune(" \t()[],;=#", r) }) {
		if !zoneField.MatchString(word) && !strings.HasPrefix(word, "UTC") && !strings.HasPrefix(word, "GMT") {
			continue
		}
		if z := zoneInHeading(word); !z.isFixed || z.offset != 0 {
			return headedZone{text: word}
		}
	}
	if speaksOfZone(text) {
		return headedZone{text: text}
	}
	return headedZone{}
}

// zoneInQuotes is zoneInTitle for those of a file's first lines whose quotes make them no records.
func zoneInQuotes(top string, count int, records []line) (z headedZone) {
	for i, text := range strings.SplitN(top, "\n", count+1)[:count] {
		if strings.Contains(text, `"`) && !slices.ContainsFunc(records, func(l line) bool { return l.last == i+1 }) {
			z = cmp.Or(zoneInTitle(line{fields: []string{strings.TrimSpace(text)}}), z)
		}
	}
	return z
}

// speaksOfZone tells whether free text may name a zone other than UTC.
func speaksOfZone(text string) bool {
	text = denied.ReplaceAllString(text, "")
	if m := zoneLabel.FindStringSubmatch(text); m != nil && strings.Trim(m[1], `+-0:. "'`) != "" {
		isOfWindows := strings.HasPrefix(m[1], "(") && hasSeasons(m[1])
		if z := zoneInHeading(m[1]); isOfWindows || (!z.isFixed || z.offset != 0) && !strings.Contains(m[1], "Greenwich") {
			return true
		}
	}
	if m := cityTime.FindStringSubmatch(text); m != nil && (isCity(m[2]) || m[1] != "" && isCity(m[1]+"_"+m[2])) {
		return true
	}
	if m := namedTime.FindStringSubmatch(text); m != nil && !placeless.MatchString(m[1]) {
		return true
	}
	return zoneInWords.MatchString(notTheClock.ReplaceAllString(text, ";")) || hasOtherZone(text) ||
		shiftedUTC.MatchString(besideUTC.ReplaceAllString(noOffset.ReplaceAllString(text, ";"), "$1 ; $2"))
}

// noteZoneInWords looks for a column that names the zone in a way that cannot be applied. Only --timezone settles that.
func (l *layout) noteZoneInWords(rows []line) {
	for _, i := range l.columnsWhere(rows, func(field string) bool { return field != "" }) {
		name := field(l.header, i)
		for _, r := range rows {
			cell := field(r.fields, i)
			if l.zone.text == "" && cell != "" && mayHeadZone.MatchString(name) && !isNumber(cell) && !noValue[strings.ToLower(cell)] &&
				(speaksOfZone(name+" "+cell+" time") || isCity(cell)) {
				l.zone = headedZone{text: name + " " + cell}
			}
		}
	}
}

// noteZone takes the zone of the times from a header or a row of units, if that names one.
func (l *layout) noteZone(names []string) {
	for _, i := range l.times {
		if z := zoneInHeading(field(names, i)); z.text != "" {
			z.mayBeUTC = !z.isFixed && headedUTC.MatchString(z.text) && !signedPlace.MatchString(z.text)
			l.zone = z
		}
	}
}

// speaksFor tells whether each mention of UTC in a heading fits a clock's time in a zone.
func speaksFor(heading string, clock time.Time, zone *time.Location) bool {
	local := time.Date(clock.Year(), clock.Month(), clock.Day(), clock.Hour(), clock.Minute(), 0, 0, zone)
	_, offset := local.Zone()
	offsets := []int{offset}
	heading = offsetInName.ReplaceAllString(heading, "$1+$2")
	if hasSeasons(heading) || len(looseOffset.FindAllString(heading, 2)) == 2 {
		for _, months := range []int{-4, -8} {
			_, other := local.AddDate(0, months, 0).Zone()
			offsets = append(offsets, other)
		}
	}
	if _, winter := time.Date(clock.Year(), time.January, 1, 0, 0, 0, 0, zone).Zone(); winter == 0 {
		heading = gmtInWinter.ReplaceAllString(heading, ";")
	}
	rest := looseOffset.ReplaceAllStringFunc(otherThanUTC.ReplaceAllString(heading, ";"), func(text string) string {
		m := looseOffset.FindStringSubmatch(text)
		hours, _ := strconv.Atoi(m[2])
		named := 3600*hours + 60*map[string]int{"30": 30, "5": 30, "45": 45, "75": 45}[m[3]+m[4]]
		if m[1] == "" {
			named = -named
		}
		if m[5] == "" && slices.Contains(offsets, named) {
			return ";"
		}
		return text
	})
	return !headedUTC.MatchString(rest) || offset == 0 && !anyOffset.MatchString(rest)
}

// check tells whether a clock's time, parsed as UTC, can be read by the header and by the zone of --timezone.
func (z headedZone) check(clock time.Time, zone *time.Location) error {
	if zone == time.UTC {
		if z.isFixed {
			return nil
		}
		return fmt.Errorf("the file may name the zone of the times, with %.60q: "+
			"give the place with --timezone, such as Europe/Berlin or UTC", z.text)
	}
	agrees := true
	switch {
	case z.isFixed:
		_, offset := clock.Add(-time.Duration(z.offset) * time.Millisecond).In(zone).Zone()
		agrees = z.text == "UTC" || int64(offset)*1000 == z.offset
	case z.mayBeUTC && zone.String() != "UTC":
		if !speaksFor(z.text, clock, zone) {
			return fmt.Errorf("the header says %.60q, so the times may not be those of %s: give --timezone UTC "+
				"if they are in UTC, or else take the zone out of the header and give it with --timezone", z.text, zone)
		}
	case !zoneField.MatchString(z.text) || zone.String() == "UTC" || strings.HasPrefix(zone.String(), "Etc/"):
	case strings.Contains(z.text, "/"):
		agrees = z.text == zone.String()
	default: // a header outlasts a change of the clocks, so the place's name for either season will do
		agrees = slices.ContainsFunc([]int{0, -4, -8}, func(months int) bool {
			name, _ := clock.AddDate(0, months, 0).In(zone).Zone()
			return name == z.text || name[0] == '+' || name[0] == '-'
		})
	}
	if !agrees {
		return fmt.Errorf("the header names the zone of the times as %.60q, which is not that of %s then: "+
			"correct --timezone or the header; an offset in the header needs no --timezone", z.text, zone)
	}
	return nil
}
