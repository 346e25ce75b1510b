package movein

import (
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
)

// share gives each sample of a series to the view that has scraped it. A series may lack labels of its target, and so outlast
// a change of those. The time of a sample then tells whose it is. One that several may have scraped is flawed in each.
func (j *job) share(views []*view, s *origin.Series) map[*view]*member {
	likeliest := j.likeliest(views, s)
	shares, owners := map[*view]*member{}, likeliest
	if len(views) == 1 {
		return map[*view]*member{views[0]: {Series: s}}
	}
	for _, sample := range s.Samples {
		hasNoScrape := func(v *view) bool {
			_, has := find(v.reports[selection.Up], sample.Time)
			return !has || v.Contradicts(s.Labels) && !slices.ContainsFunc(likeliest, func(l *view) bool { return l.Replica == v.Replica })
		}
		switch {
		case sample.IsMarker(): // it goes with the sample before
		case len(likeliest) == 1 && !hasNoScrape(likeliest[0]):
			owners = likeliest
		default:
			if owners = j.likeliest(slices.DeleteFunc(slices.Clone(views), hasNoScrape), s); len(owners) == 0 {
				owners = likeliest
			}
		}
		for _, v := range owners {
			if shares[v] == nil {
				shares[v] = &member{Series: &origin.Series{Labels: s.Labels}}
			}
			shares[v].Samples, shares[v].flawed = append(shares[v].Samples, sample), shares[v].flawed || len(owners) > 1
		}
	}
	return shares
}

// likeliest returns the views whose labels a series fits best.
func (j *job) likeliest(views []*view, s *origin.Series) (best []*view) {
	most := 0
	for _, v := range views {
		switch fit := v.Fit(s.Labels); {
		case len(best) == 0 || fit > most:
			best, most = []*view{v}, fit
		case fit == most:
			best = append(best, v)
		}
	}
	return best
}

// spelled returns a series' labels as the relay would have them. Where that scrapes, it writes the le of a histogram and the
// quantile of a summary as 1.0, which older programs leave as 1. Both kinds have a count among the exporter's metrics.
func (j *job) spelled(t *relay.Target, s *origin.Series, has func(metric string) bool) []prompb.Label {
	family, isBucket := strings.CutSuffix(s.Label(selection.NameLabel), "_bucket")
	name := map[bool]string{true: "le", false: "quantile"}[isBucket]
	at := slices.IndexFunc(s.Labels, func(l prompb.Label) bool { return l.Name == name })
	if at < 0 || !has(family+"_count") || !j.isScraped(t) {
		return s.Labels
	}
	number, err := strconv.ParseFloat(s.Labels[at].Value, 64)
	if err != nil {
		return s.Labels
	}
	all := slices.Clone(s.Labels)
	all[at].Value = labels.FormatOpenMetricsFloat(number)
	return all
}

// isScraped tells whether the relay scrapes a target's exporter, or others of its job.
func (j *job) isScraped(t *relay.Target) bool {
	for _, e := range j.Relay.Exporters {
		if e.Job == t.Labels["job"] || e.Machine == t.Machine && portOf(e.Instance) == portOf(t.Labels["instance"]) {
			return true
		}
	}
	return false
}
