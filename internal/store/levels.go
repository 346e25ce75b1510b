package store

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// InPages tells whether any part of the snapshot has a format before the third.
func (r *Reader) InPages() bool {
	return slices.ContainsFunc(r.parts, func(p *part) bool { return p.groups == nil })
}

// EachHeadRun visits, in no order, those runs of source i that reach into a span and are in no file yet. They may be cut
// to the span, and last only until visit returns. It pays no heed to [Reader.Narrow].
func (r *Reader) EachHeadRun(i int, span model.Span, visit func(*model.Fact)) {
	r.sources[i].eachRun(span, visit)
}
