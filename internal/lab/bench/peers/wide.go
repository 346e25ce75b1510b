package peers

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// The rows of a wide federation. A panel is about a day of the largest site, in steps of 83 s.
const (
	accounts       row = "by account and site, hourly, a week"
	accountsOffset row = "accounts at an offset"
	accountsLevel  row = "accounts as a level, at an offset"
	loads          row = "load by site, hourly, a week"
	loadsOffset    row = "load at an offset"
	loadsLevel     row = "load as a level, at an offset"
	accountsPanel  row = "panel: jobs by account"
	loadsPanel     row = "panel: load by rack"
	ratesPanel     row = "panel: processor rates by mode"
)

var wideRows = []row{accounts, accountsOffset, accountsLevel, loads, loadsOffset, loadsLevel, accountsPanel, loadsPanel, ratesPanel}

// wideQuestion is [Comparison.question] for those.
func (c Comparison) wideQuestion(r row, i int) question {
	like := map[row]struct {
		row
		metric, by string
	}{
		accounts: {weekly, sim.AccountJobs, "account,site"}, loads: {weekly, sim.NodeLoad, "site"},
		accountsOffset: {weekOffset, sim.AccountJobs, "account,site"}, loadsOffset: {weekOffset, sim.NodeLoad, "site"},
		accountsLevel: {weekLevel, sim.AccountJobs, "account,site"}, loadsLevel: {weekLevel, sim.NodeLoad, "site"},
		accountsPanel: {siteDay, sim.AccountJobs, "account"}, loadsPanel: {siteDay, sim.NodeLoad, "rack"},
		ratesPanel: {siteDay, sim.NodeSeconds, "mode"},
	}[r]
	q := c.question(like.row, i)
	q.row, q.metric, q.by = r, like.metric, like.by
	if r == ratesPanel {
		q.promQL = fmt.Sprintf("sum by (%s) (rate(%s%s[5m]))", q.by, q.metric, q.match)
	}
	return q
}

// writeScrapes sends the runs of one target.
func (p *promQL) writeScrapes(ctx context.Context, w *client.Write) (err error) {
	var list scrape.List
	var listed []scrape.Series
	samples := map[scrape.Series]*[]prompb.Sample{}
	for _, run := range w.Runs {
		for i, s := range run.Scrapes {
			if s.List != list {
				list = s.List
				listed, err = list.Series()
			}
			if err != nil {
				return err
			}
			for k, series := range listed {
				own := samples[series]
				if own == nil {
					own = new([]prompb.Sample)
					samples[series] = own
				}
				*own = append(*own, prompb.Sample{Timestamp: sim.ReadingTime(&run, i), Value: s.Values[k]})
			}
		}
	}
	var request prompb.WriteRequest
	for series, own := range samples {
		labels := p.labels(&client.Run{Machine: w.Runs[0].Machine, Metric: series.Metric()})
		for name, value := range series.Labels() {
			labels = append(labels, prompb.Label{Name: name, Value: value})
		}
		slices.SortFunc(labels, func(a, b prompb.Label) int { return strings.Compare(a.Name, b.Name) })
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{Labels: labels, Samples: *own})
	}
	return p.send(ctx, &request)
}
