package origin

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/model"
)

// export asks a VictoriaMetrics, which gives a line for each series.
func (s *Server) export(ctx context.Context, selector Selector, span model.Span, visit func(*Series) error) error {
	return s.call(ctx, "export", parameters(span, selector), nil, func(r *http.Response) error {
		for lines := bufio.NewReaderSize(r.Body, 1<<16); ; {
			line, err := lines.ReadString('\n')
			if err != nil && !errors.Is(err, io.EOF) {
				return err
			} else if line == "" {
				return nil
			}
			series, ok := parseLine(strings.TrimSpace(line), span)
			if !ok {
				return fmt.Errorf("%w: it has %.300q", errBrokenOff, line)
			}
			if err := visit(series); err != nil {
				return err
			}
		}
	})
}

// parseLine reads {"metric":{…},"values":[…],"timestamps":[…]}. That is no JSON where a value is not finite.
func parseLine(line string, span model.Span) (_ *Series, ok bool) {
	metric, rest, _ := strings.Cut(strings.TrimPrefix(line, `{"metric":`), `,"values":[`)
	values, rest, _ := strings.Cut(rest, `],"timestamps":[`)
	times, whole := strings.CutSuffix(rest, "]}")
	var labels map[string]string
	commas := strings.Count(times, ",")
	if !whole || json.Unmarshal([]byte(metric), &labels, anyBytes) != nil || strings.Count(values, ",") != commas {
		return nil, false
	}
	series := &Series{Samples: make([]Sample, 0, commas+1)}
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		series.Labels = append(series.Labels, prompb.Label{Name: name, Value: labels[name]})
	}
	for times != "" {
		var when, what string
		when, times, _ = strings.Cut(times, ",")
		what, values, _ = strings.Cut(values, ",")
		t, errTime := strconv.ParseInt(when, 10, 64)
		v, errValue := parseValue(what)
		if cmp.Or(errTime, errValue) != nil {
			return nil, false
		}
		if span.Contains(t) {
			series.Samples = append(series.Samples, Sample{t, v})
		}
	}
	return series, true
}

// parseValue takes every NaN for a stale marker. If it was a sample, its scrape is short of its count.
func parseValue(text string) (float64, error) {
	if text == "null" || text == "NaN" {
		return math.Float64frombits(value.StaleNaN), nil
	}
	return strconv.ParseFloat(strings.Trim(text, `"`), 64)
}
