package sender

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"strconv"

	"github.com/prometheus/common/model"
)

// Series is a stored series of a sender, with the labels under which it is sent and without its name. First and Last are the
// times of its samples in some span, in Unix milliseconds.
type Series struct {
	Labels      map[string]string
	First, Last int64
}

// Stored returns the series of a metric that have samples between two times, and that the sender passes on under that name.
// It returns none if the sender stores nothing, or does not show its filters.
func (r *Reader) Stored(ctx context.Context, metric string, from, to int64) (all []Series, _ error) {
	s := r.server.Load()
	if s == nil {
		return nil, nil
	}
	var answer struct {
		Result []struct {
			Metric map[string]string `json:"metric"`
			Values [][2]any          `json:"values"`
		} `json:"result"`
	}
	query := url.Values{
		"query": {fmt.Sprintf("{%s=%q}[%dms]", model.MetricNameLabel, metric, to-from)},
		"time":  {strconv.FormatFloat(float64(to)/1000, 'f', 3, 64)},
	}
	_, err := r.getData(ctx, "/api/v1/query", query.Encode(), &answer)
	timeOf := func(sample [2]any) int64 {
		seconds, _ := sample[0].(float64) // anything else gives a time that nobody takes
		return int64(math.Round(seconds * 1000))
	}
	for _, found := range answer.Result {
		if labels := s.sentAs(metric, found.Metric); labels != nil && len(found.Values) > 0 {
			all = append(all, Series{labels, timeOf(found.Values[0]), timeOf(found.Values[len(found.Values)-1])})
		}
	}
	return all, err
}
