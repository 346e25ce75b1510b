package wire

import (
	"bytes"
	stdjson "encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// fillEveryField gives each field below v a value of its own, so that a field which is added to an
// answer and not to its decoder shows.
func fillEveryField(v reflect.Value, next *int64) {
	*next++
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fillEveryField(v.Elem(), next)
	case reflect.Struct:
		for i := range v.NumField() {
			fillEveryField(v.Field(i), next)
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fillEveryField(v.Index(0), next)
		fillEveryField(v.Index(1), next)
	case reflect.Map:
		v.Set(reflect.ValueOf(map[string]string{"site": "ayr", `é"`: "<\\\n>"}))
	case reflect.String:
		v.SetString(fmt.Sprint("text", *next))
	case reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(*next).Convert(v.Type()))
	}
}

func jsonAnswers() (documents [][]byte) {
	var full Answer
	fillEveryField(reflect.ValueOf(&full).Elem(), new(int64))
	whole, odd := full, sampleAnswer()
	whole.Unavailable = nil
	odd.From, odd.Series[0].Observed = -1, Floats{-0.1, math.Copysign(0, -1), 5e-324, 1e300, math.Inf(-1), 1 << 63}
	for _, a := range []*Answer{&full, &whole, odd, sampleAnswer(), {}, {Series: []Series{{}}}} {
		text := must(stdjson.Marshal(a))
		later := bytes.ReplaceAll(text, []byte(`"from"`), []byte(`"added":{"a":[1,"]}",null]},"from"`))
		documents = append(documents, text, later, must(stdjson.MarshalIndent(a, "\r", " \t")))
	}
	return documents
}

// sameAsTheLibrary reports whether a document was taken, and fails if the JSON library reads it otherwise.
func sameAsTheLibrary(t *testing.T, text []byte) bool {
	t.Helper()
	got, err := DecodeJSONAnswer(text)
	if err != nil {
		return false
	}
	if !jsontext.Value(text).IsValid(jsontext.AllowDuplicateNames(true)) {
		t.Fatalf("%q is not JSON, and was taken", text)
	}
	var want Answer
	if jsontext.Value(text).IsValid() {
		err = json.Unmarshal(text, &want)
		if g, w := spellFields(*got), spellFields(want); err != nil || g != w {
			t.Fatalf("%s is read as\n%s, not\n%s (%v)", text, g, w, err)
		}
	}
	return true
}

// spellFields gives the values behind an answer's pointers.
func spellFields(a Answer) string {
	pointed := fmt.Sprintf("%v %v %#v", a.GoodEnough != nil, a.GoodEnough != nil && *a.GoodEnough, a.Waited)
	a.GoodEnough, a.Waited = nil, nil
	return fmt.Sprintf("%#v %s", a, pointed)
}

func TestAJSONAnswerIsReadAsTheLibraryReadsIt(t *testing.T) {
	for _, text := range jsonAnswers() {
		if !sameAsTheLibrary(t, text) {
			t.Fatalf("%s is refused", text)
		}
		for n := range len(text) {
			if sameAsTheLibrary(t, text[:n]) {
				t.Fatalf("the first %d of %d bytes passed for an answer", n, len(text))
			}
		}
	}
}

func TestWhatIsNoFigureIsRefused(t *testing.T) {
	for _, figure := range []string{"null", `"7"`, "true", "1,", "01", "-", "1e999"} {
		text := `{"series":[{"observed":[` + figure + `]}]}`
		if _, err := DecodeJSONAnswer([]byte(text)); err == nil || !strings.Contains(err.Error(), "at byte") {
			t.Errorf("%s gave %v", text, err)
		}
	}
}

func FuzzJSONAnswer(f *testing.F) {
	for _, text := range jsonAnswers() {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) { sameAsTheLibrary(t, text) })
}

// BenchmarkJSONAnswer reads an hourly week of 300 sites, with reports on 40,000 sources.
func BenchmarkJSONAnswer(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 1))
	a := &Answer{Metric: "jobs", SourceCount: 40_000, Series: make([]Series, 300), Sources: make([]Report, 40_000)}
	for i := range a.Series {
		s := &a.Series[i]
		for range 168 {
			v := 3000 * rng.Float64()
			s.Observed, s.Lower, s.Upper = append(s.Observed, v), append(s.Lower, v*0.99), append(s.Upper, v*1.01)
			s.Stored, s.Missing, s.InTail = append(
				s.Stored,
				15000,
			), append(
				s.Missing,
				rng.Int64N(200),
			), append(
				s.InTail,
				0,
			)
		}
	}
	for i := range a.Sources {
		n := rng.Int64N(400)
		a.Sources[i] = Report{
			Machine:  fmt.Sprintf("n%04d.site000", i),
			Counts:   Counts{20160 - n, n, n, n, 0},
			GapCount: n / 6,
		}
	}
	text := must(stdjson.Marshal(a))
	for name, decode := range map[string]func() error{
		"own":     func() error { _, err := DecodeJSONAnswer(text); return err },
		"library": func() error { return json.Unmarshal(text, new(Answer)) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				if err := decode(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
