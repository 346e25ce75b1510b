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
				share.Walked.add(someCurve(across), 0)
			}
			f.Add(uint8(across), uint8(then), share.Append(nil, new(Merger), math.MaxInt64))
		}
	}
	f.Fuzz(func(_ *testing.T, across, then uint8, data []byte) {
		share := emptyShare(model.LevelReduction{Across: model.Across(across) % (model.AcrossMax + 1), Then: model.Then(then) % (model.ThenLast + 1)})
		if errors.Join(share.Receive(data), share.Receive(data)) == nil { // as from two replicas
			_ = share.Finish(new(Merger))
		}
	})
}
