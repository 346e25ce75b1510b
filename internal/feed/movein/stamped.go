package movein

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
)

// joinStamped gives each sample with a time of its own the time of its scrape, where the count then fits, as a relay does.
func (j *job) joinStamped(v *view) {
	valueAt := func(report string, t int64) float64 {
		if at, has := find(v.reports[report], t); has {
			return v.reports[report].Samples[at].Value
		}
		return -1
	}
	lacking := make([]float64, len(v.events))
	for i, e := range v.events {
		lacking[i] = valueAt(selection.Count, e.time)
	}
	var stamped []*member
	for _, m := range v.members {
		isOnTime := false
		v.each(m.Series, func(i int, _ origin.Sample) {
			if i >= 0 {
				lacking[i], isOnTime = lacking[i]-1, true
			}
		})
		if !isOnTime && !strings.Contains(m.Label(selection.NameLabel), ":") {
			stamped = append(stamped, m)
		}
	}
	joining := make([][]*origin.Sample, len(v.events))
	for _, m := range stamped {
		m.Series = &origin.Series{Labels: m.Labels, Samples: slices.Clone(m.Samples)}
		latest, passedOver := map[int]*origin.Sample{}, 0
		for i, e := range v.events {
			beside := relay.Beside(e.time, j.interval, valueAt(selection.Duration, e.time))
			if at, _ := find(m.Series, beside.To); at > 0 && beside.Contains(m.Samples[at-1].Time) && !m.Samples[at-1].IsMarker() {
				latest[i] = &m.Samples[at-1]
				if lacking[i] == 0 {
					passedOver++
				}
			}
		}
		for i, sample := range latest {
			if passedOver < relay.PassedOverAsRule && sample != latest[i-1] {
				joining[i] = append(joining[i], sample)
			}
		}
	}
	for i, samples := range joining {
		for k := 0; k < len(samples) && float64(len(samples)) == lacking[i]; k++ {
			samples[k].Time = v.events[i].time
		}
	}
	for _, m := range stamped {
		slices.SortStableFunc(m.Samples, func(a, b origin.Sample) int { return cmp.Compare(a.Time, b.Time) })
	}
}
