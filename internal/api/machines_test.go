package api

import (
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestDeclarationIsRefusedAtOneMachineTooMany(t *testing.T) {
	read := func(machines int) (d client.Declaration, err error) {
		err = readJSON(strings.NewReader(`{"machines":[`+strings.Repeat("{},", machines-1)+`{"name":"z"}]}`), &d)
		return d, err
	}
	if d, err := read(maxDeclared); err != nil || d.Machines[maxDeclared-1].Name != "z" {
		t.Errorf("at the limit: %d machines, %v", len(d.Machines), err)
	}
	if d, err := read(3 * maxDeclared); !client.HasCode(err, client.CodeTooLarge) || len(d.Machines) > maxDeclared+1 {
		t.Errorf("past the limit: %d machines were decoded, %v", len(d.Machines), err)
	}
}
