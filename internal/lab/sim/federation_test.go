package sim

import (
	"math"
	"slices"
	"testing"
)

const testStart = 1798761600000 // 2027-01-01

func newFederation(t testing.TB, cfg Config) *Federation {
	t.Helper()
	if cfg.Streams == nil {
		cfg.Streams = AllStreams(testStart)
	}
	f, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestFullSizeShape(t *testing.T) {
	f := newFederation(t, Config{Seed: 1, Machines: 40000})
	largest, smallest := len(f.AllSites[0].Machines), len(f.AllSites[299].Machines)
	if len(f.AllSites) != 300 || len(f.AllMachines) != 40000 || largest < 2000 || smallest > 50 {
		t.Errorf("%d machines at %d sites of %d to %d", len(f.AllMachines), len(f.AllSites), smallest, largest)
	}
	var gaps, delivered int64
	var spans []Span
	for _, m := range f.AllMachines {
		src, _ := m.Source(f.Streams[0])
		spans = src.AppendSpans(spans[:0], testStart/Period, (testStart+Week)/Period)
		for i, s := range spans {
			if !s.Lost {
				delivered += s.N
			} else if i == 0 || !spans[i-1].Lost {
				gaps++
			}
		}
	}
	t.Logf("sites of %d to %d, %d gaps, %d readings", smallest, largest, gaps, delivered)
	if gaps < 970_000 || gaps > 1_005_000 || delivered < 790e6 || delivered > 802e6 {
		t.Errorf("a week has %d gaps and %d readings, want about 987,000 and 798 million", gaps, delivered)
	}
}

func TestValuesKeepLimitsAndDoNotDependOnTheWindow(t *testing.T) {
	f := newFederation(t, Config{Seed: 2, Machines: 200})
	changes := map[Metric][2]float64{
		RunningJobs: {0.19, 0.21}, FreeCPUs: {0.28, 0.32}, QueueLength: {0.05, 0.3}, LoadAverage: {0.95, 1}, DiskFree: {0.35, 0.4},
	}
	const slot, n = testStart / Period, Week / Period
	for _, stream := range f.Streams {
		var changed float64
		for _, m := range f.AllMachines {
			src, _ := m.Source(stream)
			values := src.AppendValues(nil, slot, n)
			if lo, hi := src.Limits(); slices.Min(values) < lo || slices.Max(values) > hi {
				t.Fatalf("%s of %s leaves [%g, %g]", stream.Metric, m.Name, lo, hi)
			}
			at := int64(m.Index * 7)
			if !slices.Equal(src.AppendValues(nil, slot+at, at+1), values[at:2*at+1]) {
				t.Fatalf("%s of %s differs when asked from slot %d", stream.Metric, m.Name, at)
			}
			changed += float64(len(slices.Compact(values)))
		}
		share, want := changed/float64(n*200), changes[stream.Metric]
		if share < want[0] || share > want[1] {
			t.Errorf("%s changes on %.3f of ticks, want %v", stream.Metric, share, want)
		}
	}
}

func TestSpansNumberEveryReadingOnce(t *testing.T) {
	f := newFederation(t, Config{Seed: 3, Machines: 600, GapsPerWeek: 200})
	const from, to = testStart / Period, (testStart + 90*Day) / Period
	var pauses, epochs, added, retired int
	for _, m := range f.AllMachines {
		src, _ := m.Source(f.Streams[0])
		last := Span{Slot: src.Start / Period, Epoch: src.Start, Seq: 1}
		for i, s := range src.AppendSpans(nil, from, to) {
			want := last.Seq + last.N
			if s.Epoch != last.Epoch {
				want = 1
				epochs++
			} else if s.Slot > last.End() {
				pauses++
			}
			if s.N < 1 || s.Seq != want || s.Slot < last.End() || s.End() > m.End/Period {
				t.Fatalf("%s: %+v follows %+v", m.Name, s, last)
			}
			if i%50 == 0 {
				alone := src.AppendSpans(nil, s.End()-1, s.End())
				if !slices.Equal(alone, []Span{s.part(s.End()-1, s.End(), s.Lost)}) {
					t.Fatalf("%s: the last slot of %+v alone is %+v", m.Name, s, alone)
				}
			}
			last = s
		}
		if m.Start > f.Start {
			added++
		}
		if m.End != Never {
			retired++
		}
	}
	if min(pauses, epochs, added, retired) == 0 {
		t.Errorf("%d pauses, %d new epochs, %d added, %d retired: want some of each", pauses, epochs, added, retired)
	}
}

func TestSharesCoverEverySiteOnce(t *testing.T) {
	f := newFederation(t, Config{Machines: 40000})
	seen := map[*Site]int{}
	for host := range 7 {
		machines := 0
		for _, s := range f.Share(host, 7) {
			seen[s]++
			machines += len(s.Machines)
		}
		if math.Abs(float64(machines)-40000.0/7) > 100 {
			t.Errorf("host %d has %d machines", host, machines)
		}
	}
	for _, s := range f.AllSites {
		if seen[s] != 1 {
			t.Errorf("%s is on %d hosts", s.Name, seen[s])
		}
	}
}

func TestBadConfigsAreRefused(t *testing.T) {
	streams := AllStreams(testStart)
	for _, cfg := range []Config{
		{Streams: streams},
		{Machines: MaxMachines + 1, Streams: streams},
		{Machines: 2, Sites: 3, Streams: streams},
		{Machines: 2, GapsPerWeek: math.NaN(), Streams: streams},
		{Machines: 2},
		{Machines: 2, Streams: AllStreams(5)},
		{Machines: 2, Streams: append(streams, streams[0])},
	} {
		if _, err := New(cfg); err == nil {
			t.Errorf("%+v was accepted", cfg)
		}
	}
}

func BenchmarkValues(b *testing.B) {
	f := newFederation(b, Config{Machines: 100})
	for _, stream := range f.Streams {
		b.Run(string(stream.Metric), func(b *testing.B) {
			var values []float64
			for i := 0; b.Loop(); i++ {
				src, _ := f.AllMachines[i%100].Source(stream)
				values = src.AppendValues(values[:0], testStart/Period+int64(i), Day/Period)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(values)), "ns/reading")
		})
	}
}
