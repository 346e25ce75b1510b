package dayfile

import (
	"bytes"
	"runtime"
	"testing"
)

func TestScansShareOnlySoundRecords(t *testing.T) {
	part := written(t, someDay, everySort()...)
	all := []Record{HoursRecord, PresenceRecord, TotalsRecord, ChainsRecord}
	must(t, eachGroup(part, someDay, func(plain *Group) error {
		if plain.entry.Kind == Loose {
			return nil
		}
		defer runtime.KeepAlive(plain.sharedRecords())
		var g Group
		fetch := func() error {
			g.Open(plain.file, plain.entry)
			g.Share()
			return g.Fetch(all)
		}
		must(t, plain.Fetch(all))
		first := &part[plain.entry.body.at]
		*first++
		if err := fetch(); !isDamage(err) {
			t.Errorf("a damaged record gives %v", err)
		}
		*first--
		must(t, fetch())
		*first++
		must(t, fetch())
		for _, r := range all {
			got, err := g.Bytes(r)
			want, _ := plain.Bytes(r)
			if err != nil || !bytes.Equal(got, want) {
				t.Errorf("shared record %d differs: %v", r, err)
			}
		}
		if err := g.Verify(); !isDamage(err) {
			t.Errorf("verifying gives %v", err)
		}
		*first--
		return nil
	}))
}
