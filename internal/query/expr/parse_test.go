package expr

import (
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
)

func TestRegularExpressionsComeThroughTheParserWhole(t *testing.T) {
	list := "(?i)(m2|" + strings.Join(strings.Split("abcdefghijklpqrstuvw", ""), "-spare|") + ")"
	expr, err := Parse(t.Context(), "sum(load{a=~'',b!~`0`,c=\"1\", # x=~\n machine=~ # list\n\""+list+"\"} offset 1m)")
	if err != nil {
		t.Fatal(err)
	}
	s := NewSelector(parser.ExtractSelectors(expr)[0])
	if want := `{a=~"",b!~"0",c="1",machine=~"` + list + `"}`; s.Machines.String() != want {
		t.Fatalf("got %s", s.Machines)
	}
	if m := s.Machines[3]; !m.Matches("M2") || m.Matches("m²") {
		t.Error("a long list folds case by another rule than a short one")
	}
}
