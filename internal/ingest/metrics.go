package ingest

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lacuna-archive/lacuna/wire"
)

type metrics struct {
	saved, refused, pushedBack *prometheus.CounterVec
	duration                   *prometheus.HistogramVec
	hedges                     prometheus.Counter
}

func newMetrics(r prometheus.Registerer, lanes ...*lane) *metrics {
	with := promauto.With(r)
	counter := func(name, help, label string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	m := &metrics{
		saved:      counter("lacuna_write_readings_total", "Readings that this node acknowledged, those sent again included.", "lane"),
		refused:    counter("lacuna_write_refused_total", "Runs and marks that this node refused.", "code"),
		pushedBack: counter("lacuna_write_queue_full_total", "Writes that got 429 because their lane's queue was full.", "lane"),
		duration: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "lacuna_write_duration_seconds", Help: "Time from a write's arrival to its acknowledgement.",
		}, []string{"lane"}),
		hedges: with.NewCounter(prometheus.CounterOpts{
			Name: "lacuna_write_hedges_total", Help: "Times that a shard's facts went to a second replica because the first was slow or silent.",
		}),
	}
	// Counters that begin at zero let an alert see their first increase.
	for _, code := range []string{wire.CodeUnknownSource, wire.CodeInvalid, wire.CodeConflict, wire.CodeFuture, wire.CodeExpired, wire.CodeForbidden, wire.CodeQuota} {
		m.refused.WithLabelValues(code)
	}
	for _, l := range lanes {
		m.saved.WithLabelValues(l.name)
		m.duration.WithLabelValues(l.name)
		m.pushedBack.WithLabelValues(l.name)
		with.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "lacuna_write_queue_bytes", Help: "Bytes of the writes that wait or run.", ConstLabels: prometheus.Labels{"lane": l.name},
		}, l.gate.heldBytes)
		with.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "lacuna_write_window_readings", Help: "Roughly how many readings may be in progress at once.", ConstLabels: prometheus.Labels{"lane": l.name},
		}, func() float64 { return float64(l.gate.window.Load()) })
	}
	return m
}

func (m *metrics) observe(l *lane, result wire.WriteResult, took time.Duration) {
	m.saved.WithLabelValues(l.name).Add(float64(result.Saved))
	m.duration.WithLabelValues(l.name).Observe(took.Seconds())
	for _, r := range result.Refused {
		m.refused.WithLabelValues(r.Code).Inc()
	}
}
