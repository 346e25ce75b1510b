package subanswer

import (
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// The last release divides a mean's slack by its certain sources, and would give infinite bounds.
func TestAMeanOfOptionalSourcesAloneHasNoSlack(t *testing.T) {
	cell := model.Cell{Missing: 1, InTail: 1, Optional: 1, Least: exact.Of(-50), Greatest: exact.Of(64)}
	merged, slack := make([]model.Cell, 1), make([]float64, 1)
	if err := MergeRoundedCells(merged, slack, model.AcrossAvg, appendRounded(nil, model.AcrossAvg, &cell)); err != nil {
		t.Fatal(err)
	}
	if slack[0] != 0 || merged[0].Least.Float() != -50 {
		t.Errorf("the least bound is %v, with the slack %v", merged[0].Least.Float(), slack[0])
	}
}
