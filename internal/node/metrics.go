package node

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
)

func (n *Node) registerMetrics() {
	n.registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewBuildInfoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.CollectorFunc(n.collect),
		prometheus.CollectorFunc(n.collectDisk),
		uncheckedCollector(n.collectSites),
		prometheus.CollectorFunc(n.account.Collect),
		prometheus.CollectorFunc(n.connections.collect),
	)
}

var (
	readyDesc  = prometheus.NewDesc("lacuna_ready", "1 if this node may vote and answer for all its shards.", nil, nil)
	expiryDesc = prometheus.NewDesc("lacuna_certificate_expiry_timestamp_seconds", "When the node's certificate expires; +Inf without one.", nil, nil)
	peerDesc   = prometheus.NewDesc("lacuna_peer_up", "1 if the peer answers this node's heartbeats.", []string{"peer"}, nil)

	distanceDesc = prometheus.NewDesc("lacuna_peer_distance_seconds",
		"The least recent round trip to the peer; 0 below 5 ms.", []string{"peer"}, nil)
	shunnedDesc = prometheus.NewDesc("lacuna_peer_shunned",
		"1 while this node passes the peer, or itself, by for being slow.", []string{"peer"}, nil)
	shunsDesc = prometheus.NewDesc("lacuna_peer_shuns_total",
		"Times that this node began to pass the peer, or itself, by.", []string{"peer"}, nil)
)

func (n *Node) collect(out chan<- prometheus.Metric) {
	gauge := func(d *prometheus.Desc, value int64, labels ...string) {
		out <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, float64(value), labels...)
	}
	oneIf := map[bool]int64{true: 1}
	gauge(readyDesc, oneIf[n.Ready() == nil])
	expiry := math.Inf(1)
	if n.cfg.Credentials != nil {
		expiry = float64(n.cfg.Credentials.Expiry().Unix())
	}
	out <- prometheus.MustNewConstMetric(expiryDesc, prometheus.GaugeValue, expiry)
	for _, member := range n.keeper.Current().Nodes {
		if member.Name != n.cfg.Name {
			gauge(peerDesc, oneIf[n.transport.Healthy(member.Name)], member.Name)
		}
		measure := n.transport.Gauge()
		shuns, shunned := measure.Shuns(member.Name)
		gauge(shunnedDesc, oneIf[shunned], member.Name)
		out <- prometheus.MustNewConstMetric(shunsDesc, prometheus.CounterValue, float64(shuns), member.Name)
		distance := measure.Distance(member.Name).Seconds()
		out <- prometheus.MustNewConstMetric(distanceDesc, prometheus.GaugeValue, distance, member.Name)
	}
}

// uncheckedCollector collects metrics that need not exist when it is registered.
type uncheckedCollector func(chan<- prometheus.Metric)

func (uncheckedCollector) Describe(chan<- *prometheus.Desc)       {}
func (c uncheckedCollector) Collect(out chan<- prometheus.Metric) { c(out) }
