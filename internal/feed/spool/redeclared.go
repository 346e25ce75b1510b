package spool

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// Somebody may declare a machine that the archive has lost before its spool is back, and so give it another start. The spool feeds
// that machine, so all that it remembers applies. But if it was declared otherwise than it was, that stands from its start on.

// isDeclaredOtherwise tells whether a listing has another start than the remembered one, and begins with no term of that.
// A first term that was left empty shows nothing.
func isDeclaredOtherwise(listed, was []client.Machine) bool {
	return len(listed) > 0 && !continues(listed, was) && !slices.ContainsFunc(was, func(m client.Machine) bool {
		return listed[0].Term < was[0].Term || m.Term == listed[0].Term && timeOf(&m).To != *m.Start && fits(&m, &listed[0])
	})
}

// unsentBefore returns the parts of some remembered terms that lie before such a machine's first, do not fit it, and may have unsent
// readings. Those that were saved get no stand-in, since a backup may yet bring them.
func (d *declarer) unsentBefore(first *client.Machine, was []client.Machine) (parts []client.Machine) {
	for _, part := range was {
		if fits(&part, first) {
			continue
		}
		span := timeOf(&part).Intersect(model.Span{From: max(d.firstUnsent(part.Name, ""), d.expired), To: *cmp.Or(first.Since, first.Start)})
		if !span.Empty() {
			part.Since, part.End = &span.From, &span.To
			parts = append(parts, part)
		}
	}
	return parts
}
