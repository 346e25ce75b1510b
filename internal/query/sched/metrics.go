package sched

import "github.com/prometheus/client_golang/prometheus"

var (
	workingDesc = prometheus.NewDesc("lacuna_questions_working", "Questions put to this node that have a slot.", []string{"class"}, nil)
	waitingDesc = prometheus.NewDesc("lacuna_questions_waiting", "Questions that wait for a slot.", []string{"class"}, nil)
	letInDesc   = prometheus.NewDesc("lacuna_questions_admitted_total", "Slots that were given. A wide question has a small one first.", []string{"class"}, nil)
	refusedDesc = prometheus.NewDesc("lacuna_questions_refused_total", "Questions that were refused for want of a slot.", []string{"class"}, nil)
)

// Collect reports the metrics of the slots.
func (s *Scheduler) Collect(out chan<- prometheus.Metric) {
	for class, g := range map[string]*gate{"small": s.small, "wide": s.wide} {
		g.mu.Lock()
		working, waiting, letIn, refused := g.working.Len()+g.lapsed, g.waiting(), g.letIn, g.refused
		g.mu.Unlock()
		out <- prometheus.MustNewConstMetric(workingDesc, prometheus.GaugeValue, float64(working), class)
		out <- prometheus.MustNewConstMetric(waitingDesc, prometheus.GaugeValue, float64(waiting), class)
		out <- prometheus.MustNewConstMetric(letInDesc, prometheus.CounterValue, float64(letIn), class)
		out <- prometheus.MustNewConstMetric(refusedDesc, prometheus.CounterValue, float64(refused), class)
	}
}
