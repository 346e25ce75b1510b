package wire

import (
	"fmt"
	"maps"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Scrapes is consecutive readings of a target. In JSON each is an array of [Sample].
type Scrapes []scrape.Scrape

// Sample is the value of one series in a scrape. One that is not finite is unknown.
type Sample struct {
	Metric string            `json:"metric"`
	Labels map[string]string `json:"labels,omitempty"`
	Value  Float             `json:"value"`
}

func (s *Sample) parse() (scrape.Sample, error) {
	labels := make([]scrape.Label, 0, len(s.Labels))
	for name, value := range s.Labels {
		labels = append(labels, scrape.Label{Name: name, Value: value})
	}
	series, err := scrape.NewSeries(s.Metric, labels...)
	return scrape.Sample{Series: series, Value: float64(s.Value)}, err
}

// NewScrape makes a scrape of samples in any order. A [scrape.Builder] is quicker for many.
func NewScrape(samples ...Sample) (scrape.Scrape, error) { return build(new(scrape.Builder), samples) }

func build(b *scrape.Builder, samples []Sample) (_ scrape.Scrape, err error) {
	parsed := make([]scrape.Sample, len(samples))
	for i := range samples {
		parsed[i], err = samples[i].parse()
		if err != nil {
			return scrape.Scrape{}, err
		}
	}
	return b.Build(parsed)
}

// Samples unpacks each scrape. Those with the same series share their labels.
func (all Scrapes) Samples() ([][]Sample, error) {
	out := make([][]Sample, len(all))
	for i, s := range all {
		out[i] = make([]Sample, len(s.Values))
		if i > 0 && s.List.Hash() == all[i-1].List.Hash() {
			copy(out[i], out[i-1])
		} else {
			series, err := s.List.Series()
			if err != nil {
				return nil, err
			}
			for j, one := range series {
				out[i][j] = Sample{Metric: one.Metric(), Labels: maps.Collect(one.Labels())}
			}
		}
		for j, v := range s.Values {
			out[i][j].Value = Float(v)
		}
	}
	return out, nil
}

// MarshalJSON implements [encoding/json.Marshaler].
func (all Scrapes) MarshalJSON() ([]byte, error) {
	samples, err := all.Samples()
	if err != nil {
		return nil, err
	}
	return json.Marshal(samples, json.Deterministic(true))
}

// UnmarshalJSON refuses a sample without a value, and a scrape that is null: neither may pass for a zero.
func (all *Scrapes) UnmarshalJSON(b []byte) error {
	var given [][]struct {
		Metric string            `json:"metric"`
		Labels map[string]string `json:"labels"`
		Value  *Float            `json:"value"`
	}
	if err := json.Unmarshal(b, &given, json.RejectUnknownMembers(true)); err != nil {
		return err
	}
	var builder scrape.Builder
	var samples []Sample
	*all = nil
	for i, one := range given {
		if one == nil {
			return fmt.Errorf("scrape %d is null: give [] if it was empty, and end the run before one that failed", i)
		}
		samples = samples[:0]
		for _, s := range one {
			if s.Value == nil {
				return fmt.Errorf(`scrape %d: a sample of %.100q has no value: give a number, or "NaN" if it is unknown`, i, s.Metric)
			}
			samples = append(samples, Sample{s.Metric, s.Labels, *s.Value})
		}
		built, err := build(&builder, samples)
		if err != nil {
			return fmt.Errorf("scrape %d: %w", i, err)
		}
		*all = append(*all, built)
	}
	return nil
}
