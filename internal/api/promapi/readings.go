package promapi

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query/expr"
)

// readings evaluates a range selector. Every stored reading is certain, so all are given; a selector may
// also ask for a companion whose one point is the missing count.
func (s *server) readings(ctx context.Context, request expr.Request, limit int) (reply, error) {
	sources, end, notes, err := s.Readings(ctx, request)
	if err != nil {
		return reply{}, err
	}
	answer := reply{Notes: notes}
	incomplete := 0
	for _, source := range sources {
		if source.Missing > 0 {
			incomplete++
		}
	}
	if incomplete > 0 {
		answer.Warn(`%d of %d sources have holes in the range; %s="missing" gives how many readings may be absent`,
			incomplete, len(sources), expr.VariantLabel)
	}
	variants := expr.Variants(request.Expr)
	withPlain, withMissing := slices.Contains(variants, expr.Plain), slices.Contains(variants, expr.Missing)
	var all []*series
	for _, source := range truncate(sources, limit, &answer) {
		if withPlain && len(source.Readings) > 0 {
			all = append(all, &series{labels: source.Labels, points: source.Readings})
		}
		if withMissing && (source.Missing > 0 || !withPlain) {
			companion := &series{labels: source.Labels, variant: expr.Missing}
			companion.add(end, float64(source.Missing))
			all = append(all, companion)
		}
	}
	pieces := inPieces(all, func(s *series) int { return len(s.points) + labelPoints(s.labels) }, slices.Values)
	answer.data = &result{kind: parser.ValueTypeMatrix, pieces: pieces}
	return answer, nil
}
