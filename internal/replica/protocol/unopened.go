package protocol

import (
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// A replica whose store cannot be opened has only its log, and takes no seat.

// SenderServes tells whether the sender votes and answers.
func (m *Message) SenderServes() bool { return m.mode == serving && m.flags&flagStalled == 0 }

// SenderCanTrade tells whether the sender rebuilds, and it and a replica that has lost a day can repair each other.
func (m *Message) SenderCanTrade(day int64) bool {
	return m.lost != 0 && m.lost.canRebuild(lossOfDays([]int64{day}))
}

// CanTrade tells whether two replicas that have each lost a day can repair each other.
func CanTrade(day, other int64) bool {
	return lossOfDays([]int64{day}).canRebuild(lossOfDays([]int64{other}))
}

// ConfirmedRecords returns log records that give the store the same facts as some others do. They name batches of
// a life of their own, and no votes, so they may stand anywhere in a log.
func ConfirmedRecords(records [][]byte, life uint64) (confirmed [][]byte, _ error) {
	_, err := readHistory(records, func(facts []model.Fact) {
		all := firstFacts(len(facts))
		b := batch{id: id{life, uint64(len(confirmed))}, settled: all, confirmed: all}
		confirmed = append(confirmed, codec.AppendFacts(b.appendRecord(nil), facts))
	})
	return confirmed, err
}
