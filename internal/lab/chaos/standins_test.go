package chaos

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

// noteStandIns allows for the lost terms that could not come back, and have got another name. Their readings must all be
// stored, but their time, with its last hold, is a hole under one of the two names.
func (f *federation) noteStandIns() {
	const reason = "its lost term has a stand-in"
	if !slices.ContainsFunc(f.machines, func(m *machine) bool { return m.lostTerm }) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	listing, err := f.admin.Machines(ctx, "{"+spool.LostTermLabel+`!=""}`)
	for i := 0; err == nil && i < len(listing.Machines); i++ {
		in := &listing.Machines[i]
		m := f.byName[in.Labels[spool.StandsForLabel]]
		if m != nil && m.lostTerm {
			m.renamed = true
			m.excuse(vague, reason, model.Span{From: *in.Start, To: min(*cmp.Or(in.End, new(int64(model.MaxTime)))+step, model.MaxTime)})
		}
	}
}
