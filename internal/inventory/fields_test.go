package inventory

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

func TestARecordWithAnUnknownFieldIsRefused(t *testing.T) {
	p := fullRecord()
	if !slices.Contains(p.Uses, ".Machines.Streams.Outliers.Lowest") {
		t.Fatalf("the record names only %q", p.Uses)
	}
	p.Uses = append(p.Uses, ".Machines.Streams.Unit")
	_, err := p.encode().Decode()
	if !errors.Is(err, ErrNewerFormat) || !strings.Contains(err.Error(), "Streams.Unit") {
		t.Errorf("got %v", err)
	}
}

func TestARecordNamesOnlyTheFieldsThatHoldAValue(t *testing.T) {
	c := &Change{Revision: 2, Tokens: []Token{{Name: "a"}, {Revoked: true}}}
	want := []string{".Change.Revision", ".Change.Tokens.Name", ".Change.Tokens.Revoked"}
	if got := storeChange(c).fieldsInUse(); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
