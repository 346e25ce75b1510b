package chaos

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// noteStandIns finds the terms that have got another name, which fails a run at its end. Until then their readings must all be
// stored, but their time, with the holds at its ends, may be a hole under one of the two names.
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
		began := func(change model.Span) bool { return change.From-step <= *in.Start }
		// It can only have the time from a change until now, or until a planned term.
		if m != nil && m.lostTerm && slices.ContainsFunc(m.changes, began) && in.End != nil && *in.End <= max(now(), m.planned)+step {
			var before int64
			for _, s := range in.Streams {
				before = max(before, int64(s.Hold-s.Period))
			}
			m.stoodIn, f.postponed = true, append(f.postponed, breaks("a term keeps its machine's name", "%s has one of %s", in.Name, m.name))
			m.excuse(vague, reason, model.Span{From: *in.Start - before, To: *in.End + step})
		}
	}
}

// isUnnamed tells whether a machine only stands for readings that have no place. It must leave no hole once they all have one.
func isUnnamed(name string) bool {
	return strings.HasPrefix(name, "unnamed@") || isRefused(name)
}

// isRefused tells whether a machine stands for those that its site could not declare.
func isRefused(name string) bool { return strings.HasPrefix(name, "refused@") }

// hasSiteOfRefused tells whether a name stands for the refused machines of a site at which the machine has ever been.
func (m *machine) hasSiteOfRefused(name string) bool {
	site, is := strings.CutPrefix(name, "refused@")
	return is && slices.Contains(m.valuesEver("site"), site)
}

func (f *federation) isRefusedForTwoNames(refusal error) bool {
	return refusal != nil && slices.ContainsFunc(f.machines, func(m *machine) bool {
		return (m.lostTerm || m.renamed) && strings.Contains(refusal.Error(), fmt.Sprintf("a term of machine %q lies under", m.name))
	})
}

// isRefusedForHandover tells whether a refusal names a machine whose queue has been both a stream and a series.
func isRefusedForHandover(ctx context.Context, node *client.Client, refusal error) bool {
	if refusal == nil || !strings.Contains(refusal.Error(), "goes between a stream and series") {
		return false
	}
	listing, err := node.Machines(ctx, "")
	if err != nil {
		return false
	}
	hasStream := func(term client.Machine) bool { // one that came and went without a link has only a substitute
		for name := range term.Streams {
			if sub, is := wire.ParseSubstitute(name); name == queue || is && sub.For == queue {
				return true
			}
		}
		return false
	}
	for name, terms := range termsByName(listing) {
		if strings.Contains(refusal.Error(), fmt.Sprintf("of machine %q ", name)) {
			return slices.ContainsFunc(terms, hasStream) && slices.ContainsFunc(terms, hasQueueAsSeries)
		}
	}
	return false
}

// retireRestoredSpares does as lacuna status asks with the spare names that were in doubt at a backup, and whose ends are lost
// with their spool. No backup is made beside a clone, so only false readings can have caused them.
func (f *federation) retireRestoredSpares(b *backup) {
	if b == nil || len(f.mistakes) == 0 {
		return
	}
	var listing client.Listing
	f.must(json.Unmarshal([]byte(f.operate("machines", "--format=json")), &listing))
	for _, m := range listing.Machines {
		caused := func(wrong *mistake) bool {
			name := wrong.source.machine.name
			return name == m.Labels[spool.SharedNameLabel] && wrong.written <= b.began && f.feeder(cmp.Or(feederOf[name[0]], name)).replaced
		}
		if m.Labels[spool.MaybeDoubleLabel] != "" && m.End == nil && *m.Start <= b.began+step && slices.ContainsFunc(f.mistakes, caused) {
			if !strings.Contains(f.operate("status"), m.Name) {
				f.fail(breaks("what stays unknown has its mend named", "lacuna status is silent about %s", m.Name))
			}
			f.operate("machines", "retire", m.Name, "--at=last", "--yes")
		}
	}
}
