package backup

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
)

// unnamed returns a backup that names no archive, like one of the first format.
func (s story) unnamed(n int) []byte {
	s.Helper()
	return rewrite(s.T, s.backUpOn(n), func(h *Header) { h.Archives, h.Covered = nil, nil }, nil)
}

func (s story) restoreUnmerged(file []byte) error {
	_, err := Options{}.Restore(s.Context(), s.Client, bytes.NewReader(file), quietly)
	return err
}

func TestNamesakesOfUnnamedArchivesAtOtherSitesStayApart(t *testing.T) {
	t.Parallel()
	for start := range 2 {
		t.Run(fmt.Sprint(start), func(t *testing.T) {
			t.Parallel()
			ayr, troon := newStory(t), newStory(t)
			ayr.run("n1", 0, 2)
			troon.declare(hourly("n1", "troon", new(day(start)), 64))
			troon.write("n1", start, start, 2)
			first, second := ayr.unnamed(2), troon.unnamed(2)
			fresh := newStory(t).restore(first)
			if err := fresh.restoreUnmerged(second); !errors.Is(err, ErrForeign) {
				t.Errorf("without a merge: %v", err)
			}
			fresh.told(asTwo, second)
			fresh.restore(first, second)
			fresh.expect(`site="ayr"`, 1, once)
			fresh.expect(`site="troon"`, 1, once)
		})
	}
}

func TestANamedBackupFollowsAnUnnamedOneOfItsArchive(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.run("n1", 0, 8)
	older := old.unnamed(8)
	old.expireBefore(6)
	fresh := newStory(t).restore(older)
	check(t, fresh.restoreUnmerged(old.backUpOn(9)))
	vouch(t, fresh.Client)
	fresh.expect("", 0, once)
	fresh.expect("", 7, once)
}
