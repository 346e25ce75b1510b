package protocol

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/model"
)

// mustFill fails if a sample leaves a field zero, as it does once a field has been added.
func mustFill(t *testing.T, sample any, except ...string) {
	t.Helper()
	for field, value := range reflect.ValueOf(sample).Fields() {
		if value.IsZero() && !slices.Contains(except, field.Name) {
			t.Errorf("the sample leaves %s unset", field.Name)
		}
	}
}

func sampleState() state {
	return state{
		seat: 1, ticket: ticket{2, 3, 4}, lost: 1<<40 | 1, returning: true, excluded: 2, suspect: 2,
		known: [Seats]ticket{{5, 6, 7}, {8, 9, 10}, {11, 12, outRound}},
		since: [Seats]ticket{{13, 14, 15}, {16, 17, 18}, {19, 20, outRound}},
	}
}

// Release 1 had no tenure. Its records are those of an established seat.
func TestStateRecordsKeepTheirBytes(t *testing.T) {
	for version, tenure := range map[string]tenure{
		"1": established, "1-awaiting": awaiting, "1-inherited": inherited, "1-handed-over": handedOver,
	} {
		want := sampleState()
		want.tenure = tenure
		mustFill(t, want, "tenure")
		h, err := readHistory([][]byte{goldentest.Compare(t, "state", version, want.append(nil))}, nil)
		if err != nil || *h.state != want {
			t.Errorf("version %s reads as %+v, %v", version, h.state, err)
		}
	}
}

func sampleFacts() []model.Fact {
	return []model.Fact{
		{Source: 1, Period: 10, Epoch: 100, Seq: 2, Time: 113, Step: 10, Values: []float64{1.5, -2}},
		{Source: 2, Period: 10, Epoch: 100, Seq: 3, Time: 130, Step: 10, Kind: model.Mark},
		{Source: 3, Period: 10, Seq: 2, Time: 200, Step: 10, Kind: model.End},
	}
}

// The masks show both their forms: "the first n", and every word.
func TestBatchRecordsKeepTheirBytes(t *testing.T) {
	want := batch{id: id{1 << 60, 300}, bulk: true, pending: mask{0b001}, settled: mask{0b110}, confirmed: mask{0b100}}
	facts := sampleFacts()
	var confirmed []model.Fact
	record := goldentest.Compare(t, "batch", "1", codec.AppendFacts(want.appendRecord(nil), facts))
	h, err := readHistory([][]byte{record}, func(f []model.Fact) { confirmed = append(confirmed, f...) })
	if err != nil || len(h.batches) != 1 {
		t.Fatalf("got %+v, %v", h, err)
	}
	got := h.batches[0]
	if got.id != want.id || !got.bulk || got.pending != want.pending || got.settled != want.settled ||
		got.confirmed != want.confirmed {
		t.Errorf("got %+v", got)
	}
	if !sameFacts(got.facts, facts) || !sameFacts(confirmed, facts[2:]) {
		t.Errorf("the facts are %+v, of which %+v are confirmed", got.facts, confirmed)
	}
}

func sameFacts(a, b []model.Fact) bool {
	return bytes.Equal(codec.AppendFacts(nil, a), codec.AppendFacts(nil, b))
}

func TestRecordsThatWouldLoseSomethingAreRefused(t *testing.T) {
	st := sampleState()
	whole := st.append(nil)
	last := len(whole) - 1
	votes := func(b batch) []byte { return codec.AppendFacts(b.appendRecord(nil), sampleFacts()) }
	unknownLane := votes(batch{pending: mask{1}})
	unknownLane[1] = 2
	for name, record := range map[string][]byte{
		"a state with a further field":   append(whole[:len(whole):len(whole)], 0),
		"a state that is cut short":      whole[:last],
		"a state with an unknown tenure": append(whole[:last:last], 2*byte(handedOver+1)),
		"a batch of an unknown lane":     unknownLane,
		"a batch with bytes after it":    append(votes(batch{pending: mask{1}}), 0),
		"a vote for an absent fact":      votes(batch{pending: firstFacts(4)}),
		"an unknown kind":                {recordBatch + 1},
	} {
		if _, err := readHistory([][]byte{record}, func([]model.Fact) {}); err == nil {
			t.Errorf("%s was read", name)
		}
	}
}

// A change to these bytes, or to the meaning of a kind or flag, needs a new version of the frame.
func TestMessagesKeepTheirBytes(t *testing.T) {
	st := sampleState()
	sample := Message{
		kind: kindVotes, flags: flagsEnd - 1, mode: serving, seat: 2, ticket: ticket{1, 2, 3}, life: 1 << 60, serial: 5,
		target: 6, known: ticket{7, 8, outRound}, third: ticket{9, 10, 11}, left: 12, revision: 13, lost: 6, since: st.since,
		holding: holding{id{14, 15}, firstFacts(MaxFacts)}, listing: []holding{{id{16, 17}, mask{5, 0, 1 << 63}}},
		payload: []byte("facts"),
	}
	mustFill(t, sample)
	r := &codec.Reader{B: goldentest.Compare(t, "message", "3", sample.Append(nil))}
	if got := ReadMessage(r); !reflect.DeepEqual(*got, sample) || r.Err() != nil || len(r.B) > 0 {
		t.Errorf("got %+v, %v", got, r.Err())
	}
	goldentest.Compare(t, "numbers", "3", fmt.Appendln(nil,
		[]kind{
			kindStatus, kindProbe, kindProbed, kindFence, kindFenced, kindBarrier, kindListing, kindOffer, kindRefuse,
			kindHave, kindWant, kindGone, kindTakeOver, kindVotes, kinds,
		},
		[]flags{
			flagSuspects, flagAlone, flagAsk, flagForce, flagBulk, flagStalled, flagCopied, flagAwaits, flagCurrent,
			flagLeaving, flagSeesLeaving, flagResigned, flagSeesResigned, flagsEnd,
		},
		[]mode{idle, probing, fencing, joining, serving}))
}
