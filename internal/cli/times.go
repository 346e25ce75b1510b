package cli

import (
	"fmt"
	"strconv"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

// leastTyped is the least number, other than 0, that a person can mean as Unix milliseconds: March 1973.
// Smaller ones are years, dates or seconds.
const leastTyped = 1e11

// parseTime is parseTimeIn for UTC.
func parseTime(text string, now time.Time) (int64, error) { return parseTimeIn(text, now, time.UTC) }

// parseTimeIn reads a time as the API does, but refuses numbers that a person cannot mean as milliseconds.
func parseTimeIn(text string, now time.Time, zone *time.Location) (int64, error) {
	ms, err := wire.ParseTimeIn(text, now, zone)
	if _, notNumber := strconv.ParseInt(text, 10, 64); err == nil && notNumber == nil && ms > 0 && ms < leastTyped {
		return 0, fmt.Errorf("%q would be Unix milliseconds, and so %s: write a date as 2027-01-05", text, clock(ms))
	}
	return ms, err
}

// clockIn spells a time in RFC 3339, with a zone's offset.
func clockIn(ms int64, zone *time.Location) string {
	return time.UnixMilli(ms).In(zone).Format("2006-01-02T15:04:05.999Z07:00")
}
