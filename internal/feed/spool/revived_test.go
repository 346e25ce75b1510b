package spool_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
)

// The backup has the stream's end, but not the term that brought it back.
func TestReadingsOutlastTheTermThatBroughtTheirStreamBack(t *testing.T) {
	t.Parallel()
	for _, writeToken := range []bool{false, true} {
		for _, overtaken := range []bool{false, true} {
			t.Run(fmt.Sprint("write token ", writeToken, ", overtaken ", overtaken), func(t *testing.T) {
				t.Parallel()
				r := newRecovery(t, false, writeToken)
				r.amend(client.Machine{Streams: map[string]client.Stream{
					"jobs": {End: r.at(2)}, "load": {Period: period, Hold: period, Start: r.at(0)},
				}})
				r.file = r.backUp()
				r.amend(client.Machine{Term: 2, Since: r.at(4), Streams: map[string]client.Stream{"jobs": {Period: period, Hold: period}}})
				r.relists(4)
				r.cutOff(5)
				r.lose(func() {
					if overtaken {
						r.feed("load", 6)
					}
				})
				if overtaken {
					r.admitDisplaced(1)
				} else if writeToken {
					waittest.Eventually(t, "a new term", func() bool { return len(r.terms()) == 2 })
					r.take(r.Forwarder, "n1", *r.terms()[1].Since+period) // after which the backlog has had its turn
					r.expectUnder("", (*r.terms()[1].Since-r.origin)/period+1, 1, 0)
					r.admit()
				}
				r.vouch()
				for _, slot := range []int64{4, 5} {
					waittest.Eventually(t, "the reading", func() bool {
						r.expectNoneDropped()
						a, err := r.archive.Query(t.Context(), client.Query{Metric: "jobs", From: *r.at(slot), To: *r.at(slot + 1), Over: "sum"})
						return err == nil && len(a.Series) == 1 && a.Series[0].Observed[0] == 40
					})
				}
			})
		}
	}
}

func TestAStandInIsSentTheKeptReadingsAfterEveryRestore(t *testing.T) {
	t.Parallel()
	for _, writeToken := range []bool{false, true} {
		t.Run(fmt.Sprint("write token ", writeToken), func(t *testing.T) {
			t.Parallel()
			r := newRecovery(t, false, writeToken)
			r.relabel(2, 2, "l4")
			r.relists(2)
			r.cutOff(3)
			backup := r.file.Bytes()
			for round := range 2 {
				r.file = bytes.NewBuffer(backup)
				lost := feedtest.ArchiveID(r, r.archive)
				r.lose(func() { r.fedByAnother(2); r.relabel(2, 6, "h100") })
				if round > 0 { // the backup is older than the archive that is lost
					feedtest.NoRestore(r, r.archive, lost)
				}
				r.admitDisplaced(1)
				for _, slot := range []int64{3, 2} {
					r.expectUnder("l4", slot, 1, 0)
				}
				r.Drained()
				if spans := r.terms()[0].Retracted["jobs"]; len(spans) != 1 || spans[0] != (client.Span{From: *r.at(2), To: *r.at(4)}) {
					t.Errorf("the name has retracted %v, want the slots 2 and 3 after %d", spans, r.origin)
				}
			}
		})
	}
}
