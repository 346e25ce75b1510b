package ingest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

const example = `{"runs": [{"machine": "n1.ayr", "metric": "load", "seq": 1, "time": 1798761604000, "step": "30s", "values": [0.5, 0.7]},
  {"m\u0061chine": "n\u0031.ayr", "metric": "load", "epoch": 1798765200000, "seq": 4, "step": null,
   "times": [ 1798765294010 , 1798765323990 ], "values": [-0, 1.5e3]}],
 "marks": [{"machine": "n1.ayr", "metric": "running_jobs", "seq": 0, "through": 1798765200000}]}`

// FuzzJSON holds the decoder to the standard library: what both accept, they read alike.
func FuzzJSON(f *testing.F) {
	f.Add([]byte(example))
	f.Add([]byte(`{"runs":null,"marks":[]}`))
	f.Add([]byte(`{"runs":[{"values":[[1,2],"a,,b",{}]}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		skimJSON(body, 0)
		got, err := decodeJSON(body)
		if err != nil {
			if !wire.HasCode(err, wire.CodeInvalid) {
				t.Fatalf("not an error for the producer: %v", err)
			}
			return
		}
		if !json.Valid(body) {
			t.Fatal("accepted malformed JSON")
		}
		var want wire.Write
		if json.Unmarshal(body, &want) == nil && fmt.Sprint(*got) != fmt.Sprint(want) {
			t.Fatalf("got  %v\nwant %v", *got, want)
		}
	})
}

func TestValuesComeBackBitForBit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		x := random.Float64() * math.Pow(10, float64(random.IntN(24)-8))
		spelled := strconv.FormatFloat(x, "feg"[random.IntN(3)], random.IntN(19)-1, 64)
		want, _ := strconv.ParseFloat(spelled, 64)
		if got, err := parseValue([]byte(spelled)); err != nil || math.Float64bits(got) != math.Float64bits(want) {
			t.Fatalf("%s became %v, error %v", spelled, got, err)
		}
	}
}

func TestMalformedWritesAreExplained(t *testing.T) {
	run := func(rest string) string { return `{"runs":[{"machine":"m","metric":"load",` + rest + `}]}` }
	for body, want := range map[string]string{
		``:                    "the body is empty",
		`[]`:                  "expected an object",
		`{"runs":[`:           "malformed JSON at byte 9",
		`{}{}`:                "more follows",
		`{"run":[]}`:          `unknown field "run": the fields are runs, marks`,
		`{"Runs":[]}`:         `unknown field "Runs"`,
		`{"runs":[null]}`:     "expected an object",
		"{\"runs\":\"\xff\"}": "UTF-8",
		`{"marks":[{"machine":"m","metric":"load","through":1}]}`: `"seq" is missing`,
		run(`"seq":1,"values":[1]`):                               `neither "time" nor "times"`,
		run(`"seq":1,"time":1,"values":null`):                     `"values" is missing or null`,
		run(`"seq":1,"time":1,"values":[1,null]`):                 `at "/runs/0/values": item 1: null is not a number`,
		run(`"seq":1,"time":1,"values":["1"]`):                    `"1" is not a number`,
		run(`"seq":1,"time":1,"values":[1,NaN]`):                  "NaN and Infinity are no readings",
		run(`"seq":1,"time":1,"values":[-Infinity]`):              "NaN and Infinity are no readings",
		run(`"seq":1,"time":1798761604.5,"values":[1]`):           "times are Unix milliseconds",
		run(`"seq":1,"seq":2`):                                    "given twice",
		run(`"seq":99999999999999999999`):                         "not a whole number",
		run(`"step":30`):                                          `such as "30s"`,
		run(`"step":"0s"`):                                        "at least 1ms",
	} {
		if _, err := decodeJSON([]byte(body)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngot  %v\nwant %s", body, err, want)
		}
	}
}

func TestTheHeadOfABodyShowsItsFirstFact(t *testing.T) {
	long := `{"runs":[{"machine":"m","metric":"load","seq":1,"time":7,"values":[1,2,3`
	for head, want := range map[string]int64{
		example[:200]: 1798761604000,
		long:          7,
		`{"marks":[{"machine":"m","metric":"load","seq":1,"through":9},{"mach`: 9,
		"nonsense": 0,
	} {
		if got := skimJSON([]byte(head), 0); got.time != want || (got.machine == "") != (want == 0) {
			t.Errorf("%s: machine %q, time %d", head, got.machine, got.time)
		}
	}
}

func BenchmarkDecodeJSON(b *testing.B) {
	whole := func() string { return strconv.Itoa(rand.IntN(64)) }
	for _, shape := range []struct {
		name           string
		runs, readings int
		value          func() string
	}{
		{"live", 5000, 1, whole},
		{"integers", 1000, 240, whole},
		{"decimals", 1000, 240, func() string { return fmt.Sprintf("%.2f", rand.Float64()*64) }},
		{"noisy", 1000, 240, func() string { return fmt.Sprint(rand.Float64() * 64) }},
	} {
		body := []byte(`{"runs":[`)
		for i := range shape.runs {
			body = fmt.Appendf(body, `{"machine":"m%05d.site017","metric":"running_jobs","seq":20161,"time":1798761604000,"values":[`, i/5)
			for range shape.readings {
				body = append(append(body, shape.value()...), ',')
			}
			body = append(body[:len(body)-1], "]},"...)
		}
		body = append(bytes.TrimSuffix(body, []byte(",")), "]}"...)
		b.Run(shape.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := decodeJSON(body); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*shape.runs*shape.readings), "ns/reading")
		})
	}
}
