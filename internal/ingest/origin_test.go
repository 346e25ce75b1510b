package ingest

import (
	"net"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestAForwardedWriteNeedsMemoryAtItsOrigin(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	transport, account := peer.New(peer.Config{Name: "n0", Listener: listener}), memory.NewAccount(1<<20)
	defer transport.Close()
	New(Config{Transport: transport, Cores: 1, Account: account}).SetReplica(&fakeReplica{verdict: saves})
	for readings, fits := range map[int]bool{100: true, 100_000: false} {
		run := model.Fact{Kind: model.Run, Period: 10, Seq: 1, Time: 100, Step: 10, Values: make([]float64, readings)}
		writes := []replica.ShardFacts{{Facts: []model.Fact{run}}}
		reply, err := transport.Call(t.Context(), "n0", peer.Bulk, methodForward, encodeForward(opSave, peer.Bulk, writes))
		if err != nil {
			t.Fatal(err)
		}
		got, err := decodeOutcomes(reply, writes)
		if err != nil || fits != (got[0].err == nil) || !fits && !wire.HasCode(got[0].err, wire.CodeOverloaded) {
			t.Errorf("%d readings: %+v, %v", readings, got, err)
		}
	}
	if account.Held() != 0 {
		t.Errorf("%d bytes are still held", account.Held())
	}
}
