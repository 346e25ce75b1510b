package spool

import (
	"cmp"
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// A restore brings back the facts of its backup without the retractions that came after it. Nothing tells a producer
// of a restore, so the spool keeps what it has retracted until that expires, and compares it with the listing.

// retell retracts again what the archive has accepted, and no longer lists.
func (s *Spool) retell(ctx context.Context, archive *client.Client) error {
	d := &declarer{Spool: s, archive: archive}
	s.mu.Lock()
	for _, source := range s.sources {
		if n := len(source.told); n > 0 && source.told[n-1].To > s.horizon {
			d.copies = append(d.copies, *source)
		}
	}
	s.mu.Unlock()
	if len(d.copies) == 0 {
		return nil
	}
	if _, err := s.askTime(ctx, archive); err != nil { // the listing lacks what has expired
		return err
	}
	if err := d.list(ctx); err != nil {
		return err
	}
	compared := map[uint64][]model.Span{} // what is told meanwhile may be newer than the listing
	for i := range d.copies {
		compared[d.copies[i].id] = d.copies[i].told
	}
	s.change(d.copies, func(source *Source) {
		if lost := unlisted(compared[source.id], d.known[source.Machine], source.Metric, s.horizon); len(lost) > 0 {
			s.retractUnderName(source, lost...)
		}
	})
	return nil
}

// unlisted returns the parts of some spans, from a time on, that lie in a term which does not list them as retracted.
func unlisted(spans []model.Span, terms []client.Machine, metric string, from int64) (lost []model.Span) {
	for i := range terms {
		for _, l := range livesOf(terms[i:i+1], metric) {
			life := model.Span{From: max(l.seam, from), To: min(l.end, *cmp.Or(l.End, &l.end))}
			for _, span := range spans {
				span = span.Intersect(life)
				covers := func(listed client.Span) bool { return listed.From <= span.From && span.To <= listed.To }
				if !span.Empty() && !slices.ContainsFunc(terms[i].Retracted[metric], covers) {
					lost = append(lost, span)
				}
			}
		}
	}
	return lost
}
