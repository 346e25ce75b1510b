package otlp

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pmetric"
)

func attributes(pairs ...string) string {
	var all []string
	for pair := range slices.Chunk(pairs, 2) {
		all = append(all, fmt.Sprintf(`{"key":%q,"value":{"stringValue":%q}}`, pair[0], pair[1]))
	}
	return `"attributes":[` + strings.Join(all, ",") + "]"
}

func translate(t *testing.T, resource, metric string, room int) (series []string, _ error) {
	metrics, err := (&pmetric.JSONUnmarshaler{}).UnmarshalMetrics(fmt.Appendf(nil,
		`{"resourceMetrics":[{"resource":{%s},"scopeMetrics":[{"scope":{"name":"a/b/cpu"},"metrics":[%s]}]}]}`, resource, metric))
	if err != nil {
		t.Fatal(err)
	}
	translated, err := Translate(metrics, 1000, room)
	if err != nil {
		return nil, err
	}
	for _, s := range translated.Timeseries {
		line := ""
		for _, l := range s.Labels {
			line += l.Name + "=" + l.Value + " "
		}
		line = strings.NewReplacer("__name__=", "", "host_name=h ", "", "instance=h job=cpu ", "").Replace(line) + fmt.Sprint("@", *timeOf(&s))
		for _, sample := range s.Samples {
			line += fmt.Sprint(" ", sample.Value)
		}
		series = append(series, line)
	}
	slices.Sort(series)
	return series, nil
}

func TestMetricsGetPrometheusNamesAndKeepTheirIdentity(t *testing.T) {
	const at, host = `"timeUnixNano":"5000000000"`, `"attributes":[{"key":"host.name","value":{"stringValue":"h"}}]`
	for _, c := range []struct{ resource, metric, want string }{
		{host, `{"name":"cpu.time","unit":"s","sum":{"aggregationTemporality":2,"isMonotonic":true,"dataPoints":[{` + at + `,"asInt":"7"}]}}`,
			"cpu_time_seconds_total @5000 7"},
		{host, `{"name":"g","gauge":{"dataPoints":[{` + at + `,"asDouble":1},{"timeUnixNano":"5900000000","asDouble":2,` + attributes("x", "y") +
			`},{"timeUnixNano":"6100000000","asDouble":3}]}}`, "g @5000 1|g @6100 3|g x=y @5000 2"},
		{host, `{"name":"g","gauge":{"dataPoints":[{` + at + `,"asDouble":1,` + attributes("a.b", "1", "a_b", "2", "job", "own") + `}]}}`,
			"g a_b=1;2 exported_job=own @5000 1"},
		{host, `{"name":"d","sum":{"aggregationTemporality":1,"dataPoints":[{` + at + `,"asInt":"7"}]}}`, "d @5000"},
		{host, `{"name":"e","exponentialHistogram":{"aggregationTemporality":2,"dataPoints":[{` + at + `,"count":"7"}]}}`, "e @5000"},
		{host, `{"name":"g","gauge":{"dataPoints":[{` + at + `,"flags":1,"asInt":"7"}]}}`, "g @5000 NaN"},
		{host, `{"name":"g","gauge":{"dataPoints":[{` + at + `}]}}`, "g @5000 NaN"},
		{host, `{"name":"h","histogram":{"aggregationTemporality":2,"dataPoints":[{` + at + `,"count":"6","sum":9,"explicitBounds":[0.5,1],"bucketCounts":["1","2","3"]}]}}`,
			"h_bucket le=+Inf @5000 6|h_bucket le=0.5 @5000 1|h_bucket le=1 @5000 3|h_count @5000 6|h_sum @5000 9"},
		{host, `{"name":"s","summary":{"dataPoints":[{` + at + `,"count":"6","sum":9,"quantileValues":[{"quantile":0.5,"value":2}]}]}}`,
			"s quantile=0.5 @5000 2|s_count @5000 6|s_sum @5000 9"},
		{host, `{"name":"h","histogram":{"aggregationTemporality":2,"dataPoints":[{` + at + `,"explicitBounds":[1,2],"bucketCounts":["1"]}]}}`,
			"h_bucket le=+Inf @5000|h_count @5000"},
		{host, `{"name":"数","gauge":{"dataPoints":[{` + at + `,"asInt":"7",` + attributes("..", "v") + `}]}}`, "metric_e695b0 key_2e2e=v @5000 7"},
		{host, `{"name":"g","gauge":{"dataPoints":[{` + at + `,"asInt":"7",` + attributes("a.b", "v") + `},{` + at + `,"asInt":"7",` + attributes("a_b", "v") + `}]}}`,
			"g a_b=v @5000|g a_b=v @5000"},
		{attributes("service.name", "web", "service.namespace", "shop", "service.instance.id", "i", "zone", "z"),
			`{"name":"g","gauge":{"dataPoints":[{` + at + `,"asInt":"7"}]}}`, "g instance=i job=shop/web otel_scope_name=a/b/cpu zone=z @5000 7"},
	} {
		got, err := translate(t, c.resource, c.metric, 1<<20)
		if err != nil || strings.Join(got, "|") != c.want {
			t.Errorf("%s\ngives %q and %v, want %s", c.metric, got, err, c.want)
		}
		if _, err := translate(t, c.resource, c.metric, 10); !errors.Is(err, ErrTooLarge) {
			t.Errorf("%s\ngives %v in too little room", c.metric, err)
		}
	}
}
