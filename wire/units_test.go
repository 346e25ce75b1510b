package wire

import (
	"encoding/json"
	"math"
	"net/url"
	"reflect"
	"strings"
	"testing"
	"time"
)

var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

func TestParseTime(t *testing.T) {
	for text, want := range map[string]time.Time{
		"now":                          noon,
		"now-7d":                       noon.AddDate(0, 0, -7),
		"now+1h30m":                    noon.Add(90 * time.Minute),
		"2027-01-05t12:00:00z":         noon,
		"1799150400000":                noon,
		"2027-01-05T13:00:00.25+01:00": noon.Add(250 * time.Millisecond),
	} {
		if got, err := ParseTime(text, noon); err != nil || got != want.UnixMilli() {
			t.Errorf("ParseTime(%q) = %d, %v; want %d", text, got, err, want.UnixMilli())
		}
	}
	for _, text := range []string{"", "now-", "now7d", "now--1h", "now-7", "now-100y",
		"yesterday", "1.5", "-1", "2027-01-32", "1799150400000000", "1799150400",
		"2027", "202701", "20270105", "202701051400", "20270105140000"} {
		if got, err := ParseTime(text, noon); err == nil {
			t.Errorf("ParseTime(%q) = %d, want an error", text, got)
		}
	}
}

func TestDurationsComeBack(t *testing.T) {
	for _, d := range []Duration{0, 1, 83 * Second, 90 * Minute, 7 * Day, 400*Day + 1, Duration(MaxTime)} {
		if got, err := ParseDuration(d.String()); err != nil || got != d {
			t.Errorf("%d is spelled %q, which reads as %d, %v", int64(d), d, int64(got), err)
		}
	}
}

func TestLongDurationsAreSpelledInDays(t *testing.T) {
	for _, want := range []string{"7d", "365d", "14d1h30m", "23h59m"} {
		if got := must(ParseDuration(want)).String(); got != want {
			t.Errorf("%s is spelled %s", want, got)
		}
	}
}

func TestFiguresInJSON(t *testing.T) {
	in := Floats{8, -0.5, 1e300, 1e-9, math.Copysign(0, -1), math.Inf(1), math.Inf(-1), math.NaN()}
	text, err := json.Marshal(in)
	if want := `[8,-0.5,1e+300,1e-09,-0,"Infinity","-Infinity","NaN"]`; err != nil || string(text) != want {
		t.Fatalf("got %s, %v; want %s", text, err, want)
	}
	var out Floats
	if err := json.Unmarshal(text, &out); err != nil || !sameBits(in, out) {
		t.Errorf("read back %v, %v", out, err)
	}
	for _, bad := range []string{`[null]`, `["1"]`, `[[1,2]]`, `null`, `3`} {
		if err := json.Unmarshal([]byte(bad), &out); err == nil {
			t.Errorf("%s was read as %v", bad, out)
		}
	}
}

func TestPartialAnswerHasNoTotals(t *testing.T) {
	whole, _ := json.Marshal(Answer{})
	partial, _ := json.Marshal(Answer{Unavailable: []Group{{}}})
	if !strings.Contains(string(whole), `"missing":0`) || strings.Contains(string(partial), "missing") {
		t.Errorf("whole: %s\npartial: %s", whole, partial)
	}
}

func TestParseQuery(t *testing.T) {
	q := Query{Metric: "load", From: 1, To: 2, Match: `{a="b&c"}`, Step: 83 * Second, By: []string{"site", "gpu"}, Over: "max", Across: "avg", Detail: DetailHoles, Partial: true}
	if got, err := ParseQuery(q.Values(), noon); err != nil || !reflect.DeepEqual(got, q) {
		t.Errorf("got %+v, %v; want %+v", got, err, q)
	}
	const good = "metric=load&from=now-1h&to=now"
	for text, cause := range map[string]string{
		"from=1&to=2":             "metric is required",
		"metric=load&from=2&to=2": "from must be before to",
		"metric=load&from=x&to=2": "from:",
		good + "&mach={}":         `unknown parameter "mach"`,
		good + "&to=now":          "given 2 times",
		good + "&step=0":          "at least 1ms",
		good + "&step=1.5h":       "not a duration",
		good + "&by=site,,gpu":    "empty or repeated",
		good + "&over=mean":       "choose from avg",
		good + "&across=last":     "choose from sum",
		good + "&partial=1":       "choose from false, true",
	} {
		v, _ := url.ParseQuery(text)
		if _, err := ParseQuery(v, noon); !HasCode(err, CodeInvalid) || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, want %q", text, err, cause)
		}
	}
}

func FuzzParseQuery(f *testing.F) {
	f.Add("metric=load&from=now-1h&to=2027-01-06T00:00:00Z&step=83s&by=site,+gpu&partial=true")
	f.Fuzz(func(t *testing.T, text string) {
		v, _ := url.ParseQuery(text)
		q, err := ParseQuery(v, noon)
		if err != nil {
			return
		}
		if again, err := ParseQuery(q.Values(), noon); err != nil || !reflect.DeepEqual(again, q) {
			t.Errorf("%+v comes back as %+v, %v", q, again, err)
		}
	})
}
