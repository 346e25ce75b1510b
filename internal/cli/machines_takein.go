package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// takeIn has the substitutes of some listed machines count, or only previews that, and returns the new stretches.
func takeIn(ctx context.Context, archive *client.Client, listed []client.Machine, request client.TakeIn) ([]client.Correction, error) {
	if !slices.ContainsFunc(listed, func(m client.Machine) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(m.Streams)), wire.IsSubstitute)
	}) {
		return nil, nil
	}
	list, err := archive.TakeIn(ctx, request)
	if err != nil {
		return nil, err
	}
	return list.Corrections, nil
}

// writeTakenIn lists the stretches in which readings that were set aside count, or would.
func writeTakenIn(out io.Writer, stretches []client.Correction, areMade bool) error {
	if len(stretches) == 0 {
		return nil
	}
	if areMade {
		fmt.Fprintln(out, "These readings were set aside, and count now:")
	} else {
		fmt.Fprintln(out, "These readings are set aside, and would count:")
	}
	s := newSheet(out, "", "machine", "from", "until", "of")
	for _, c := range stretches {
		named, _ := wire.ParseSubstitute(c.Metric)
		s.row(s.text(c.Machine), clock(c.From), clock(c.To), s.text(named.For))
	}
	return s.flush()
}
