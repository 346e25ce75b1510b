package spool_test

import (
	"errors"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
)

func TestOpenTotalsStayIncompleteBesideTheStandInOfALostTerm(t *testing.T) {
	t.Parallel()
	r := newRecovery(t, false, false)
	r.relabel(2, 2, "l4")
	r.relists(2)
	r.cutOff(3)
	r.lose(func() { r.relabel(2, 6, "h100") })
	r.vouch()
	r.expectUnder("l4", 3, 1, 0)
	a, err := r.archive.Query(t.Context(), client.Query{Metric: "jobs", From: *r.at(3), To: *r.at(4)})
	if err == nil && !a.Complete {
		err = errors.New("it is incomplete")
	}
	knowntest.Open(t, "it is incomplete", err)
}

func TestOpenLabelsThatAnEarlierReleaseForgotStayUnknown(t *testing.T) {
	t.Parallel()
	r := newRecovery(t, false, false)
	r.relabel(2, 2, "l4")
	r.relists(2)
	r.cutOff(3)
	downgrade(t, r.cfg, r.terms()[1])
	r.lose(func() { r.relabel(2, 6, "h100") })
	r.vouch()
	r.Drained()
	_, err := r.archive.Query(t.Context(), client.Query{Metric: "jobs", From: *r.at(3), To: *r.at(4), By: []string{"gpu"}})
	knowntest.Open(t, "has lost labels", err)
}
