package promapi

import (
	"math"
	"net/url"
	"strconv"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

// form reads parameters as Prometheus spells them, and keeps the first error.
type form struct {
	url.Values
	err error
}

func (f *form) fail(format string, args ...any) {
	if f.err == nil {
		f.err = wire.Invalidf(format, args...)
	}
}

func (f *form) require(names ...string) {
	for _, name := range names {
		if f.Get(name) == "" {
			f.fail("parameter %s is required", name)
		}
	}
}

// The beginning and end of all time, which some of Prometheus's clients send for an open range.
const (
	minTime, minSeconds = "-292273086-05-16T16:47:06Z", "-9223309901257974"
	maxTime, maxSeconds = "292277025-08-18T07:12:54.999999999Z", "9223309901257974"
)

// time reads Unix seconds or RFC 3339, and returns Unix milliseconds.
func (f *form) time(name string, absent int64) int64 {
	text := f.Get(name)
	switch text {
	case "":
		return absent
	case minTime, minSeconds:
		return 0
	case maxTime, maxSeconds:
		return wire.MaxTime
	}
	if t, err := time.Parse(time.RFC3339Nano, text); err == nil {
		return t.UnixMilli()
	}
	if date, ok := wire.CompactDate(text); ok {
		f.fail("%s=%s looks like a date, but a number is Unix seconds: write %s", name, text, date.Format(time.RFC3339))
	}
	ms, ok := parseSeconds(text)
	if !ok {
		f.fail("%s=%.60q is not a time: give Unix seconds (not milliseconds) or RFC 3339", name, text)
	}
	return ms
}

// duration reads a positive number of seconds, or a duration such as 1h30m, and returns milliseconds.
func (f *form) duration(name string, absent int64) int64 {
	text := f.Get(name)
	if text == "" {
		return absent
	}
	ms, ok := parseSeconds(text)
	if d, err := wire.ParseDuration(text); !ok && err == nil {
		ms = int64(d)
	}
	if ms <= 0 || ms > math.MaxInt64/int64(time.Millisecond) {
		f.fail("%s=%.60q is not a duration between 1ms and 290y: give seconds, or a duration such as 1h30m", name, text)
	}
	return ms
}

// lookback reads lookback_delta, for which zero asks for the default.
func (f *form) lookback() int64 {
	if text := f.Get("lookback_delta"); text == "0" || text == "0s" {
		return 0
	}
	return f.duration("lookback_delta", 0)
}

// limit reads the most results that the asker wants. Zero means all.
func (f *form) limit() int {
	text := f.Get("limit")
	if text == "" {
		return 0
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < 0 {
		f.fail("limit=%.60q is not a count: give a whole number, or 0 for no limit", text)
	}
	return n
}

func parseSeconds(text string) (ms int64, ok bool) {
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(seconds) || math.Abs(seconds*1000) > float64(wire.MaxTime) {
		return 0, false
	}
	return int64(math.Round(seconds * 1000)), true
}
