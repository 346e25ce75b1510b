package ingest

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestAForwardedWriteKeepsItsBytes(t *testing.T) {
	goldentest.Compare(t, "numbers", "2", fmt.Appendln(nil, methodForward, opSave, opCheck))
	run := model.Fact{Source: 9, Period: 10, Epoch: 50, Seq: 3, Time: 100, Step: 10, Values: []float64{1, 2.5}}
	mark := model.Fact{Source: 9, Kind: model.Mark, Period: 10, Epoch: 50, Seq: 7, Time: 200, Step: 10}
	writes := []replica.ShardFacts{{Shard: 300, Facts: []model.Fact{run, mark}}}
	for shard := range 3 {
		writes = append(writes, replica.ShardFacts{Shard: shard, Facts: []model.Fact{mark}})
	}
	op, lane, got, err := decodeForward(goldentest.Compare(t, "forward", "1", encodeForward(opSave, peer.Bulk, writes)))
	if err != nil || op != opSave || lane != peer.Bulk || !reflect.DeepEqual(got, writes) {
		t.Errorf("got %v, %v, %+v, %v", op, lane, got, err)
	}

	outcomes := []outcome{{verdicts: []error{nil, &model.Conflict{Reason: "why"}}},
		{err: wire.Overloadedf("busy")}, {err: wire.Unavailablef("away")}, {err: errors.New("other")}}
	back, err := decodeOutcomes(goldentest.Compare(t, "outcomes", "2", encodeOutcomes(outcomes)), writes)
	if err != nil || !reflect.DeepEqual(back, outcomes) {
		t.Errorf("got %+v, %v", back, err)
	}

	for i := range outcomes {
		outcomes[i].revision = 300
	}
	back, err = decodeOutcomes(goldentest.Compare(t, "outcomes", "3", encodeOutcomes(outcomes)), writes)
	if err != nil || !reflect.DeepEqual(back, outcomes) {
		t.Errorf("with a revision, got %+v, %v", back, err)
	}
}
