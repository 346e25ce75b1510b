package cli

import (
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestAnInventoryFileMayBeUTF16(t *testing.T) {
	text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(`{"machines": [{"name": "nö"}]}`)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := readDeclaration(strings.NewReader(text)); err != nil || got.Machines[0].Name != "nö" {
		t.Errorf("got %+v, %v", got, err)
	}
}
