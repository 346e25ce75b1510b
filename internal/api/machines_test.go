package api

import (
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestDeclarationIsRefusedAtOneMachineTooMany(t *testing.T) {
	read := func(machines int) (d wire.Declaration, err error) {
		err = readJSON(t.Context(), strings.NewReader(`{"machines":[`+strings.Repeat("{},", machines-1)+`{"name":"z"}]}`), &d)
		return d, err
	}
	if d, err := read(maxDeclared); err != nil || d.Machines[maxDeclared-1].Name != "z" {
		t.Errorf("at the limit: %d machines, %v", len(d.Machines), err)
	}
	if d, err := read(3 * maxDeclared); !wire.HasCode(err, wire.CodeTooLarge) || len(d.Machines) > maxDeclared+1 {
		t.Errorf("past the limit: %d machines were decoded, %v", len(d.Machines), err)
	}
}
