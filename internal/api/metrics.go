package api

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests *prometheus.CounterVec
	duration *prometheus.HistogramVec
}

func newMetrics(r prometheus.Registerer) *metrics {
	return &metrics{
		requests: promauto.With(r).NewCounterVec(prometheus.CounterOpts{
			Name: "lacuna_http_requests_total", Help: "HTTP requests by route and status; 499 means that the client left.",
		}, []string{"route", "status"}),
		duration: promauto.With(r).NewHistogramVec(prometheus.HistogramOpts{
			Name: "lacuna_http_request_duration_seconds", Help: "Time from a request's arrival to the last byte of its reply.",
		}, []string{"route"}),
	}
}

// forPath returns a function that records a request of one route.
func (m *metrics) forPath(path string) func(status int, took time.Duration) {
	duration := m.duration.WithLabelValues(path)
	succeeded := m.requests.WithLabelValues(path, "200") // so that rate() sees the first request
	return func(status int, took time.Duration) {
		if cmp.Or(status, http.StatusOK) == http.StatusOK {
			succeeded.Inc()
		} else {
			m.requests.WithLabelValues(path, strconv.Itoa(status)).Inc()
		}
		duration.Observe(took.Seconds())
	}
}
