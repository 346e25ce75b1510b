package node

import (
	"context"
	"encoding/json"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lacuna-archive/lacuna/internal/ingest/contact"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/wire"
)

const methodContacts = "node.contacts"

// Sites asks every node what it has heard from the sites.
func (n *Node) Sites(ctx context.Context) wire.Sites {
	members := n.keeper.Current().Nodes
	reports := make([]wire.Sites, len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		asking.Go(func() {
			if n.askNode(ctx, member.Name, peer.Query, methodContacts, nil, &reports[i]) != nil {
				reports[i] = wire.Sites{Unheard: []string{member.Name}}
			}
		})
	}
	asking.Wait()
	return contact.Merge(reports, n.machinesBySite())
}

func (n *Node) serveContacts(context.Context, string, []byte) ([]byte, error) {
	return json.Marshal(n.contacts.Report())
}

// machinesBySite counts the machines of every site that are not retired.
func (n *Node) machinesBySite() map[string]int {
	snapshot, now, counts := n.keeper.Current(), n.keeper.Now().UnixMilli(), map[string]int{}
	for _, slice := range snapshot.Slices() {
		for _, m := range slice.Machines {
			count := counts[m.Site]
			if m.End > now && snapshot.Machine(m.Name) == m {
				count++
			}
			counts[m.Site] = count
		}
	}
	return counts
}

func siteDesc(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("lacuna_site_"+name, help, []string{"site"}, nil)
}

var (
	siteMachinesDesc = siteDesc("machines", "The site's machines that are not retired.")
	siteHeardDesc    = siteDesc("heard_timestamp_seconds", "When this node last had a write for the site; 0 if it has had none.")
	siteRefusedDesc  = siteDesc("refused_timestamp_seconds", "When this node last refused the token of one of the site's producers; 0 if it has not.")
	siteBacklogDesc  = siteDesc("backlog_seconds", "The age of the oldest unsent reading that a producer of the site has lately told this node.")
	backupDesc       = prometheus.NewDesc("lacuna_backup_timestamp_seconds", "When this node was last told of a finished backup; 0 if it was not.", nil, nil)
)

func (n *Node) collectSites(out chan<- prometheus.Metric) {
	seconds := func(d *prometheus.Desc, ms int64, labels ...string) {
		out <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, float64(ms)/1000, labels...)
	}
	own := contact.Merge([]wire.Sites{n.contacts.Report()}, n.machinesBySite())
	seconds(backupDesc, own.Backup)
	for _, site := range own.Sites {
		out <- prometheus.MustNewConstMetric(siteMachinesDesc, prometheus.GaugeValue, float64(site.Machines), site.Site)
		seconds(siteHeardDesc, site.Heard, site.Site)
		seconds(siteRefusedDesc, site.Refused, site.Site)
		seconds(siteBacklogDesc, int64(site.Backlog), site.Site)
	}
}
