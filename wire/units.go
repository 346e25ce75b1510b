package wire

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	prom "github.com/prometheus/common/model"

	"github.com/lacuna-archive/lacuna/model"

	"github.com/lacuna-archive/lacuna/internal/base/digits"
)

// Duration is a span in milliseconds. As text it is spelled as in Prometheus:
// 500ms, 83s, 1h30m, 7d.
type Duration int64

// Common durations.
const (
	Millisecond Duration = 1
	Second               = 1000 * Millisecond
	Minute               = 60 * Second
	Hour                 = 60 * Minute
	Day                  = 24 * Hour
)

// ParseDuration reads a duration such as 83s or 1h30m.
func ParseDuration(s string) (Duration, error) {
	if digits, ok := strings.CutSuffix(s, "ms"); ok {
		if ms, err := strconv.ParseUint(digits, 10, 48); err == nil {
			return Duration(ms), nil
		}
	}
	d, err := prom.ParseDuration(s)
	if err != nil {
		return 0, fmt.Errorf("%.60q is not a duration: write whole numbers with units, largest first, such as 500ms, 83s, 1h30m or 7d", s)
	}
	return Duration(time.Duration(d).Milliseconds()), nil
}

// Std returns d as a [time.Duration].
func (d Duration) Std() time.Duration { return time.Duration(d) * time.Millisecond }

// String spells d as [ParseDuration] reads it, in units of at most a day.
func (d Duration) String() string {
	if d < 0 || d > math.MaxInt64/Duration(time.Millisecond) { // a single bucket may be longer than a time.Duration
		return strconv.FormatInt(int64(d), 10) + "ms"
	}
	days, rest := strconv.FormatInt(int64(d/Day), 10)+"d", prom.Duration((d % Day).Std()).String()
	switch {
	case d < Day:
		return rest
	case d%Day == 0:
		return days
	}
	return days + rest
}

// MarshalText implements [encoding.TextMarshaler].
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (d *Duration) UnmarshalText(b []byte) (err error) {
	*d, err = ParseDuration(string(b))
	return err
}

// MaxTime is the latest time that a request may name: the end of the year 9999.
const MaxTime int64 = model.MaxTime

// ParseTime reads Unix milliseconds, RFC 3339, "now", "now" with an offset such as now-7d, or a plain
// 2027-01, 2027-01-05 or 2027-01-05T14:00 in UTC. It returns Unix milliseconds.
func ParseTime(s string, now time.Time) (int64, error) { return ParseTimeIn(s, now, time.UTC) }

// ParseTimeIn is [ParseTime] with the zone of plain dates and times.
func ParseTimeIn(s string, now time.Time, zone *time.Location) (ms int64, err error) {
	ms, ok := parseTime(s, now)
	if !ok {
		if ms, ok, err = parsePlainTime(s, zone); err != nil {
			return 0, err
		}
	}
	if !ok {
		return 0, fmt.Errorf("%.60q is not a time: write Unix milliseconds, a date such as 2027-01-05, "+
			"RFC 3339 such as 2027-01-05T14:00:00Z, now or now-7d", s)
	}
	if date, ok := CompactDate(s); ok {
		return 0, fmt.Errorf(
			"%q looks like a date, but a number is Unix milliseconds: write %s", s, date.Format(time.RFC3339))
	}
	if ms < 0 || ms > MaxTime {
		return 0, fmt.Errorf("%.60q is outside the years 1970 to 9999: times are Unix milliseconds", s)
	}
	if ms >= 1e9 && ms < 1e10 { // as seconds, the years 2001 to 2286
		return 0, fmt.Errorf("%.60q is in early 1970, and looks like seconds: times are Unix milliseconds", s)
	}
	return ms, nil
}

// CompactDate reads digits such as 2027, 202701, 20270105 or 202701051400. As Unix seconds or milliseconds they
// would lie in the 1970s, or centuries ahead.
func CompactDate(s string) (time.Time, bool) {
	const layout = "20060102150405"
	if !slices.Contains([]int{4, 6, 8, 12, len(layout)}, len(s)) {
		return time.Time{}, false
	}
	date, err := time.Parse(layout[:len(s)], s)
	return date, err == nil && date.Year() >= 1970 && date.Year() < 2100
}

func parseTime(s string, now time.Time) (int64, bool) {
	if offset, relative := strings.CutPrefix(s, "now"); relative {
		if offset == "" {
			return now.UnixMilli(), true
		}
		d, err := ParseDuration(offset[1:])
		if offset[0] == '-' {
			d = -d
		}
		return now.UnixMilli() + int64(d), err == nil && (offset[0] == '-' || offset[0] == '+')
	}
	if ms, err := strconv.ParseInt(s, 10, 64); err == nil {
		return ms, true
	}
	t, err := time.Parse(time.RFC3339, strings.ToUpper(s)) // the standard allows t and z
	return t.UnixMilli(), err == nil
}

// Float is a figure that may be infinite or absent. JSON spells those as the
// strings "Infinity", "-Infinity" and "NaN", never as null.
type Float float64

// AppendFloat appends the JSON form of a [Float].
func AppendFloat(b []byte, f float64) []byte {
	var text [digits.Room]byte
	return append(b, text[:digits.PutFloat(text[:], 0, f)]...)
}

// String spells f as JSON does, without quotes.
func (f Float) String() string {
	var text [digits.Room]byte
	end := digits.PutFloat(text[:], 0, float64(f))
	if text[0] == '"' {
		return string(text[1 : end-1])
	}
	return string(text[:end])
}

// MarshalJSON implements [encoding/json.Marshaler].
func (f Float) MarshalJSON() ([]byte, error) { return AppendFloat(nil, float64(f)), nil }

// UnmarshalJSON implements [encoding/json.Unmarshaler].
func (f *Float) UnmarshalJSON(b []byte) error {
	switch string(b) {
	case `"NaN"`:
		*f = Float(math.NaN())
	case `"Infinity"`:
		*f = Float(math.Inf(1))
	case `"-Infinity"`:
		*f = Float(math.Inf(-1))
	default:
		v, err := strconv.ParseFloat(string(b), 64)
		if err != nil {
			return fmt.Errorf(`%.60s is not a figure: write a number, "Infinity" or "-Infinity"`, b)
		}
		*f = Float(v)
	}
	return nil
}

// Floats is a column of figures, spelled in JSON as an array of [Float].
type Floats []float64

// AppendFloats appends the JSON form of a [Floats].
func AppendFloats(b []byte, fs []float64) []byte {
	b = digits.AppendFigures(append(b, '['), fs)
	return append(bytes.TrimSuffix(b, []byte{','}), ']')
}

// MarshalJSON implements [encoding/json.Marshaler].
func (fs Floats) MarshalJSON() ([]byte, error) { return AppendFloats(nil, fs), nil }

// UnmarshalJSON implements [encoding/json.Unmarshaler].
func (fs *Floats) UnmarshalJSON(b []byte) error {
	if len(b) < 2 || b[0] != '[' {
		return fmt.Errorf("%.60s is not an array of figures", b)
	}
	b = bytes.TrimSpace(b[1 : len(b)-1])
	*fs = make(Floats, 0, bytes.Count(b, []byte{','})+1)
	if len(b) == 0 {
		return nil
	}
	for item := range bytes.SplitSeq(b, []byte{','}) {
		var f Float
		if err := f.UnmarshalJSON(bytes.TrimSpace(item)); err != nil {
			return err
		}
		*fs = append(*fs, float64(f))
	}
	return nil
}
