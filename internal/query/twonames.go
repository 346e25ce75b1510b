package query

import (
	"bytes"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// An over question reduces a machine's terms as one source. A term under another name may be on another shard, so a bucket with
// both names would count the machine twice. See [catalog.Catalog.Owners].

// splittable are the reductions to which it makes no difference.
var splittable = []model.Reduction{
	{Over: model.OverSum, Across: model.AcrossSum},
	{Over: model.OverCount, Across: model.AcrossSum},
	{Over: model.OverMin, Across: model.AcrossMin},
	{Over: model.OverMax, Across: model.AcrossMax},
}

// checkOneName refuses a question with such a bucket, or makes its answer partial.
func (p *plan) checkOneName(r *Request, q *scan.Question) error {
	switch {
	case r.Window != 0 && q.ByMachine():
	case q.Level || q.ByMachine() || slices.Contains(splittable, q.Reduction):
		return nil
	case r.Window == 0:
		return p.checkSeams(&q.Grid, r.Partial, func(a, b *catalog.Machine) bool { return bytes.Equal(q.AppendKey(nil, a), q.AppendKey(nil, b)) })
	}
	return p.checkSeams(&q.Grid, r.Partial, isOneSeries)
}

// isOneSeries tells whether only their names keep two terms apart in PromQL.
func isOneSeries(a, b *catalog.Machine) bool {
	return a.Site == b.Site && slices.Equal(a.Labels, b.Labels)
}

// checkSeams is checkOneName for the terms that a question should take together.
func (p *plan) checkSeams(grid *model.Grid, partial bool, together func(a, b *catalog.Machine) bool) error {
	owners := p.snapshot.Owners()
	if len(owners) == 0 {
		return nil
	}
	families := map[string][]catalog.Source{}
	var parts []catalog.Source
	for _, selected := range slices.Concat(p.selected, p.targets) {
		for _, s := range selected.Sources {
			if owner, has := owners[s.Machine.Name]; has {
				families[owner] = append(families[owner], s)
				if owner != s.Machine.Name {
					parts = append(parts, s)
				}
			}
		}
	}
	for _, part := range parts {
		for _, other := range families[owners[part.Machine.Name]] {
			seam, shared := seamInBucket(grid, part, other)
			switch {
			case !shared || part.Machine.Name == other.Machine.Name || !together(part.Machine, other.Machine):
			case !partial:
				return errTwoNames(owners[part.Machine.Name], part.Machine.Name, seam)
			default:
				p.doubtSite(part.Machine.Site)
			}
		}
	}
	return nil
}

// seamInBucket returns an end of a part's life, if one cell has both the part and another source beyond that.
func seamInBucket(q *model.Grid, part, other catalog.Source) (seam int64, _ bool) {
	first, end := q.Overlapping(model.Span{From: part.Start, To: part.End})
	lives := func(from, to int64) bool { return max(from, other.Start) < min(to, other.End) }
	switch {
	case first >= end:
		return 0, false
	case lives(q.Bucket(first).From, part.Start):
		return part.Start, true
	}
	return part.End, lives(part.End, q.Bucket(end-1).To)
}

func errTwoNames(machine, alias string, seam int64) error {
	return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeExpired,
		"a term of machine %q lies under the name %q, so a bucket or a window around %s would count the machine twice: "+
			"ask about the times before and after that apart. Outside PromQL, you can also use then in place of over, group by machine, or add partial=true",
		machine, alias, time.UnixMilli(seam).UTC().Format(time.RFC3339Nano))
}

func errMissedHistory(m *catalog.Machine) error {
	owner := m.Label(wire.HistoryOf)
	return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeExpired,
		"some of that time of machine %q lies under the name %q: match machine=~%q, or add partial=true", owner, m.Name, regexp.QuoteMeta(owner)+"(@.*)?")
}
