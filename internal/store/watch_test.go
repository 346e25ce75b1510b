package store_test

import (
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

func TestAWatchHearsOfJustTheFactsThatItsReaderLacks(t *testing.T) {
	r, changed := newReplica(t), make(chan struct{}, 1)
	apply := func(source model.SourceID, slot int64) {
		r.Apply([]model.Fact{{Source: source, Kind: model.Run, Period: 1000, Seq: slot + 1, Time: 1000 * slot, Step: 1000, Values: []float64{1}}})
	}
	expect := func(signal bool, after string) {
		t.Helper()
		if (len(changed) > 0) != signal {
			t.Fatalf("after %s, a signal is due: %v", after, signal)
		} else if signal {
			<-changed
		}
	}
	watch := func(meanwhile func()) (stop func()) {
		reader, err := r.Read([]model.SourceID{1, 2, 3}, model.Span{To: 10_000})
		must(t, err)
		defer reader.Close()
		meanwhile()
		return reader.Watch([]int{0, 2}, changed)
	}
	apply(3, 20)
	watch(func() {})
	apply(2, 5)
	expect(false, "a reading of another source")
	apply(3, 21)
	expect(false, "a later reading")
	apply(3, 5)
	expect(true, "a reading in the span")
	apply(3, 6)
	expect(false, "a second one")

	watch(func() {})
	apply(3, 6)
	expect(false, "one that was stored already")
	apply(1, 30)
	expect(true, "a later reading that makes a gap of a tail")

	stop := watch(func() { apply(1, 4) })
	expect(true, "a reading between the snapshot and the watch")
	stop()
	apply(1, 5)
	expect(false, "its end")
}
