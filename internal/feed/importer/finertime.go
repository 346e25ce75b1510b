package importer

import (
	"fmt"
	"regexp"
	"slices"
)

var (
	// likeClock is a time of day in a spelling without colons.
	likeClock = regexp.MustCompile(`(?i)^([01]?\d|2[0-4])([.,h_-]?[0-5]\d([.m_-]?[0-5]\ds?)?)?( ?([ap]\.?m\.?|h|uhr))?$`)
	// paddedNumber has a zero before it, as a clock has and a figure has not.
	paddedNumber = regexp.MustCompile(`^0\d.`)
	// secondHeading and fractionHeading name a unit of time, and nothing that is measured in it.
	secondHeading   = regexp.MustCompile(`(?i)^((time|stamp|timestamp|ts|t|tv)[ _.]?)?(ss|secs?|seconds?)$`)
	fractionHeading = regexp.MustCompile(`(?i)^((time|stamp|timestamp|ts|t|tv)[ _.]?)?` +
		`([mµun](s|secs?)|(milli|micro|nano|sub)[ _-]?(s|secs?|seconds?)?|frac(tion)?)$`)
	// hasSeconds and hasFraction match times that leave no room for such a column.
	hasSeconds  = regexp.MustCompile(`\d[:.]\d\d[:.]\d\d($|[^\d])|(^|\D)(\d{6}|\d{9,11}|\d{13,})($|\D)`)
	hasFraction = regexp.MustCompile(`(:\d\d|\d{9})[.,]\d|^(\d{13}|\d{15,})$`)
)

// refuseFinerTime stops at a column that is left over, and may say when within its day, minute or second a row was taken.
func (l *layout) refuseFinerTime(rows []line, o *Options) error {
	if o.TimeColumns != nil {
		return nil
	}
	isNoFigure := func(field string) bool { return paddedNumber.MatchString(field) || field != "" && !isNumber(field) }
	for _, i := range l.columnsOf(rows, likeClock.MatchString) {
		if !l.timeHas(rows, hasClock) && slices.Contains(l.columnsWhere(rows, isNoFigure), i) {
			return fmt.Errorf("column %d may hold the times' time of day: name each column of the time with --time-column, "+
				"that one too if it does; %s", i+1, l.describe())
		}
	}
	for _, i := range l.columnsOf(rows, allDigits) {
		name := field(l.header, i)
		if name == "us" && field(l.header, i+1) == "sy" {
			continue // vmstat's shares of the processor: user and system
		}
		if fractionHeading.MatchString(name) && !l.timeHas(rows, hasFraction.MatchString) ||
			secondHeading.MatchString(name) && !l.timeHas(rows, hasSeconds.MatchString) {
			return fmt.Errorf("the column %q may hold a part of the times: if it does, write it into them, as in 14:30:05.750, "+
				"and otherwise give --ignore-column %d", name, i+1)
		}
	}
	return nil
}
