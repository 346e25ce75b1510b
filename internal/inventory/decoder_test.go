package inventory

import (
	"math"
	"reflect"
	"testing"
)

func TestASmallRecordIsReadWithoutCompilingItsTypesAgain(t *testing.T) {
	small, full := (&Change{Revision: 7}).Encode(), fullChange().Encode()
	want, least := reread(t, small), math.Inf(1)
	for range 20 { // a pool may drop what it is given
		reread(t, full)
		if got := reread(t, small); !reflect.DeepEqual(got, want) {
			t.Fatalf("after another record it reads %+v", got)
		}
		least = min(least, testing.AllocsPerRun(1, func() { reread(t, small) }))
	}
	if least > 100 {
		t.Errorf("it takes %v allocations", least)
	}
}

func BenchmarkSmallRecord(b *testing.B) {
	r := (&Change{Revision: 7}).Encode()
	for b.Loop() {
		if _, err := r.Decode(); err != nil {
			b.Fatal(err)
		}
	}
}
