package level

import (
	"errors"
	"math"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

func FuzzReceive(f *testing.F) {
	for across := range model.AcrossMax + 1 {
		for then := range model.ThenLast + 1 {
			share := emptyShare(model.LevelReduction{Across: across, Then: then})
			if share.Start = 0; !share.Additive() {
				share.Walked.add(someCurve(across, 1), 0)
			}
			f.Add(uint8(across), uint8(then), false, share.Append(nil, new(Merger), math.MaxInt64))
			f.Add(uint8(across), uint8(then), true, share.AppendRounded(nil, new(Merger), math.MaxInt64))
		}
	}
	f.Fuzz(func(_ *testing.T, across, then uint8, rounded bool, data []byte) {
		share := emptyShare(model.LevelReduction{Across: model.Across(across) % (model.AcrossMax + 1), Then: model.Then(then) % (model.ThenLast + 1)})
		receive := share.Receive
		if rounded {
			receive = share.ReceiveRounded
		}
		if errors.Join(receive(data), receive(data)) == nil { // as from two replicas
			_ = share.Finish(new(Merger))
		}
	})
}
