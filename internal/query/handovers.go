package query

import (
	"net/http"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/wire"
)

// An over question reduces a stream and each series apart, so a bucket in which a machine's metric goes from one to the other
// would count the machine twice. They cannot be reduced as one, since the stream may be the sum of several series.
// PromQL needs no such check: it goes by series, and those have their target's labels.

// checkHandovers refuses a question with such a bucket, or makes its answer partial.
func (p *plan) checkHandovers(r *Request, q *scan.Question) error {
	if len(p.targets) == 0 || q.Level || r.Window != 0 || slices.Contains(splittable, q.Reduction) {
		return nil
	}
	streams := map[string][]catalog.Source{} // that begin or end in the range, by machine
	for _, selected := range p.selected {
		for _, s := range selected.Sources {
			if q.Contains(s.Start) || q.Contains(s.End) {
				streams[s.Machine.Name] = append(streams[s.Machine.Name], s)
			}
		}
	}
	if len(streams) == 0 {
		return nil
	}
	about := q.OnTargets(r.Metric, p.matchers, MaxCells)
	for _, selected := range p.targets {
		for _, target := range selected.Sources {
			for _, stream := range streams[target.Machine.Name] {
				switch seam, shared := seamInBucket(&q.Grid, stream, target); {
				case !shared || !about.KeyOf(stream).Fits(about.KeyOf(target)):
				case !r.Partial:
					return errHandover(r.Metric, stream.Machine.Name, seam)
				default:
					p.doubtSite(stream.Machine.Site)
				}
			}
		}
	}
	return nil
}

func errHandover(metric, machine string, seam int64) error {
	return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeExpired,
		"%.100q of machine %q goes between a stream and series, so a bucket around %s would count the machine twice: "+
			"ask about the times before and after that apart, use then in place of over, or add partial=true",
		metric, machine, time.UnixMilli(seam).UTC().Format(time.RFC3339Nano))
}
