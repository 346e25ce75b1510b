package model

import "testing"

func TestTheNumbersOfADoubtedGapAreNotTakenForReadings(t *testing.T) {
	const period = 10
	var timeline Timeline
	for _, f := range []Fact{ // readings 1 to 3 are missing, and three slots of a pause lie between the fourth and fifth
		{Period: period, Step: period, Epoch: 100, Seq: 4, Time: 130, Values: []float64{1}},
		{Period: period, Step: period, Epoch: 100, Seq: 5, Time: 170, Values: []float64{1}},
	} {
		timeline.Add(&f, func(Fact, Span) {})
	}
	doubted, differs := timeline.DoubtedBefore(130)
	life, window := Span{100, Forever}, Span{100, 180}
	var census Census
	doubted.Census(&census, period, life, window)
	if !differs || census.Counts != (Counts{InTail: 3, Tails: 1}) || census.Uncounted[0] != window && census.Stored != 2 {
		t.Errorf("got %+v", census)
	}
	for _, span := range doubted.Irregular(nil, life, window) {
		if span.From <= 140 && span.To >= 170 {
			return
		}
	}
	t.Error("the pause passes for regular")
}
