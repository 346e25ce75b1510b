package inventory

import (
	"slices"
)

// Setting something is safe to repeat only while nobody else has set it. A request can be held up for any
// time, on a link or in a proxy, so it names the revision that its sender knew, and the inventory remembers
// what has been decided since.

// keptDecisions is how many decisions a snapshot remembers.
const keptDecisions = 1024

// Decision is the leader's verdict on an administrator's request.
type Decision struct {
	Revision uint64
	// Subject is what was set, in words. It is empty if the request was refused.
	Subject string
	// Request is equal in all copies of one request. It is 0 if the request had no ticket.
	Request uint64
}

// RetentionSubject is the Decision.Subject of the retention.
const RetentionSubject = "the retention"

// Decided returns the verdict on a request, if it has had one.
func (s *Snapshot) Decided(request uint64) (Decision, bool) {
	i := slices.IndexFunc(s.decisions, func(d Decision) bool { return d.Request == request })
	if i < 0 || request == 0 {
		return Decision{}, false
	}
	return s.decisions[i], true
}

// CheckUndecidedSince refuses a request about a subject that has, or may have, been set after a revision.
func (s *Snapshot) CheckUndecidedSince(revision uint64, subject string) error {
	const remedy = "so it changes nothing; look at the present state, and make a new request if one is needed"
	switch {
	case slices.ContainsFunc(s.decisions, func(d Decision) bool { return d.Subject == subject && d.Revision > revision }):
		return conflictf("another request has decided on %s since this one was made, %s", subject, remedy)
	case len(s.decisions) == keptDecisions && revision < s.decisions[0].Revision:
		return conflictf("this request was made before the last %d by administrators, %s", keptDecisions, remedy)
	}
	return nil
}

// Decide returns a change that also records a decision. Given none, it makes one: setting what is set
// already is a decision too.
func (s *Snapshot) Decide(c *Change, subject string, request uint64) *Change {
	if c == nil {
		c = s.Next()
	}
	c.Decisions = []Decision{{c.Revision, subject, request}}
	return c
}

// Postpone makes a change follow one more revision, which must only have announced something.
func (c *Change) Postpone() {
	c.Revision++
	for i := range c.Decisions {
		c.Decisions[i].Revision = c.Revision
	}
}

func (s *Snapshot) addDecisions(added []Decision) {
	if len(added) > 0 {
		all := slices.Concat(s.decisions, added)
		s.decisions = all[max(0, len(all)-keptDecisions):]
	}
}
