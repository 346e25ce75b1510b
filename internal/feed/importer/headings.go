package importer

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// No figures prove that a column holds measurements, and not the names of series: depths and frequencies look the same.
// So its heading must say so. A word that these lists lack costs a flag, and never a wrong figure.

var (
	measureWord = regexp.MustCompile(`(?i)^(load(avg)?|mem(ory)?|ram|swap|usage|used|util(i[sz]ation)?|busy|idle|user|usr|sys(tem)?|` +
		`iowait|steal|nice|free|avail(able)?|cached?|buffers|rss|temp(erature|eratur)?|humidity|pressure|power|energy|voltage|current|` +
		`latency|ping|rtt|jitter|download|upload|duration|uptime|throughput|traffic|iops|rx|tx|sent|received|transmitted|capacity|provisioned|reads|writes|packets|requests|errors|drops|connections|` +
		`jobs|processes|procs|threads|users|running|queued|pending|waiting|bytes|percent|pct|` +
		`count|total|sum|avg|average|mean|median|min(imum)?|max(imum)?|std(dev)?|values?)$`)
	// ownerWord is a measureWord that may, by itself, head the numbers of users or systems.
	ownerWord = regexp.MustCompile(`(?i)^(user|usr|sys|system|nice)$`)
	// partWord names a part of a machine. It may head that part's number, or its load.
	partWord = regexp.MustCompile(`(?i)^([cg]pus?|cores?|disk|net(work)?|io|fan|queue|in|out|read|write|per)$`)
	unitWord = regexp.MustCompile(`^(\d+|[kKMGTPmµμnc]?(i?B|b(its?|ps|yte)?|Wh?|VA?|Ah?|Hz|Pa|J|[sgm])|[hdlCFK]|hPa|m?bar|dBm?|deg|ppm|rpm|RPM|RH|` +
		`(?i:[kmgt]i?b|[kmg]hz|sec(onds?)?|minutes?|hours?|watts?|volts?|degrees?|celsius|fahrenheit|kelvin|units?|float|double|int(eger)?|long|number|string|text))$`)
	fractional = regexp.MustCompile(`^[-+−(]?[\d,' ]*[.,]\d*[1-9]\d*([eE][-+]?\d+)?[ %)]*$`)
	digits     = regexp.MustCompile(`\d+`)
)

func isFigureWord(w string) bool {
	return measureWord.MatchString(w) || partWord.MatchString(w) || unitWord.MatchString(w)
}

func isNoLetter(c rune) bool { return !unicode.IsLetter(c) }

// isUnit tells whether a text says only what figures count, or how they are written.
func isUnit(text string) bool {
	return !strings.ContainsAny(text, "+−±") && !signedClock.MatchString(text) &&
		!slices.ContainsFunc(strings.FieldsFunc(text, isNoLetter), func(w string) bool { return !isFigureWord(w) && !timeWord.MatchString(w) })
}

// headingWords returns those of a column's heading, without a unit in brackets.
func (l *layout) headingWords(i int) []string {
	name := field(l.header, i)
	if remark := bracketed.FindString(name); isUnit(remark) {
		name = strings.TrimSuffix(name, remark)
	}
	return word.FindAllString(camelCase.ReplaceAllString(name, "$1 $2"), -1)
}

// headsPart tells whether a column's heading speaks only of figures and of a machine's parts.
func (l *layout) headsPart(i int) bool {
	words := l.headingWords(i)
	return len(words) > 0 && !slices.ContainsFunc(words, func(w string) bool { return !isFigureWord(w) }) &&
		slices.ContainsFunc(words, func(w string) bool { return !unitWord.MatchString(w) })
}

// headsMeasure tells whether a column's heading names a measurement, or is that of the values with another number.
func (l *layout) headsMeasure(i int) bool {
	name, values := field(l.header, i), field(l.header, l.value)
	if digits.MatchString(name) && digits.ReplaceAllString(name, "0") == digits.ReplaceAllString(values, "0") {
		return true
	}
	isMeasure := func(w string) bool { return measureWord.MatchString(w) && !ownerWord.MatchString(w) }
	return l.headsPart(i) && (strings.Contains(name, "%") || slices.ContainsFunc(l.headingWords(i), isMeasure))
}
