package store

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// InPages tells whether any part of the snapshot has a format before the third.
func (r *Reader) InPages() bool {
	return slices.ContainsFunc(r.parts, func(p *part) bool { return p.format < NewestFormat })
}

// EachHeadRun visits, in no order, the runs that reach into a span and are in no file yet, for some columns of the batch
// from source i on. They may be cut to the span, and last only until visit returns. It pays no heed to [Reader.Narrow].
func (r *Reader) EachHeadRun(i int, columns *tile.Set, span model.Span, visit func(column int, run *model.Fact)) {
	for column := range columns.All {
		vector.PrefetchAt(r.sources[i+column])
	}
	for column := range columns.All {
		r.sources[i+column].prefetchHead(span)
	}
	for column := range columns.All {
		r.sources[i+column].eachRun(span, func(run *model.Fact) { visit(column, run) })
	}
}

// UnfiledRuns is [Reader.BareRuns], but gives only the readings that are in no file yet. All tells that it knows of no others.
func (r *Reader) UnfiledRuns(runs []model.Fact, i int, span model.Span) (_ []model.Fact, all bool) {
	span = r.shown(i, span)
	if span.Empty() {
		return runs[:0], true
	}
	return r.withHead(runs[:0], i, span), r.sources[i].dirty && span.From >= r.sources[i].filedTo
}

// PrefetchContents asks memory for the groups that all parts have of the metric of source i. Finding them takes a few
// steps that each wait for memory, and part after part those waits overlap.
func (r *Reader) PrefetchContents(i int) {
	const most = 8 // a part with more groups takes longer to search than to find
	r.openOld(r.parts, r.ids[i].Metric())
	for _, p := range r.parts {
		_, entries, _ := p.contents(r.ids[i].Metric()) // Pieces will meet the error too
		vector.Prefetch(entries[:min(len(entries), most)])
	}
}
