package protocol

import (
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// A replica whose store cannot be opened has only its log, and takes no seat.

// SenderServes tells whether the sender votes and answers.
func (m *Message) SenderServes() bool { return m.mode == serving && m.flags&flagStalled == 0 }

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
