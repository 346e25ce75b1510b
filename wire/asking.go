package wire

import (
	"strconv"
	"time"
)

// The headers that a question may carry.
//
// A node queues the questions for which it has no slot. Only while more keep coming than it can answer does it refuse
// those that have waited a second, with 429, [CodeOverloaded] and Retry-After.
const (
	// TimeoutHeader gives the whole milliseconds for which the asker will still wait. The node works no longer than that.
	TimeoutHeader = "Lacuna-Timeout"
	// UserHeader names the user on whose behalf a program asks. The users of one token at one address divide its share.
	UserHeader = "Lacuna-User"
	// GrafanaUserHeader stands in for a missing [UserHeader].
	GrafanaUserHeader = "X-Grafana-User"
)

// FormatTimeout returns the value of a [TimeoutHeader].
func FormatTimeout(left time.Duration) string {
	return strconv.FormatInt(max(left.Milliseconds(), 1), 10)
}

// ParseTimeout reads the value of a [TimeoutHeader].
func ParseTimeout(value string) (time.Duration, error) {
	const year = 365 * 24 * time.Hour
	millis, err := strconv.ParseInt(value, 10, 64)
	if err != nil || millis < 1 {
		return 0, Invalidf("%s is %.40q: give whole milliseconds, such as 10000", TimeoutHeader, value)
	}
	return time.Duration(min(millis, year.Milliseconds())) * time.Millisecond, nil
}
