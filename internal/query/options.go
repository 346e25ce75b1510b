package query

import (
	"context"

	"github.com/lacuna-archive/lacuna/internal/catalog"
)

// options steer how the questions of a context are planned. The zero value is that of a plain question about streams.
type options struct {
	// sites, if the asker is limited, are the only sites that its selections see.
	sites   []string
	limited bool
	// metrics, if a selection may take several, test their names.
	metrics catalog.Matchers
	several bool
	// takesTargets gives plans the targets that match, beside the streams.
	takesTargets bool
	// omitsPools leaves those out, for a report on the declared machines.
	omitsPools bool

	// grouping has the labels that the question groups by. With perMachine they only tell the terms of single machines apart.
	grouping   []string
	perMachine bool
	// byLabels, asStored and forProducer are set by [ByLabels], [AsStored] and [ForProducer].
	byLabels, asStored, forProducer bool
	tolerance                       tolerance

	// These describe a client that asks for readings: see [ForBackup], and the functions beside that.
	backup, oldBackup, untoldBackup, backupByTerms, noNotes bool

	// basis and try, unless they are nil, are told of each plan.
	basis *Basis
	try   *try
}

type optionsKey struct{}

var noOptions options

// optionsOf returns the options of a context, which must not be changed.
func optionsOf(ctx context.Context) *options {
	o, found := ctx.Value(optionsKey{}).(*options)
	if !found {
		return &noOptions
	}
	return o
}

// withOptions returns a context with a changed copy of another's options.
func withOptions(ctx context.Context, change func(*options)) context.Context {
	o := *optionsOf(ctx)
	change(&o)
	return context.WithValue(ctx, optionsKey{}, &o)
}
