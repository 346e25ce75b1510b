package sim

import "github.com/lacuna-archive/lacuna/client"

// Batch builds a write from simulated readings. The zero value is empty.
type Batch struct {
	client.Write

	values []float64
	times  []int64
	spans  []Span
}

// Reset empties the batch and keeps its memory.
func (b *Batch) Reset() {
	b.Runs, b.values, b.times = b.Runs[:0], b.values[:0], b.times[:0]
}

// Add adds the readings that src takes in the slots [from, to) and does not lose.
func (b *Batch) Add(src Source, from, to int64) {
	b.addIf(src, from, to, func(s Span) bool { return !s.Lost })
}

func (b *Batch) addIf(src Source, from, to int64, wanted func(Span) bool) {
	b.spans = src.AppendSpans(b.spans[:0], from, to)
	for _, span := range b.spans {
		if wanted(span) {
			b.addSpan(src, span)
		}
	}
}

func (b *Batch) addSpan(src Source, span Span) {
	if src.Metric == RelayedJobs {
		span = src.renumbered(span)
	}
	run := client.Run{Machine: src.Name, Metric: string(src.Metric), Seq: span.Seq}
	if span.Epoch != src.Start {
		run.Epoch = span.Epoch
	}
	b.values = src.AppendValues(b.values, span.Slot, span.N)
	run.Values = b.values[len(b.values)-int(span.N):]
	if (src.Jitters || src.Metric == RelayedJobs) && span.N > 1 {
		for slot := span.Slot; slot < span.End(); slot++ {
			b.times = append(b.times, src.Time(slot))
		}
		run.Times = b.times[len(b.times)-int(span.N):]
	} else {
		run.Time = src.Time(span.Slot)
	}
	b.Runs = append(b.Runs, run)
}

// ReadingTime returns the time of reading i of a run that a Batch built.
func ReadingTime(run *client.Run, i int) int64 {
	if run.Times != nil {
		return run.Times[i]
	}
	return run.Time + int64(i)*Period
}
