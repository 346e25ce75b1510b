package relay

import (
	"cmp"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lacuna-archive/lacuna/wire"
)

// series is a request's samples for one source.
type series struct {
	machine, metric string
	samples         []sample
}

type sample struct {
	time  int64
	value float64
	// labels is a hash of the labels that came with it.
	labels uint64
}

const (
	// earliestTime, in 1973, is later than any time in seconds.
	earliestTime = 100_000_000_000
	// futureSlack is how far ahead of its clock the archive takes a reading.
	futureSlack = 10 * time.Minute
	// seriesField is the field of a WriteRequest that holds a TimeSeries.
	seriesField = 1
	// maxSeries limits one TimeSeries message, which takes many times its size to unpack.
	maxSeries = 1 << 20
)

// selectSeries returns the samples of the relayed metrics in a WriteRequest, by source and time.
// It unpacks one series at a time, so that memory goes only to those that are wanted.
func (r *relay) selectSeries(body []byte, count *tally) ([]*series, error) {
	var selected []*series
	index := map[[2]string]*series{}
	latest := time.Now().Add(futureSlack).UnixMilli()
	var ts prompb.TimeSeries
	for len(body) > 0 {
		field, kind, size := protowire.ConsumeField(body)
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		whole := body[:size]
		if body = body[size:]; field != seriesField || kind != protowire.BytesType {
			continue
		}
		if size > maxSeries {
			return nil, errors.New("a series is over 1 MiB: lower max_samples_per_send")
		}
		_, _, tagSize := protowire.ConsumeTag(whole)
		message, _ := protowire.ConsumeBytes(whole[tagSize:])
		ts = prompb.TimeSeries{Labels: ts.Labels[:0], Samples: ts.Samples[:0]}
		if err := ts.Unmarshal(message); err != nil {
			return nil, err
		}
		machine, metric, hash := r.identify(&ts, count)
		if metric == "" {
			continue
		}
		for _, s := range ts.Samples {
			if s.Timestamp < earliestTime || s.Timestamp > latest {
				count.refuse(1, "%s of %s has the time %d: send Unix milliseconds, at most %v ahead of the relay's clock", metric, machine, s.Timestamp, futureSlack)
				continue
			}
			one := index[[2]string{machine, metric}]
			if one == nil {
				one = &series{machine: machine, metric: metric}
				index[[2]string{machine, metric}], selected = one, append(selected, one)
			}
			one.samples = append(one.samples, sample{s.Timestamp, s.Value, hash})
		}
	}
	for _, one := range selected {
		slices.SortStableFunc(one.samples, func(a, b sample) int { return cmp.Compare(a.time, b.time) })
	}
	return selected, nil
}

// identify returns the source that a series feeds, and a hash of its labels. The metric is empty if
// it feeds none.
func (r *relay) identify(ts *prompb.TimeSeries, count *tally) (machine, metric string, hash uint64) {
	var name string
	for _, label := range ts.Labels {
		switch label.Name {
		case "__name__":
			name = label.Value
		case r.MachineLabel:
			machine = label.Value
		}
	}
	if metric = r.Metrics[name]; metric == "" {
		count.samples[ignored] += len(ts.Samples) + len(ts.Histograms)
		return "", "", 0
	}
	count.refuse(len(ts.Histograms), "%s is a histogram: relay a recording rule that makes one number of it", name)
	if host, _, err := net.SplitHostPort(machine); err == nil {
		machine = host
	}
	if err := wire.CheckName("machine", machine); err != nil {
		count.refuse(len(ts.Samples), "%s: its label %s must name the machine (see --machine-label): %w", name, r.MachineLabel, err)
		return "", "", 0
	}
	for _, label := range ts.Labels {
		hash += xxh3.HashStringSeed(label.Value, xxh3.HashString(label.Name))
	}
	return machine, metric, hash
}
