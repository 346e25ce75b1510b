package promapi

import (
	"context"
	"net/http"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/wire"
)

// maxReadings bounds the memory of one range selector: the warnings, and any error, must be known
// before the reply begins.
const maxReadings = 2_000_000

// readings evaluates a range selector at time t. Every stored reading is certain, so all are
// given; a selector may also ask for a companion whose one point is the missing count.
func (s *server) readings(ctx context.Context, asker string, p *plan, t int64, limit int) (reply, error) {
	selection := wire.Selection{Metric: p.metric(), Match: p.machines.String()}
	from, to := p.span(t)
	if to <= 0 { // nothing was taken before 1970
		return reply{data: &result{kind: parser.ValueTypeMatrix}}, nil
	}
	selection.From, selection.To = max(from, 0), to
	type source struct {
		series
		missing int64
	}
	var sources []*source
	var last *source
	byLabels := map[string]*source{}
	var builder labels.ScratchBuilder
	var stored, incomplete int64
	_, err := s.archive.Readings(ctx, asker, selection, func(r *wire.SourceReadings) error {
		if stored += r.Stored; stored > maxReadings {
			return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeTooLarge,
				"the range selector covers over %d readings: narrow it, or stream them from /v1/readings", maxReadings)
		}
		if err := memory.Grow(ctx, r.Stored*pointBytes+seriesBytes); err != nil {
			return err
		}
		// A source with very many readings comes in several calls, and only the first has its counts.
		if r.Stored+r.Missing > 0 {
			own := p.labels(&builder, inventory.Empty(), termLabels(s.inventory.Current(), r.Machine, r.Term))
			key := string(own.Bytes(nil))
			if last = byLabels[key]; last == nil { // else an earlier term had the same labels
				last = &source{series: series{labels: own}}
				sources, byLabels[key] = append(sources, last), last
			}
			if last.missing == 0 && r.Missing > 0 {
				incomplete++
			}
			last.missing += r.Missing
		}
		for _, run := range r.Runs {
			last.times, last.values = append(last.times, run.Times...), append(last.values, run.Values...)
		}
		return nil
	})
	if err != nil {
		return reply{}, err
	}

	var answer reply
	if incomplete > 0 {
		answer.warn(`%d of %d sources have holes in the range; %s="missing" gives how many readings may be absent`,
			incomplete, len(sources), variantLabel)
	}
	slices.SortFunc(sources, func(a, b *source) int { return labels.Compare(a.labels, b.labels) })
	variants := p.wanted()
	withPlain, withMissing := slices.Contains(variants, plainVariant), slices.Contains(variants, missingVariant)
	var all []*series
	for _, source := range truncate(sources, limit, &answer) {
		if withPlain && len(source.times) > 0 {
			all = append(all, &source.series)
		}
		if withMissing && (source.missing > 0 || !withPlain) {
			companion := &series{labels: source.labels, variant: missingVariant}
			companion.add(selection.To-1, float64(source.missing))
			all = append(all, companion)
		}
	}
	answer.data = &result{kind: parser.ValueTypeMatrix, pieces: inPieces(all, pointsInPiece*len(all)/int(stored+1), slices.Values)}
	return answer, nil
}
