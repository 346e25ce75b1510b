package client

import "fmt"

const t0 = 1798761600000

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func sampleAnswer() *Answer {
	return &Answer{Metric: "jobs", From: t0, To: t0 + 3, Step: 3, Over: "avg", Across: "sum", Inventory: 7}
}

// sampleReadings has three sources, each with a run of n readings.
func sampleReadings(n int) *Readings {
	run := StoredRun{Epoch: t0, Seq: 1}
	for i := range n {
		run.Times, run.Values = append(run.Times, t0+int64(i)), append(run.Values, float64(i))
	}
	r := &Readings{Metric: "jobs", From: t0, To: MaxTime, Inventory: 3, Counts: Counts{Stored: int64(3 * n)}}
	for _, machine := range []string{"a", "b", "c"} {
		r.Sources = append(r.Sources, SourceReadings{Report: Report{Machine: machine}, Runs: []StoredRun{run}})
	}
	return r
}

func appendReadings(b []byte, r *Readings) []byte {
	for i := range r.Sources {
		b = AppendSourceReadings(b, &r.Sources[i])
	}
	return AppendReadingsEnd(b, r)
}

// sampleWrite has one run of the given length for each of so many machines.
func sampleWrite(runs, length int) *Write {
	w := &Write{}
	for i := range runs {
		w.Runs = append(w.Runs, Run{Machine: fmt.Sprint("n", i), Metric: "load", Seq: 1, Time: t0, Values: make([]float64, length)})
	}
	return w
}
