// Package otlp turns OpenTelemetry's metrics into the series of remote write, under Prometheus's names.
//
// It adds no up and no count, since a collector may split or lose a part of what it has collected. So a relay judges
// whether a scrape is whole as it does for any other sender without those. See journal/otlp.md.
package otlp

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strconv"

	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// ErrTooLarge means that a request's series would take more than their limit.
var ErrTooLarge = errors.New("the request is too large when its labels are written out: lower the collector's batch size")

// Translation is a request as remote write has it. Each series has one sample, or one histogram for a point that cannot be stored.
type Translation struct {
	prompb.WriteRequest
	// Unstorable counts the points whose values are left out: deltas, exponential or malformed histograms, and twins.
	Unstorable int
	// OneResourceEach says that no job and instance has two resources, which could be two collectors' copies of each other.
	OneResourceEach bool
}

// exporter is a job and an instance.
type exporter [2]string

// translator makes one [Translation].
type translator struct {
	Translation
	room      int
	resources map[exporter]map[string]string
	// series has the places of each exporter's series.
	series map[exporter][]int

	// These are about the scope that is being read.
	exporter exporter
	common   map[string]string
}

// Translate turns metrics into series with at most room bytes of labels. An exporter's points get one time if they lie
// within together milliseconds, because a scraper may read the clock for each of its metrics.
func Translate(metrics pmetric.Metrics, together int64, room int) (*Translation, error) {
	t := &translator{room: room, resources: map[exporter]map[string]string{}, series: map[exporter][]int{}}
	t.OneResourceEach = true
	for _, resource := range metrics.ResourceMetrics().All() {
		for _, scope := range resource.ScopeMetrics().All() {
			if err := t.addScope(resource.Resource().Attributes(), scope); err != nil {
				return nil, err
			}
		}
	}
	for _, places := range t.series {
		t.align(places, together)
		t.doubtTwins(places)
	}
	return &t.Translation, nil
}

func (t *translator) addScope(resource pcommon.Map, scope pmetric.ScopeMetrics) error {
	labels := withAttributes(nil, resource)
	service := labels["service_name"]
	if namespace := labels["service_namespace"]; namespace != "" && service != "" {
		service = namespace + "/" + service
	}
	t.exporter = exporter{cmp.Or(service, path.Base(cmp.Or(scope.Scope().Name(), "otlp"))), cmp.Or(labels["service_instance_id"], labels["host_name"])}
	if first, seen := t.resources[t.exporter]; seen && !maps.Equal(first, labels) {
		t.OneResourceEach = false
	}
	t.resources[t.exporter] = labels

	t.common = withAttributes(labels, scope.Scope().Attributes())
	delete(t.common, "service_instance_id")
	if service != "" {
		delete(t.common, "service_name")
		delete(t.common, "service_namespace")
		t.common["otel_scope_name"] = scope.Scope().Name()
	}
	t.common["job"], t.common["instance"] = t.exporter[0], t.exporter[1]
	for _, metric := range scope.Metrics().All() {
		if err := t.addMetric(metric); err != nil {
			return err
		}
	}
	return nil
}

// withAttributes returns a copy of some labels, with attributes added. Values that come to share a name are joined, so that no
// two series become one.
func withAttributes(labels map[string]string, attributes pcommon.Map) map[string]string {
	texts := make(map[string]string, attributes.Len())
	for key, v := range attributes.All() {
		texts[key] = v.AsString()
	}
	all, namer := map[string]string{}, otlptranslator.LabelNamer{}
	maps.Copy(all, labels)
	for _, key := range slices.Sorted(maps.Keys(texts)) {
		name, err := namer.Build(key)
		if err != nil { // nothing is left of it in Prometheus's letters
			name = fmt.Sprintf("key_%x", key)
		}
		if slices.Contains([]string{"__name__", "job", "instance", "le", "quantile"}, name) {
			name = "exported_" + name
		}
		if earlier, taken := all[name]; taken && earlier != texts[key] {
			all[name] = earlier + ";" + texts[key]
		} else {
			all[name] = texts[key]
		}
	}
	return all
}

// point is what all kinds of data point have.
type point interface {
	Attributes() pcommon.Map
	Timestamp() pcommon.Timestamp
	Flags() pmetric.DataPointFlags
}

// part is a series that a point becomes: a suffix of its name, perhaps a further label, and its value.
type part struct {
	suffix string
	label  prompb.Label
	value  float64
}

// add appends the series of a point. If that is unstorable, they have no value.
func (t *translator) add(name string, p point, unstorable bool, parts ...part) error {
	labels := withAttributes(t.common, p.Attributes())
	if unstorable {
		t.Unstorable++
	}
	at := int64(p.Timestamp() / 1e6)
	for _, part := range parts {
		series := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: name + part.suffix}, part.label}}
		for name, text := range labels {
			series.Labels = append(series.Labels, prompb.Label{Name: name, Value: text})
		}
		series.Labels = slices.DeleteFunc(series.Labels, func(l prompb.Label) bool { return l.Value == "" })
		slices.SortFunc(series.Labels, func(a, b prompb.Label) int { return cmp.Compare(a.Name, b.Name) })
		switch {
		case p.Flags().NoRecordedValue():
			series.Samples = []prompb.Sample{{Timestamp: at, Value: math.Float64frombits(value.StaleNaN)}}
		case unstorable:
			series.Histograms = []prompb.Histogram{{Timestamp: at}}
		default:
			series.Samples = []prompb.Sample{{Timestamp: at, Value: part.value}}
		}
		t.room -= series.Size()
		if t.room < 0 {
			return ErrTooLarge
		}
		t.series[t.exporter], t.Timeseries = append(t.series[t.exporter], len(t.Timeseries)), append(t.Timeseries, series)
	}
	return nil
}

func timeOf(series *prompb.TimeSeries) *int64 {
	if len(series.Samples) > 0 {
		return &series.Samples[0].Timestamp
	}
	return &series.Histograms[0].Timestamp
}

// align gives the series at some places the time of the earliest that they lie close to.
func (t *translator) align(places []int, together int64) {
	at := func(place int) *int64 { return timeOf(&t.Timeseries[place]) }
	slices.SortFunc(places, func(a, b int) int { return cmp.Compare(*at(a), *at(b)) })
	first := *at(places[0])
	for _, place := range places {
		if *at(place)-first > together {
			first = *at(place)
		}
		*at(place) = first
	}
}

// doubtTwins takes the values from the series at some places that have come to share their labels and their time.
// They were different things, and would pass for one that was sent twice.
func (t *translator) doubtTwins(places []int) {
	first := map[string]int{}
	for _, place := range places {
		series := &t.Timeseries[place]
		at := *timeOf(series)
		key, _ := (&prompb.TimeSeries{Labels: series.Labels, Samples: []prompb.Sample{{Timestamp: at}}}).Marshal() // it cannot fail
		twin, seen := first[string(key)]
		if !seen {
			first[string(key)] = place
			continue
		}
		for _, s := range []*prompb.TimeSeries{series, &t.Timeseries[twin]} {
			t.Unstorable += len(s.Samples)
			s.Samples, s.Histograms = nil, []prompb.Histogram{{Timestamp: at}}
		}
	}
}

func bound(name string, v float64) prompb.Label {
	return prompb.Label{Name: name, Value: strconv.FormatFloat(v, 'f', -1, 64)}
}
