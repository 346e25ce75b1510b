package relay

import (
	"bytes"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// collect adds a resource with one scope to some metrics. Its sum has a point for each value, and they lie a few milliseconds apart.
func (s selector) collect(metrics pmetric.Metrics, slot int, offset int64, scope string, values ...int64) pmetric.ResourceMetrics {
	resource := metrics.ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("host.name", s.machine)
	scoped := resource.ScopeMetrics().AppendEmpty()
	scoped.Scope().SetName("receiver/" + scope)
	metric := scoped.Metrics().AppendEmpty()
	metric.SetName(scope + ".jobs")
	metric.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	for i, v := range values {
		point := metric.Sum().DataPoints().AppendEmpty()
		point.SetTimestamp(pcommon.Timestamp((s.at(slot) + offset + 3*int64(i)) * 1e6))
		point.Attributes().PutInt("queue", int64(i))
		point.SetIntValue(v)
	}
	return resource
}

func otlpRequest(kind string, body []byte) *http.Request {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write(body)
	packer.Close()
	r := httptest.NewRequest(http.MethodPost, OTLPPath, &packed)
	r.Header.Set("Content-Type", kind)
	r.Header.Set("Content-Encoding", "gzip")
	return r
}

// export sends metrics, in JSON for odd slots, and lets an interval pass.
func (s selector) export(slot int, metrics pmetric.Metrics, reply string) {
	s.t.Helper()
	kind, encoder := otlpProtobuf, pmetric.Marshaler(&pmetric.ProtoMarshaler{})
	if slot%2 == 1 {
		kind, encoder = otlpJSON, &pmetric.JSONMarshaler{}
	}
	body, err := encoder.MarshalMetrics(metrics)
	s.must(err)
	expectReply(s.t, s.handler, otlpRequest(kind, body), http.StatusOK, reply)
	s.pass(interval * time.Millisecond)
}

// exportEach sends what fill adds for each of six slots.
func (s selector) exportEach(reply string, fill func(metrics pmetric.Metrics, slot int)) {
	s.t.Helper()
	for slot := range 6 {
		metrics := pmetric.NewMetrics()
		fill(metrics, slot)
		s.export(slot, metrics, reply)
	}
	s.pass(time.Minute)
}

var storiesOfOTLP = map[string]func(selector){
	"scrapers keep their own times": func(s selector) {
		s.exportEach("", func(m pmetric.Metrics, slot int) {
			s.collect(m, slot, 0, "a", 3, 5)
			s.collect(m, slot, 2500, "b", 7)
		})
		s.expectTotal("a_jobs", 2, 3, 8, 8)
		s.expectTotal("b_jobs", 2, 3, 7, 7)
	},
	"a lost request is a hole, which its retry fills": func(s selector) {
		s.exportEach("", func(m pmetric.Metrics, slot int) {
			if slot != 3 {
				s.collect(m, slot, 0, "a", 3, 5)
			}
		})
		s.awaitUnknown("a_jobs", 3)
		late := pmetric.NewMetrics()
		s.collect(late, 3, 0, "a", 3, 5)
		s.export(3, late, "")
		s.pass(time.Minute)
		s.expectTotal("a_jobs", 2, 4, 8, 8)
	},
	"a scrape that lacks a part is a hole": func(s selector) {
		s.exportEach("", func(m pmetric.Metrics, slot int) { s.collect(m, slot, 0, "a", []int64{3, 5}[:2-one(slot == 3)]...) })
		s.expectTotal("a_jobs", 1, 1, 8, 8)
		s.awaitUnknown("a_jobs", 3)
	},
	"deltas are refused, and are a hole": func(s selector) {
		s.exportEach("deltas", func(m pmetric.Metrics, slot int) {
			s.collect(m, slot, 0, "a", 3).ScopeMetrics().At(0).Metrics().At(0).Sum().SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
		})
		s.awaitUnknown("a_jobs", 2)
	},
	"two collectors of one host do not add up behind a third": func(s selector) {
		s.exportEach("", func(m pmetric.Metrics, slot int) {
			for _, collector := range []string{"x", "y"} {
				s.collect(m, slot, 0, "a", 8).Resource().Attributes().PutStr("collector", collector)
			}
		})
		s.expectDoubt("a_jobs")
	},
	"bad requests are refused": func(s selector) {
		expectReply(s.t, s.handler, otlpRequest("text/plain", nil), http.StatusUnsupportedMediaType, otlpJSON)
		expectReply(s.t, s.handler, otlpRequest(otlpJSON, []byte("{")), http.StatusBadRequest, "not a request")
		expectReply(s.t, s.handler, otlpRequest(otlpProtobuf, []byte{10, 99}), http.StatusBadRequest, "not a request")
		expectReply(s.t, s.handler, otlpRequest(otlpJSON, []byte(strings.Repeat(" ", maxOTLP+1))), http.StatusRequestEntityTooLarge, "batch size")
	},
}

func TestOTLP(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for i, name := range slices.Sorted(maps.Keys(storiesOfOTLP)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSelector(t, cluster, "host"+string(rune('a'+i)), `a_jobs{job="a"},min=0`, `b_jobs{job="b"},min=0`)
			s.trustDelivery()
			storiesOfOTLP[name](s)
		})
	}
}
