package backup

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

// A release without former holds took the sample. Term 2 of "cut" had shortened its hold from six minutes to one, its
// producer went on with an 8 every four minutes, and term 1 had expired.
func TestABackupWithAnExpiredTermNeedsAWordOnItsPauses(t *testing.T) {
	t.Parallel()
	const firstReading = 1799330400000
	file, err := os.ReadFile("testdata/expiredhold2.backup")
	check(t, err)
	for _, doubts := range []bool{true, false} {
		options := Options{DoubtPauses: doubts, TrustPauses: !doubts}
		c, again := nodetest.Start(t, 3).Client(), nodetest.Start(t, 3).Client()
		_, err := Options{}.Restore(t.Context(), c, bytes.NewReader(file), quietly)
		if !strings.Contains(fmt.Sprint(err), "--doubt-pauses") {
			t.Errorf("without a word: got %v", err)
		}
		listing, err := c.Machines(t.Context(), "")
		if check(t, err); len(listing.Machines) > 0 {
			t.Errorf("without a word, it has declared %+v", listing.Machines)
		}
		_, err = options.Restore(t.Context(), c, bytes.NewReader(file), quietly)
		check(t, err)
		vouch(t, c)
		restore(t, again, backUp(t, c))
		for _, archive := range []*client.Client{c, again} {
			a, err := archive.Query(t.Context(), client.Query{
				Metric: "jobs", Match: client.MatchMachines("cut"), From: firstReading, To: firstReading + 2*model.Hour,
			})
			check(t, err)
			if s := a.Series[0]; a.Complete == doubts || s.Lower[0] != 2 || (s.Upper[0] >= 8) != doubts {
				t.Errorf("%+v: got %+v", options, a)
			}
		}
	}
}
