package protocol

import (
	"reflect"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

func FuzzMessage(f *testing.F) {
	sample := Message{
		kind:   kindListing,
		flags:  flagAlone,
		mode:   serving,
		seat:   2,
		ticket: ticket{1, 2, 3},
		life:   4,
		serial: 5,
		target: 6,
		known: ticket{
			7,
			8,
			outRound,
		},
		third:    ticket{9, 10, 11},
		left:     12,
		revision: 13,
		lost:     6,
		since:    [Seats]ticket{2: {1, 2, 3}},
		holding:  holding{id{14, 15}, firstFacts(MaxFacts)},
		listing:  []holding{{id{16, 17}, mask{5, 0, 1 << 63}}},
		payload:  []byte("facts"),
	}
	if got := ReadMessage(&codec.Reader{B: sample.Append(nil)}); !reflect.DeepEqual(*got, sample) {
		f.Fatalf("got %+v", got)
	}
	f.Add(sample.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := &codec.Reader{B: data}
		if m := ReadMessage(r); r.Err() == nil && !reflect.DeepEqual(m, ReadMessage(&codec.Reader{B: m.Append(nil)})) {
			t.Fatalf("%+v changes when it is encoded again", m)
		}
	})
}

func FuzzRecords(f *testing.F) {
	st := state{seat: 1, ticket: ticket{1, 2, 3}, lost: 1 << 40, known: [Seats]ticket{{4, 5, 6}}, excluded: 2, suspect: 2}
	st.since[1], st.returning = ticket{7, 8, 9}, true
	b := batch{id: id{1, 2}, pending: mask{1}, settled: mask{6}, confirmed: mask{4}}
	fact := model.Fact{Period: 10, Seq: 1, Step: 10, Values: []float64{1}}
	votes := codec.AppendSized(nil, st.append(nil))
	votes = codec.AppendSized(votes, codec.AppendFacts(b.appendRecord(nil), []model.Fact{fact, fact, fact}))
	h, err := readVotes(votes)
	if err != nil || *h.state != st || len(h.batches) != 1 || h.batches[0].open() != (mask{3}) {
		f.Fatalf("got %+v, %v", h, err)
	}
	f.Add(votes)
	f.Fuzz(func(t *testing.T, data []byte) {
		h, err := readVotes(data)
		for _, b := range h.batches {
			if err == nil && (len(b.facts) != b.count || b.count > MaxFacts) {
				t.Fatalf("a batch of %d facts has %d", b.count, len(b.facts))
			}
		}
	})
}
