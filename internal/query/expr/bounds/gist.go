package bounds

import (
	"github.com/prometheus/prometheus/promql"

	"github.com/lacuna-archive/lacuna/internal/query/gist"
)

// SetGist gives a window its exact samples as a gist. Only a function that takes that kind may be called on it.
func (w *Window) SetGist(d *gist.Gist) {
	w.gist, w.Values = *d, nil
	w.Samples = append(w.Samples[:0], promql.FPoint{T: d.FirstAt, F: d.First}, promql.FPoint{T: d.LastAt, F: d.Last})
	w.Samples = w.Samples[:min(d.Count, 2)]
}

// count returns the number of exact samples.
func (w *Window) count() int { return max(len(w.Samples), int(w.gist.Count)) }

// isNear tells whether an edge of a window lies within 1.1 mean intervals of samples that span some time.
func isNear(edge, span int64, samples int) bool {
	return float64(edge)*float64(samples-1) <= float64(span) || seconds(edge) < seconds(span)/float64(samples-1)*1.1
}

// ofGist is Prometheus's function of two or more samples, where its own code would need them all at hand.
func (w *Window) ofGist(f WindowFunction) float64 {
	d := &w.gist
	if f.Gist == gist.Resets || f.Gist == gist.Changes {
		return d.Steps
	}
	change, sampled := d.Last-d.First, seconds(d.LastAt-d.FirstAt)
	mean := sampled / float64(d.Count-1)
	// The change is stretched to an edge that is near, and otherwise by half an interval.
	reach := func(ms int64) float64 {
		if isNear(ms, d.LastAt-d.FirstAt, int(d.Count)) {
			return seconds(ms)
		}
		return mean / 2
	}
	before, after := reach(d.FirstAt-w.From), reach(w.To-d.LastAt)
	if f.Gist == gist.Counter {
		change += d.Steps
		if sinceZero := sampled * (d.First / change); change > 0 && d.First >= 0 && sinceZero < before {
			before = sinceZero
		}
	}
	factor := (sampled + before + after) / sampled
	if f.name == "rate" {
		factor /= seconds(w.To - w.From)
	}
	return change * factor
}
