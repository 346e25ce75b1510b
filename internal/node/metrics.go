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
		prometheus.CollectorFunc(n.account.Collect),
		prometheus.CollectorFunc(n.connections.collect),
	)
}

var (
	readyDesc  = prometheus.NewDesc("lacuna_ready", "1 if this node may vote and answer for all its shards.", nil, nil)
	expiryDesc = prometheus.NewDesc("lacuna_certificate_expiry_timestamp_seconds", "When the node's certificate expires; +Inf without one.", nil, nil)
	peerDesc   = prometheus.NewDesc("lacuna_peer_up", "1 if the peer answers this node's heartbeats.", []string{"peer"}, nil)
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
	}
}
