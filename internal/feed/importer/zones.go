package importer

import (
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
}

var (
	headedOffset = regexp.MustCompile(`(?i)(?:^|UTC ?|GMT ?|[ (\[])([-+−])(\d\d?)(?::?(\d\d))?(?:$|[ )\]])`)
	headedUTC    = regexp.MustCompile(`(?i)(^|[^a-z])(utc|gmt|z|zulu|universal time)($|[^a-z])`)
	spelledZone  = regexp.MustCompile(`(?i)(standard|daylight|summer) time|local|\)\(-?[1-9]\d*\)`)
	headingWord  = regexp.MustCompile(`[A-Za-z]+/[A-Za-z_/]+|[A-Za-z]+`)
	// remark is what a heading adds to its name, and format a word that such a remark may have without being a zone.
	remark = regexp.MustCompile(`[(\[,].*`)
	format = regexp.MustCompile(`(?i)^([ymdhsfjt/]+|[nu]s|(milli)?sec(onds?)?|min|iso|rfc|unix|epoch|date|time(stamp)?|datetime|am|pm|am/pm|` +
		`string|text|pdh|[ct]sv|start|begin|end|stop)$`)
)

// zoneInHeading returns the zone that the heading of a time names, or may name.
func zoneInHeading(heading string) headedZone {
	if spelledZone.MatchString(heading) {
		return headedZone{text: heading}
	}
	if m := headedOffset.FindStringSubmatch(heading); m != nil {
		hours, _ := strconv.ParseInt(m[2], 10, 64)
		minutes, _ := strconv.ParseInt("0"+m[3], 10, 64)
		z := headedZone{heading, (60*hours + minutes) * 60_000, true}
		if m[1] != "+" {
			z.offset = -z.offset
		}
		return z
	}
	if headedUTC.MatchString(heading) {
		return headedZone{text: "UTC", isFixed: true}
	}
	for _, word := range headingWord.FindAllString(heading, -1) {
		standsOut := likeZone.MatchString(word) && (word == heading || heading != strings.ToUpper(heading))
		if zoneField.MatchString(word) || zoneField.MatchString(strings.ToUpper(word)) ||
			!format.MatchString(word) && (standsOut || isCity(word)) {
			return headedZone{text: word}
		}
	}
	isStrange := func(word string) bool { return !format.MatchString(word) }
	if slices.ContainsFunc(headingWord.FindAllString(remark.FindString(heading), -1), isStrange) {
		return headedZone{text: heading}
	}
	return headedZone{}
}

// isCity tells whether a zone is named after a word.
func isCity(word string) bool {
	city := strings.ToUpper(word[:1]) + strings.ToLower(word[1:])
	return slices.ContainsFunc([]string{"Africa", "America", "Asia", "Australia", "Europe", "Pacific", "US"}, func(region string) bool {
		_, err := time.LoadLocation(region + "/" + city)
		return err == nil
	})
}

// zoneInTitle returns a zone other than UTC that a title or a comment names. It may be that of the rows or not.
func zoneInTitle(title line) headedZone {
	for word := range strings.FieldsFuncSeq(strings.Join(title.fields, " "), func(r rune) bool { return strings.ContainsRune(" \t()[],;=#", r) }) {
		if !zoneField.MatchString(word) && !strings.HasPrefix(word, "UTC") && !strings.HasPrefix(word, "GMT") {
			continue
		}
		if z := zoneInHeading(word); !z.isFixed || z.offset != 0 {
			return headedZone{text: word}
		}
	}
	return headedZone{}
}

// noteZone takes the zone of the times from a header or a row of units, if that names one.
func (l *layout) noteZone(names []string) {
	for _, i := range l.times {
		if z := zoneInHeading(field(names, i)); z.text != "" {
			l.zone = z
		}
	}
}

// check tells whether a clock's time, parsed as UTC, can be read by the header and by the zone of --timezone.
func (z headedZone) check(clock time.Time, zone *time.Location) error {
	if zone == time.UTC {
		if z.isFixed {
			return nil
		}
		return fmt.Errorf("the lines above the rows may name the zone of the times, with %.60q: "+
			"give the place with --timezone, such as Europe/Berlin or UTC", z.text)
	}
	agrees := true
	switch {
	case z.isFixed:
		_, offset := clock.Add(-time.Duration(z.offset) * time.Millisecond).In(zone).Zone()
		agrees = z.text == "UTC" || int64(offset)*1000 == z.offset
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
