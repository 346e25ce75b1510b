package wire

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

const t0 = 1798761600000

func sameBits(a, b []float64) bool {
	return slices.EqualFunc(a, b, func(x, y float64) bool { return math.Float64bits(x) == math.Float64bits(y) })
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func sampleWrite() *Write {
	w := &Write{
		Runs: []Run{
			{Machine: "a", Metric: "load", Seq: 1, Time: t0, Values: []float64{0.5}},
			{Machine: "a", Metric: "jobs", Epoch: t0, Seq: 9, Time: t0 - 7, Step: 30 * Second, Values: []float64{1, 1, 64}},
			{Machine: "b", Metric: "load", Seq: 4, Times: []int64{t0 + 10, t0 + 29990, t0 + 60001}, Values: []float64{math.Pi, math.Copysign(0, -1), 5e-324}},
			// Malformed runs must reach the server as they are.
			{Machine: "b", Metric: "load", Seq: -1, Times: []int64{math.MinInt64, math.MaxInt64}, Values: []float64{math.NaN()}},
			{Metric: "load", Time: 5, Step: -1, Times: []int64{1, 2}, Values: []float64{}},
		},
		Marks: []Mark{{Machine: "b", Metric: "disk", Epoch: t0, Seq: 0, Through: t0 + 30000}},
	}
	for i := range 2 * maxMetrics {
		w.Marks = append(w.Marks, Mark{Machine: "c", Metric: fmt.Sprint("m", i%(maxMetrics+3)), Seq: int64(i), Through: t0})
	}
	return w
}

func TestWriteComesBack(t *testing.T) {
	var d WriteDecoder
	for range 2 {
		want := sampleWrite()
		b := must(want.AppendBinary(nil))
		got := must(d.Decode(b))
		if fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("got  %v\nwant %v", got, want)
		}
		for n := range len(b) {
			if _, err := d.Decode(b[:n]); !HasCode(err, CodeInvalid) {
				t.Fatalf("the first %d of %d bytes gave %v", n, len(b), err)
			}
		}
	}
}

func TestEvenTimesTravelAsAStep(t *testing.T) {
	w := &Write{Runs: []Run{{Times: []int64{t0, t0 + 5, t0 + 10}, Values: []float64{1, 2, 3}}}}
	got := must(new(WriteDecoder).Decode(must(w.AppendBinary(nil)))).Runs[0]
	if got.Time != t0 || got.Step != 5 || got.Times != nil {
		t.Errorf("got %+v", got)
	}
}

func TestPeekWrite(t *testing.T) {
	w := sampleWrite()
	for i, time := range []int64{t0, t0 - 7, t0 + 10} {
		part := &Write{Runs: w.Runs[i:3], Marks: w.Marks}
		want := WriteHead{len(part.Runs) + len(part.Marks), part.Readings(), w.Runs[i].Machine, w.Runs[i].Metric, time}
		if got, ok := PeekWrite(must(part.AppendBinary(nil))[:48]); !ok || got != want {
			t.Errorf("got %+v, %v; want %+v", got, ok, want)
		}
	}
}

func TestOversizedWriteIsRefusedByItsHeader(t *testing.T) {
	b := appendNumbers([]byte(writeMagic), 1, 0, MaxWriteReadings+1, 0)
	if _, err := new(WriteDecoder).Decode(b); !HasCode(err, CodeTooLarge) {
		t.Errorf("got %v", err)
	}
}

func FuzzWrite(f *testing.F) {
	f.Add(must(sampleWrite().AppendBinary(nil)))
	var d, second WriteDecoder
	f.Fuzz(func(t *testing.T, b []byte) {
		head, ok := PeekWrite(b)
		if head.Readings > 1<<16 {
			return
		}
		w, err := d.Decode(b)
		if err != nil {
			return
		}
		if !ok || head.Facts != len(w.Runs)+len(w.Marks) || head.Readings < w.Readings() {
			t.Fatalf("peeking gave %+v, %v for %v", head, ok, w)
		}
		again := must(second.Decode(must(w.AppendBinary(nil))))
		for i, run := range w.Runs {
			if got := again.Runs[i]; got.Machine != run.Machine || got.Seq != run.Seq || !sameBits(got.Values, run.Values) {
				t.Fatalf("%v comes back as %v", run, got)
			}
		}
	})
}

func sampleReport(machine string) Report {
	return Report{
		Machine: machine, Counts: Counts{200, 40, 30, 30, 10}, GapCount: 2, TailCount: 2, LimitsBroken: true,
		Gaps:  []Gap{{t0, 131, 160, t0 + 3900000, t0 + 4800000}, {t0 + 6000000, 1, 1, t0 + 6000000, t0 + 6030000}},
		Tails: []Tail{{t0 + 5100000, t0 + 6000000, t0, 170}, {From: t0 + 6900000, Epoch: t0 + 6000000, Seq: 30}},
	}
}

func withoutHoles(machine string) Report {
	return Report{Machine: machine, Gaps: []Gap{}, Tails: []Tail{}}
}

func sampleAnswer() *Answer {
	nan := math.NaN()
	return &Answer{
		Metric: "jobs", From: t0, To: t0 + 3, Step: 1, Over: "avg", Across: "sum", Inventory: 7, Counts: Counts{1, 2, 3, 4, 5},
		Series: []Series{{
			Labels:   map[string]string{"site": "ayr", "gpu": ""},
			Observed: Floats{8, 8, nan}, Lower: Floats{8, 16.0 / 3, nan}, Upper: Floats{8, math.Inf(1), nan},
			Stored: []int64{120, 80, 0}, Missing: []int64{0, 40, 0}, InTail: []int64{0, 10, 0},
		}},
		SourceCount: 9, HolesListed: true, Sources: []Report{sampleReport("a"), withoutHoles("b")},
	}
}

func TestAnswerComesBack(t *testing.T) {
	partial := sampleAnswer()
	partial.Unavailable, partial.HolesListed, partial.Sources = []Group{{map[string]string{"site": "bude"}}}, false, []Report{{Machine: "c"}}
	for _, want := range []*Answer{sampleAnswer(), partial} {
		b := must(want.AppendBinary(nil))
		var got Answer
		if err := got.UnmarshalBinary(b); err != nil || !bytes.Equal(must(json.Marshal(got)), must(json.Marshal(want))) {
			t.Errorf("got  %+v, %v\nwant %+v", got, err, want)
		}
		for n := range len(b) {
			if got.UnmarshalBinary(b[:n]) == nil {
				t.Fatalf("the first %d of %d bytes passed for an answer", n, len(b))
			}
		}
	}
}

func FuzzAnswer(f *testing.F) {
	f.Add(must(sampleAnswer().AppendBinary(nil)))
	f.Fuzz(func(t *testing.T, b []byte) {
		var a, again Answer
		if a.UnmarshalBinary(b) != nil {
			return
		}
		if err := again.UnmarshalBinary(must(a.AppendBinary(nil))); err != nil || !reflect.DeepEqual(again.Sources, a.Sources) {
			t.Errorf("%+v comes back as %+v, %v", a, again, err)
		}
	})
}

func FuzzReport(f *testing.F) {
	sample := sampleReport("a")
	f.Add(AppendHoles(AppendReport(nil, &sample), &sample))
	var d, second ReportDecoder
	f.Fuzz(func(t *testing.T, b []byte) {
		r, err := d.Decode(b)
		if err != nil {
			return
		}
		again := must(second.Decode(AppendHoles(AppendReport(nil, r), r)))
		if again.Machine != r.Machine || again.Counts != r.Counts || !slices.Equal(again.Gaps, r.Gaps) || !slices.Equal(again.Tails, r.Tails) {
			t.Errorf("%+v comes back as %+v", r, again)
		}
	})
}

func sampleReadings(long int) *Readings {
	run := StoredRun{Epoch: t0 + 6000000, Seq: 2}
	for i := range long {
		run.Times, run.Values = append(run.Times, t0+int64(i*10+i%3)), append(run.Values, float64(i%7))
	}
	return &Readings{Metric: "jobs", From: t0, To: MaxTime, Inventory: 3, Counts: Counts{Stored: 5, Missing: 1}, Sources: []SourceReadings{
		{sampleReport("a"), []StoredRun{{Epoch: t0, Seq: 1, Times: []int64{t0, t0 + 7}, Values: []float64{0.1, 2}}, run}},
		{withoutHoles("b"), []StoredRun{}},
		{withoutHoles("c"), []StoredRun{{Epoch: t0, Seq: 7, Times: []int64{t0}, Values: []float64{3}}}},
	}}
}

func appendReadings(b []byte, r *Readings) []byte {
	for i := range r.Sources {
		b = AppendSourceReadings(b, &r.Sources[i])
	}
	return AppendReadingsEnd(b, r)
}

func TestReadingsComeBack(t *testing.T) {
	for name, c := range map[string]struct {
		long   int
		encode func(*Readings) []byte
		decode func(io.Reader, func(*SourceReadings) error) (*Readings, error)
	}{
		"binary": {2*recordReadings + 5, func(r *Readings) []byte { return appendReadings(nil, r) }, DecodeReadings},
		"json":   {5, func(r *Readings) []byte { return must(json.Marshal(r)) }, DecodeJSONReadings},
	} {
		want := sampleReadings(c.long)
		sources := want.Sources
		got, err := c.decode(bytes.NewReader(c.encode(want)), func(s *SourceReadings) error {
			if !reflect.DeepEqual(*s, sources[0]) {
				t.Errorf("%s: source %s differs", name, s.Machine)
			}
			sources = sources[1:]
			return nil
		})
		if want.Sources = nil; err != nil || len(sources) > 0 || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v, with %d sources left", name, got, err, len(sources))
		}
		b := c.encode(sampleReadings(5))
		for n := range len(b) {
			if _, err := c.decode(bytes.NewReader(b[:n]), func(*SourceReadings) error { return nil }); err == nil {
				t.Fatalf("%s: the first %d of %d bytes passed for a whole stream", name, n, len(b))
			}
		}
	}
}

func FuzzReadings(f *testing.F) {
	f.Add(appendReadings(nil, sampleReadings(20)))
	f.Add(must(json.Marshal(sampleReadings(2))))
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = DecodeJSONReadings(bytes.NewReader(b), func(*SourceReadings) error { return nil })
		_, _ = DecodeReadings(bytes.NewReader(b), func(s *SourceReadings) error {
			for _, run := range s.Runs {
				if len(run.Times) != len(run.Values) || len(run.Times) == 0 {
					t.Errorf("a run has %d times and %d values", len(run.Times), len(run.Values))
				}
			}
			return nil
		})
	})
}

// federationWrite has five metrics of each machine, with small values that change on a fifth of the ticks.
func federationWrite(runs, length int) *Write {
	random, w := rand.New(rand.NewPCG(1, 1)), &Write{}
	for i := range runs {
		values, value := make([]float64, length), float64(random.IntN(64))
		for j := range values {
			if random.IntN(5) == 0 {
				value = max(0, value+float64(random.IntN(5)-2))
			}
			values[j] = value
		}
		w.Runs = append(w.Runs, Run{
			Machine: fmt.Sprintf("n%d.site%d", i/5, i/1000), Metric: []string{"running_jobs", "queue_length", "free_cpus", "load", "disk_free"}[i%5],
			Seq: 200000 + int64(i/5%977), Time: t0 + int64(i/5*7919%30000), Values: values,
		})
	}
	return w
}

func BenchmarkWrite(b *testing.B) {
	for name, w := range map[string]*Write{"live": federationWrite(10000, 1), "backlog": federationWrite(1000, 240)} {
		packed, text := must(w.AppendBinary(nil)), must(json.Marshal(w))
		var d WriteDecoder
		for step, c := range map[string]struct {
			size int
			do   func() error
		}{
			"encode":      {len(packed), func() (err error) { packed, err = w.AppendBinary(packed[:0]); return }},
			"decode":      {len(packed), func() error { _, err := d.Decode(packed); return err }},
			"encode-json": {len(text), func() error { _, err := json.Marshal(w); return err }},
			"decode-json": {len(text), func() error { return json.Unmarshal(text, new(Write)) }},
		} {
			b.Run(name+"/"+step, func(b *testing.B) {
				for b.Loop() {
					if err := c.do(); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*w.Readings()), "ns/reading")
				b.ReportMetric(float64(c.size)/float64(w.Readings()), "bytes/reading")
			})
		}
	}
}

// BenchmarkAnswer decodes a week by the hour for 300 sites, with 40,000 reports.
func BenchmarkAnswer(b *testing.B) {
	a := &Answer{Metric: "running_jobs"}
	for site := range 300 {
		s := Series{Labels: map[string]string{"site": fmt.Sprint("site", site)}}
		for hour := range int64(168) {
			v := float64(site) * 31 / float64(hour+7)
			s.Observed, s.Lower, s.Upper = append(s.Observed, v), append(s.Lower, v*0.9), append(s.Upper, v*1.1)
			s.Stored, s.Missing, s.InTail = append(s.Stored, 16000-hour), append(s.Missing, hour+1), append(s.InTail, 0)
		}
		a.Series = append(a.Series, s)
	}
	for i := range 40000 {
		a.Sources = append(a.Sources, Report{Machine: fmt.Sprintf("n%d.site%d", i, i/133), Counts: Counts{19950, 210, 208, 208, 2}, GapCount: 25, TailCount: 1})
	}
	for name, c := range map[string]struct {
		encoded []byte
		decode  func([]byte) error
	}{
		"binary": {must(a.AppendBinary(nil)), new(Answer).UnmarshalBinary},
		"json":   {must(json.Marshal(a)), func(text []byte) error { return json.Unmarshal(text, new(Answer)) }},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := c.decode(c.encoded); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(c.encoded)), "bytes")
		})
	}
}
