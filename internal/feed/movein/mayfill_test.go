package movein

import (
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

func TestABacklogMayFillGapsAndTailsThatStillCount(t *testing.T) {
	gap, copied := client.Report{Gaps: []client.Gap{{From: 5, To: 30}}}, model.Span{From: 10, To: 20}
	for name, holds := range map[string]bool{
		"a gap":            mayFill(gap, copied, nil),
		"an open tail":     mayFill(client.Report{Tails: []client.Tail{{From: 15}}}, copied, nil),
		"a voided gap":     !mayFill(gap, copied, []model.Span{copied}),
		"a gap beside it":  !mayFill(gap, model.Span{From: 30, To: 40}, nil),
		"a retracted tail": !mayFill(client.Report{Tails: []client.Tail{{From: 15, Epoch: -1}}}, copied, nil),
	} {
		if !holds {
			t.Errorf("%s is misjudged", name)
		}
	}
}
