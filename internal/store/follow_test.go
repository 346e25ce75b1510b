package store_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

func (r *replica) applySlot(source model.SourceID, slot int64) {
	r.Apply([]model.Fact{{Source: source, Kind: model.Run, Period: 1000, Epoch: origin, Seq: slot + 1, Time: origin + 1000*slot, Step: 1000, Values: []float64{1}}})
}

func (r *replica) follow(ids ...model.SourceID) *store.Follower {
	reader, err := r.Read(nil, model.Span{From: model.MaxTime, To: model.MaxTime})
	must(r.t, err)
	defer reader.Close()
	return reader.Follow(ids)
}

func TestAFollowerHearsOfEachChangeInBoundedMemory(t *testing.T) {
	r := newReplica(t)
	r.applySlot(3, 0)
	f, other := r.follow(1, 3), r.follow(3)
	r.applySlot(2, 0)
	r.applySlot(3, 0)
	if f.Changed() {
		t.Fatalf("another source and a repeat have changed %v", f.Peek(nil))
	}
	r.applySlot(3, 1)
	r.applySlot(3, 2)
	want := []store.Change{{Source: 1, Span: model.Span{From: origin + 1000, To: origin + 3000}}}
	if got := f.Take(nil); !slices.Equal(got, want) || f.Changed() || !other.Changed() {
		t.Fatalf("got %v, want %v", got, want)
	}
	other.Stop()
	for slot := int64(4); slot < 100; slot += 2 {
		r.applySlot(3, slot)
	}
	f.Take(nil)
	for slot := int64(3); slot < 99; slot += 4 {
		r.applySlot(3, slot)
	}
	got := f.Take(nil)
	for slot := int64(3); slot < 99; slot += 4 {
		if len(got) > 4 || !slices.ContainsFunc(got, func(c store.Change) bool { return c.Contains(origin + 1000*slot) }) {
			t.Fatalf("slot %d has changed, and the follower has %v", slot, got)
		}
	}
}

func TestAFollowerLosesTrackWhereNoSpanTellsWhatHasChanged(t *testing.T) {
	for name, change := range map[string]func(r *replica){
		"a peer's files": func(r *replica) {
			peer := newReplica(t)
			for slot := range int64(100) {
				peer.applySlot(3, 2*86_400+slot)
			}
			must(t, peer.Flush())
			r.pull(peer)
		},
		"expiry":  func(r *replica) { must(t, r.Expire(origin+model.Day, nil)) },
		"closing": func(r *replica) { r.Close() },
	} {
		r := newReplica(t)
		r.applySlot(3, 0)
		f := r.follow(3)
		must(t, r.Flush())
		kept := !f.Lost()
		change(r)
		if !kept || !f.Lost() {
			t.Errorf("it follows a flush: %t; it is lost after %s: %t", kept, name, f.Lost())
		}
	}
}

// BenchmarkLiveWrites reports the time for each reading of writes that continue 2,000 sources.
func BenchmarkLiveWrites(b *testing.B) {
	const sources, sliceSize = 2000, 125
	for _, followed := range []bool{false, true} {
		b.Run(fmt.Sprint("followed=", followed), func(b *testing.B) {
			s, err := store.Open(memfs.New(), "shard", store.Options{})
			must(b, err)
			defer s.Close()
			r, facts, ids := &replica{Shard: s, t: b}, make([]model.Fact, sources), make([]model.SourceID, sources)
			for i := range facts {
				ids[i] = model.NewSourceID(1, uint32(i+1))
				facts[i] = model.Fact{Source: ids[i], Period: 1000, Epoch: origin, Time: origin - 1000, Step: 1000, Values: []float64{1}}
			}
			for slice := range slices.Chunk(ids, sliceSize) {
				if followed {
					r.follow(slice...)
				}
			}
			for b.Loop() {
				for i := range facts {
					facts[i].Seq, facts[i].Time = facts[i].Seq+1, facts[i].Time+1000
				}
				r.Apply(facts)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*sources), "ns/reading")
		})
	}
}
