package spool_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
)

// Such a relay declares no feeder, and could not tell the archive that it has been heard.
func TestOpenTheLabelsOfAFourthVersionsRelayAreTrustedAfterARestore(t *testing.T) {
	t.Parallel()
	lost, next := newSite(t), newSite(t)
	machine := client.Machine{Name: "n1", Site: "ayr", Start: new(lost.began - period), Labels: map[string]string{"gpu": "a100"}}
	machine.Streams = map[string]client.Stream{"jobs": {Period: period}}
	_, err := lost.archive.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{machine}})
	next.restore(lost.backUp())
	_, unvouched := next.archive.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{}, Confirmed: []client.Span{{To: client.MaxTime}}})
	if err = errors.Join(err, unvouched); err != nil {
		t.Fatal(err)
	}
	now := time.Now().UnixMilli()
	switch _, err = next.archive.Query(t.Context(), client.Query{Metric: "jobs", Over: "sum", From: now, To: now + period, By: []string{"gpu"}}); {
	case err == nil:
		err = errors.New("its labels are trusted")
	case client.HasCode(err, client.CodeExpired):
		err = nil
	}
	knowntest.Open(t, "labels are trusted", err)
}
