package cli

import (
	"fmt"
	"strconv"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// leastTyped is the least number, other than 0, that a person can mean as Unix milliseconds: March 1973.
// Smaller ones are years, dates or seconds.
const leastTyped = 1e11

// parseTime reads a time as the API does, or a date in UTC.
func parseTime(text string, now time.Time) (int64, error) {
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		text = date.Format(time.RFC3339)
	}
	ms, err := client.ParseTime(text, now)
	if _, notNumber := strconv.ParseInt(text, 10, 64); err == nil && notNumber == nil && ms > 0 && ms < leastTyped {
		return 0, fmt.Errorf("%q would be Unix milliseconds, and so %s: write a date as 2027-01-05", text, clock(ms))
	}
	return ms, err
}
